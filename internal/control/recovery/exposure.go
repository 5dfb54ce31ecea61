package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A Goal is what a site's off-site copies are judged by. The zero goal is missed by none: the site has no other to copy to, or has yet to be upgraded.
type Goal time.Duration

// GoalOf returns a site's, given the one that is set.
func GoalOf(state *ledger.State, roster *cluster.Roster, set time.Duration) Goal {
	if state.Version < ledger.Version6 || !slices.ContainsFunc(roster.Sites(), state.IsOther) {
		return 0
	}
	return Goal(set)
}

// MissedBy reports whether a resident's copy is too old, or overdue.
func (g Goal) MissedBy(d *ledger.Desktop, now time.Time) bool {
	o := policy.Offsite{Goal: time.Duration(g), AsOf: d.Offsite.At, None: d.Offsite.Site == ""}
	return g > 0 && !o.AsOf.IsZero() && o.Misses(now)
}

// An Exposure is what losing a site would cost at most, as its own ledger has it. It counts the desktops that can be restored too.
type Exposure struct {
	Copied, Uncopied int
	Fresh            int               // of those copied, within a quarter of the goal
	Oldest           time.Duration     // of their copies
	Missing          []*ledger.Desktop // the goal, for longest first
}

// Exposure sums up the residents.
func (g Goal) Exposure(state *ledger.State, now time.Time) (e Exposure) {
	for _, d := range state.Desktops {
		if d.Presence != ledger.Resident {
			continue
		}
		if g.MissedBy(d, now) {
			e.Missing = append(e.Missing, d)
		}
		if d.Offsite.Site == "" {
			e.Uncopied++
			continue
		}
		age := now.Sub(d.Offsite.At)
		if e.Copied, e.Oldest = e.Copied+1, max(e.Oldest, age); age <= time.Duration(g)/4 {
			e.Fresh++
		}
	}
	slices.SortFunc(e.Missing, func(a, b *ledger.Desktop) int {
		return cmp.Or(a.Offsite.At.Compare(b.Offsite.At), cmp.Compare(a.Name, b.Name))
	})
	return e
}
