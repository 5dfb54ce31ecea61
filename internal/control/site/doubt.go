package site

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A doubt is the question whether a desktop went on from a lost site, whose verdict will never come (R6).
//
// A site that has ever owned the desktop keeps a record of a later epoch than the attempt's. So one answer from each
// is enough, however the desktop moves meanwhile, provided that the site could no longer get it from a lost one.
type doubt struct {
	view   uint64 // of the directory; a change begins the question again
	search uint64
	silent []cluster.Site
	latest ledger.Sighting
}

// canvass asks the sites that have yet to answer, and lets the desktop stay once all have.
func (e *task) canvass() {
	q, dir := &e.settlement.doubt, e.agent.ledger.Directory
	if q.search == 0 || q.view != dir.View {
		others := slices.DeleteFunc(slices.Clone(dir.Sites), func(site cluster.Site) bool { return site == e.agent.site() })
		*q = doubt{view: dir.View, search: e.agent.cfg.Rand.Uint64() | 1, silent: others}
	}
	for _, site := range q.silent {
		e.agent.node.SendSite(site, e.turn, Locate{Search: q.search, Seeker: e.agent.cfg.Self.Node, Name: e.name})
	}
	if len(q.silent) == 0 {
		e.propose(ledger.EndDoubt{Name: e.name, Epoch: e.record.Attempt.Epoch, View: q.view, Seen: q.latest})
	}
}

func (e *task) canvassed(by cluster.Site, l Located) {
	q, a := &e.settlement.doubt, e.record.Attempt
	if !e.agent.ledger.Stranded(e.record) || l.Search != q.search || q.search == 0 {
		return
	}
	if l.Epoch > q.latest.Epoch {
		q.latest = l.Sighting
	}
	if e.agent.ledger.MovedOn(e.record, a.To.Site(), l.Sighting) {
		e.propose(ledger.EndDoubt{Name: e.name, Epoch: a.Epoch, Seen: l.Sighting})
	} else if l.View == q.view && !l.Unsettled {
		q.silent = slices.DeleteFunc(q.silent, func(site cluster.Site) bool { return site == by })
	}
}
