package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Trip is a move between sites that arrived.
type Trip struct {
	From, To cluster.Site
	Asked    time.Time
	Took     time.Duration
	Bytes    int64 // that the stay before it cost the link, with copying ahead
}

// A Hint says that a desktop will probably be asked to move to a site.
type Hint struct {
	Site    cluster.Site
	Given   time.Time
	Passing bool `cbor:",omitempty"` // its user is only coming closer to the site, and may pass it
}

// WithHint returns the latest few hints, one for each site. It does not change the given ones.
func WithHint(hints []Hint, h Hint) []Hint {
	hints = append(slices.DeleteFunc(slices.Clone(hints), func(old Hint) bool { return old.Site == h.Site }), h)
	return hints[max(len(hints)-keptHints, 0):]
}

// A Routine is what is known of a desktop's comings and goings.
type Routine struct {
	Site  cluster.Site // where it is
	Trips []Trip       // oldest first
	Hints []Hint       // oldest first
}

// Arrived adds a trip.
func (r *Routine) Arrived(t Trip) {
	r.Site, r.Trips = t.To, append(r.Trips[max(len(r.Trips)-keptTrips+1, 0):], t)
	r.Hints = slices.DeleteFunc(r.Hints, func(h Hint) bool { return h.Site == t.To })
}

// A Prospect is a site to which a desktop may go next.
type Prospect struct {
	Site  cluster.Site
	Worth float64
}

// Prospects returns where a desktop is likely to go next, the likeliest first. Each earlier trip out
// of this site votes for where it led, recent ones the most, and the last trip votes for going back. Hints come before those.
func (r *Routine) Prospects(now time.Time, scale Scale, _ time.Duration) (prospects []Prospect) {
	votes, total, weight := map[cluster.Site]float64{}, 0.0, 1.0
	for i, t := range slices.Backward(r.Trips) {
		if i == len(r.Trips)-1 {
			votes[t.From], total = goingBack, goingBack
		} else if t.From == r.Site {
			votes[t.To], total, weight = votes[t.To]+weight, total+weight, weight*tripFading
		}
	}
	for site, v := range votes {
		if v/total >= leastChance {
			prospects = append(prospects, Prospect{site, v / total})
		}
	}
	slices.SortFunc(prospects, func(a, b Prospect) int { return cmp.Or(cmp.Compare(b.Worth, a.Worth), cmp.Compare(a.Site, b.Site)) })
	prospects = prospects[:min(len(prospects), mostLearned)]
	for _, h := range r.Hints {
		if now.Sub(h.Given) < scale.Clock(hintLife) && h.Site != r.Site {
			prospects = slices.Insert(slices.DeleteFunc(prospects, func(p Prospect) bool { return p.Site == h.Site }), 0, Prospect{h.Site, 2})
		}
	}
	return prospects
}
