package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Lost returns the sites that have been declared lost, sorted.
func (s *State) Lost() []cluster.Site { return slices.Sorted(maps.Keys(s.LostSites)) }

// ActionSiteLost is the action of the event with which a site learns that another was declared lost.
const ActionSiteLost = "site.lose"

// LostSince is Lost without the sites that the history shows to have been lost already at the given time.
func (s *State) LostSince(since time.Time) []cluster.Site {
	lost := s.Lost()
	if len(lost) == 0 {
		return nil
	}
	declared := map[cluster.Site]time.Time{}
	for e := range s.Events.Backward {
		if e.Action == ActionSiteLost {
			declared[cluster.Site(e.Subject)] = e.Time
		}
	}
	return slices.DeleteFunc(lost, func(site cluster.Site) bool {
		if at, ok := declared[site]; ok {
			return at.Before(since)
		}
		orders := s.Events.Orders // which have outlasted the declaration
		return len(orders) > 0 && orders[0].Time.Before(since)
	})
}

// LeavingFor reports whether the desktop's attempt waits for the site's verdict.
func (d *Desktop) LeavingFor(site cluster.Site) bool {
	return d.Attempt != nil && d.Attempt.To.Site() == site
}

// MayHearOf reports whether another site's word is enough to lose this one. Only an operator may end the doubt about a cutover (X5).
func (s *State) MayHearOf(lost cluster.Site) bool {
	return s.Version >= LoseSite{Hearsay: true}.needs() && lost != s.Site && !s.LostSites[lost] &&
		len(s.matching(func(d *Desktop) bool { return d.LeavingFor(lost) })) == 0
}

// LoseSite locks another site out for good (X5). Desktops on their way there stay here, unless they have moved on.
type LoseSite struct {
	Site cluster.Site

	// Elsewhere is where other sites run desktops. It makes up for verdicts that were lost with the site. IDs are ignored.
	Elsewhere []Sighting

	// Hearsay means that the operator told another site, and so has not seen what this one stands to lose.
	Hearsay bool `cbor:",omitempty"`
}

func (c LoseSite) needs() int {
	if c.Hearsay {
		return 2
	}
	return firstVersion
}

func (c LoseSite) apply(t *txn) error {
	if c.Hearsay && !t.MayHearOf(c.Site) {
		return ErrStale
	}
	t.LostSites[c.Site] = true
	t.removeSite(c.Site)
	delete(t.Revoked.Owed, c.Site)
	delete(t.OwedPauses, c.Site)
	t.abandon()
	t.yield(c.Elsewhere)
	t.editAll(func(*Desktop) bool { return true }, func(d *Desktop) {
		if d.LeavingFor(c.Site) {
			// The lost site may have told the registrars of later epochs than the one that goes on here.
			d.Highest += epochLead
			d.Attempt, d.Outranks = nil, d.Highest
			t.announce(d)
		}
		if m := d.Pending(); m != nil && m.To == c.Site {
			d.end(t.now, Failed, fmt.Sprintf("site %s was %v", c.Site, ErrLost))
		}
		d.Owed = slices.DeleteFunc(d.Owed, func(o Owed) bool { return o.Site == c.Site })
		d.Tell = slices.DeleteFunc(d.Tell, func(s cluster.Site) bool { return s == c.Site })
	})
	return nil
}
