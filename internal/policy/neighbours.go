package policy

import (
	"iter"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A desktop of which nothing is known is expected to commute as most of its site's do, so that its first trip finds a standby.
// It only gets that standby, and never moves on such a guess. See journal/first-visits.md.

const (
	leastNeighbours = 8                // who work at one site, for it to be a pattern
	newcomerFor     = daysOfWeek * Day // from its first use, after which a desktop that has not travelled is taken to stay

	guessWorth = 0.3 // of a copy for a desktop whose sheet says the same. Nodes cannot tell how often they are right, and more costs regulars if that is seldom
)

// Neighbours is where most of a site's people work, and their share. It is zero if they have no such site.
type Neighbours struct {
	Site  cluster.Site
	Share float64
}

// NeighboursOf takes the commute of each user's desktop at a site. Those that have none count against the share, so guesses never outnumber the commuters.
func NeighboursOf(site cluster.Site, commutes iter.Seq[Commute]) Neighbours {
	works, all := map[cluster.Site]int{}, 0
	for c := range commutes {
		if all++; c.Home == site && c.Work != site {
			works[c.Work]++
		}
	}
	for work, n := range works {
		if n >= leastNeighbours && 2*n > all {
			return Neighbours{work, float64(n) / float64(all)}
		}
	}
	return Neighbours{}
}

// Newcomer reports whether the desktop is new and has no commute, so that its neighbours' may stand for one.
func (r *Routine) Newcomer(now time.Time, scale Scale) bool {
	return r.Commute.Home == "" && len(r.Trips) == 0 && len(r.Bookings) == 0 && (len(r.Uses) == 0 || now.Sub(r.Uses[0].From.Time()) < scale.Clock(newcomerFor))
}

// guess returns a prospect like the given one, for their site.
func (n Neighbours) guess(like Prospect) Prospect {
	like.Site, like.Chance, like.Later = n.Site, n.Share, 1-(1-like.Later)*guessWorth
	return like
}
