package directory

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A doubt is the question whether a desktop went on from a site whose verdict will never come (R6, S5).
//
// A site that has ever owned the desktop keeps a record of a later epoch than the attempt's. So one answer from each
// is enough, however the desktop moves meanwhile, provided that the site could no longer get it from a lost one.
type doubt struct {
	epoch   cluster.Epoch // of the attempt
	view    uint64        // of the directory; a change begins the question again
	givenUp bool          // likewise, since a desktop that was only forgotten can be recovered meanwhile
	search  uint64
	silent  []cluster.Site
	latest  ledger.Sighting
	since   ledger.Aftermath
}

// Canvass asks the sites that have yet to answer, and lets the desktop stay once all have.
func (q *Questions) Canvass(turn int) {
	d, dir, epoch := &q.doubt, q.node.State().Directory, q.record().Attempt.Epoch
	if givenUp := q.record().Attempt.GivenUp; d.search == 0 || d.epoch != epoch || d.view != dir.View || d.givenUp != givenUp {
		others := slices.DeleteFunc(slices.Clone(dir.Sites), func(site cluster.Site) bool { return site == q.node.Site() })
		*d = doubt{epoch: epoch, view: dir.View, givenUp: givenUp, search: q.node.Rand.Uint64() | 1, silent: others}
	}
	for _, site := range d.silent {
		q.node.SendSite(site, turn, Locate{Search: d.search, Seeker: q.node.Self.Node, Name: q.name, Doubt: true})
	}
	if state := q.node.State(); len(d.silent) == 0 && !state.LostMayRun() && !state.AwaitsLeave(q.record()) {
		q.propose(ledger.EndDoubt{Name: q.name, Epoch: epoch, View: d.view, Seen: d.latest, Since: d.since})
	}
}

func (q *Questions) canvassed(by cluster.Site, l Located) {
	d, a := &q.doubt, q.record().Attempt
	if !q.node.State().Stranded(q.record()) || l.Search != d.search || d.epoch != a.Epoch {
		return
	}
	recorded := l.Sighting
	recorded.Standby, l.HandedOver = !l.Copyless, ledger.Revocation{}
	if d.since.Add(q.record(), by, recorded); l.Epoch > d.latest.Epoch {
		d.latest = l.Sighting
	}
	switch {
	case q.node.State().MovedOn(q.record(), a.To.Site(), l.Sighting):
		q.propose(ledger.EndDoubt{Name: q.name, Epoch: a.Epoch, Seen: l.Sighting})
	case by == a.To.Site() && l.Node != "" && l.ID == q.record().Spec.ID && l.Epoch >= a.Epoch: // it has the desktop after all
		q.propose(ledger.Close{Name: q.name, Epoch: a.Epoch, Moved: true})
	case a.Forgotten && !a.Returned && l.Site == q.node.Site() && l.ID == q.record().Spec.ID && l.Epoch > a.Epoch:
		q.propose(ledger.NoteUnknown{Name: q.name, Epoch: a.Epoch, Returned: true})
	case a.Forgotten && (!d.givenUp || l.Arriving):
	case l.View == d.view && !l.Unsettled:
		d.silent = slices.DeleteFunc(d.silent, func(site cluster.Site) bool { return site == by })
	}
}
