package directory

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// The messages by which a site that has heard of a loss gets its proof (N3). Any node answers for its site.
type (
	// Prove asks for it.
	Prove struct{ Site cluster.Site }

	// Proven answers, if there is one.
	Proven struct {
		Site  cluster.Site
		Proof cluster.Proof
	}
)

// A report is other sites' word that a site has been declared lost (N3, R4). Acting on it cannot be undone, so it takes an admin's proof.
// While some admin's credential cannot give one, it takes two sites, or one that nobody denies.
type report struct {
	*Standing
	about cluster.Site
	by    []cluster.Site
	nonce uint64
	due   clock.Time // when a denial is no longer waited for
	heard clock.Time
	proof cluster.Proof

	denied, believed bool
}

// heardLost takes a node's word that a site, which may be this one, is lost. The proof may be empty.
func (s *Standing) heardLost(about cluster.Site, from cluster.Node, proof cluster.Proof) {
	if s.node.State().LostSites[about] {
		return
	}
	r := s.reports[about]
	if r == nil {
		r = &report{Standing: s, about: about, nonce: s.node.Rand.Uint64() | 1, due: s.node.Now().Add(askFor)}
		s.reports[about] = r
		s.node.Loop.After(0, r.check)
		s.node.Loop.After(2*tellEvery, r.expire)
	}
	if r.heard = s.node.Now(); !slices.Contains(r.by, from.Site()) {
		r.by = append(r.by, from.Site())
	}
	switch {
	case r.believed:
	case s.node.Roster.Proves(proof, about):
		r.proof = proof
		r.believe()
	case s.node.Roster.Emptied(about), len(r.by) > 1 && !r.needsProof():
		r.believe()
	case about != s.node.Site() && proof == cluster.Proof{}:
		s.node.Send(from, Prove{about})
	}
}

func (s *Standing) prove(to cluster.Node, site cluster.Site) {
	if proof, ok := s.node.State().LossProofs[site]; ok {
		s.node.Send(to, Proven{site, proof})
	}
}

// missed reports whether any of the sites that another has lost is gone from the roster, and not yet lost here.
// Nothing but a name sync would tell of it again, so that must not end yet.
func (s *Standing) missed(lost []cluster.Site) bool {
	return slices.ContainsFunc(lost, func(site cluster.Site) bool {
		return s.node.Roster.Emptied(site) && !s.node.State().LostSites[site]
	})
}

func (r *report) needsProof() bool { return r.node.Roster.NeedsProof(r.node.Loop.Wall()) }

// expire keeps a report that is repeated and undecided, since that holds back the lease of a node that was away. Its roster may lack the key.
func (r *report) expire() {
	if r.denied || r.believed || r.node.Now().Sub(r.heard) > tellEvery {
		delete(r.reports, r.about)
	} else {
		r.node.Loop.After(tellEvery, r.expire)
	}
}

// check asks those who could deny the report: the site that it is about, or if that is this one, the rest.
func (r *report) check() {
	witnesses := []cluster.Site{r.about}
	if r.about == r.node.Site() {
		witnesses = slices.DeleteFunc(r.others(), func(site cluster.Site) bool { return slices.Contains(r.by, site) })
	}
	switch {
	case r.denied || r.believed || r.needsProof():
	case r.node.Now() >= r.due || len(witnesses) == 0:
		r.believe()
	default:
		r.askSome(witnesses, r.nonce)
		r.node.Loop.After(askRepeat, r.check)
	}
}

func (r *report) believe() {
	if r.believed = true; r.about == r.node.Site() {
		r.siteLost(r.by[0])
		return
	}
	var c ledger.Command
	switch {
	case r.proof != cluster.Proof{}:
		c = ledger.LoseSilentSite{Site: r.about, Look: r.daemon.Look(), Proof: r.proof}
	case r.node.Roster.Emptied(r.about):
		c = ledger.LoseSite{Site: r.about}
	case r.node.State().MayHearOf(r.about):
		c = ledger.LoseSite{Site: r.about, Hearsay: true}
	default:
		return
	}
	event := ledger.Event{Action: ledger.ActionSiteLost, Subject: string(r.about), Detail: "as an operator had told site " + string(r.by[0])}
	r.node.Propose(ledger.Order{Command: c, Event: event}, nil)
}
