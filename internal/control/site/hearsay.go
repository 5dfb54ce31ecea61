package site

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A report is other sites' word that a site has been declared lost (N3, R4). It comes with no operator's token, and
// acting on it cannot be undone. So one site's word is taken only if nobody denies it, and otherwise it takes two.
type report struct {
	*standing
	about cluster.Site
	by    []cluster.Site
	nonce uint64
	due   clock.Time // when a denial is no longer waited for

	denied, believed bool
}

// heardLost takes a node's word that a site, which may be this one, is lost.
func (s *standing) heardLost(about cluster.Site, from cluster.Node) {
	if about != s.site() && !s.ledger.MayHearOf(about) {
		return
	}
	r := s.reports[about]
	if r == nil {
		r = &report{standing: s, about: about, nonce: s.cfg.Rand.Uint64() | 1, due: s.now().Add(askFor)}
		s.reports[about] = r
		s.cfg.Loop.After(0, r.check)
		s.cfg.Loop.After(2*tellEvery, func() { delete(s.reports, about) })
	}
	if !slices.Contains(r.by, from.Site()) {
		r.by = append(r.by, from.Site())
	}
	if len(r.by) > 1 {
		r.believe()
	}
}

// check asks those who could deny the report: the site that it is about, or if that is this one, the rest.
func (r *report) check() {
	witnesses := []cluster.Site{r.about}
	if r.about == r.site() {
		witnesses = slices.DeleteFunc(r.others(), func(site cluster.Site) bool { return slices.Contains(r.by, site) })
	}
	switch {
	case r.denied || r.believed:
	case r.now() >= r.due || len(witnesses) == 0:
		r.believe()
	default:
		r.askSome(witnesses, r.nonce)
		r.cfg.Loop.After(askRepeat, r.check)
	}
}

func (r *report) believe() {
	if r.believed {
		return
	}
	if r.believed = true; r.about == r.site() {
		r.siteLost(r.by[0])
		return
	}
	event := ledger.Event{Action: ledger.ActionSiteLost, Subject: string(r.about), Detail: "as an operator had told site " + string(r.by[0])}
	r.Propose(ledger.Order{Command: ledger.LoseSite{Site: r.about, Hearsay: true}, Event: event}, nil)
}
