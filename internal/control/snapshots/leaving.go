package snapshots

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/inventory"
)

const (
	// leavingEvery is the longest that a node which is being removed waits to ask for a survey.
	leavingEvery = 4 * time.Second

	// unanswered is how many nudges show that an album has no curator for now. They take ten seconds or more.
	unanswered = 4
)

// Unsafe names the desktops of which the node has snapshots although it has no replica. It is handing those over.
func (s *Shelf) Unsafe() (desktops []string) {
	for _, a := range s.all() {
		switch rec := s.node.State().Desktop(a.Name); {
		case s.wanted(a.Desktop) || a.archive != nil && len(a.held) == 0 && !a.passingDeletions():
		case a.unclaimed():
			desktops = append(desktops, a.Name+" (which no site has: see 'driftdesk status')")
		case a.nudges >= unanswered && rec.Spec.ID == a.ID:
			desktops = append(desktops, fmt.Sprintf("%s (whose site %s does not answer for it)", a.Name, rec.Site))
		default:
			desktops = append(desktops, a.Name)
		}
	}
	return desktops
}

// leaveToNeighbours lets a node that is being removed do without a curator, as when that is at a silent site.
// It drops what two nodes of its site keep beside their replicas, as a curator would have it do.
func (a *album) leaveToNeighbours() {
	a.survey(&survey{question: Ask{Desktop: a.Desktop}, known: a.held, done: func(found *Catalog) {
		var safe []ID
		for _, snap := range a.held {
			if len(found.nodes(func(h Holder) bool { return h.Standing.counts() && h.sound(snap.ID) })) >= inventory.SafeCopies {
				safe = append(safe, snap.ID)
			}
		}
		deleted := slices.DeleteFunc(slices.Clone(found.deleted), func(id ID) bool { return !a.holds(id) })
		if gone := slices.Concat(safe, deleted); len(gone) > 0 && !a.ending && a.standingOf(a.Desktop) == Leaving {
			a.drop(gone, func(error) {})
		}
	}}, []cluster.Site{a.node.Site()})
}
