package policy

import (
	"cmp"
	"math"
	"sort"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/travel"
)

// User returns the routine of the desktop's user: where they are, and the trips that they have made, whether the desktop went before them, after them or not at all.
// They are known to have left it alone from its last use until a time, which may be zero.
func (r *Routine) User(idleUntil time.Time, scale Scale) *Routine {
	if len(r.Uses) == 0 && r.Came.IsZero() {
		return r
	} else if len(r.Uses) == 0 { // it has gone ahead on the word of a sheet or a booking
		user := *r
		if user.Site = cmp.Or(r.Commute.Home, r.Site); len(r.Trips) > 0 {
			user.Site = r.Trips[len(r.Trips)-1].To
		}
		return &user
	}
	user, trips, first := *r, r.Trips, r.Uses[0]
	if user.Site, user.Trips = first.Site, make([]Trip, 0, len(r.Uses)); len(r.Uses) == travel.KeptUses { // before them, some trips are missing
		trips = trips[sort.Search(len(trips), func(i int) bool { return trips[i].Asked.After(first.From.Time()) }):]
	}
	var left time.Time // work, if that is where they are
	take := func(t Trip) {
		if t.To != user.Site {
			t.Asked, left = cmp.Or(left, t.Asked), time.Time{}
			t.From = user.Site
			user.Site, user.Trips = t.To, append(user.Trips, t)
		}
	}
	follow := func(until travel.Millis) {
		for ; len(trips) > 0 && travel.Millis(trips[0].Asked.UnixMilli()) <= until; trips = trips[1:] {
			take(trips[0])
		}
	}
	// The first trip shows where the user came from, unless it may have fetched the desktop back.
	if len(trips) > 0 && travel.Millis(trips[0].Asked.UnixMilli()) <= first.From && trips[0].To != r.Commute.Home {
		user.Site = trips[0].From
	}
	for i, u := range r.Uses {
		follow(u.From)
		if u.Site != user.Site {
			take(Trip{To: u.Site, Asked: u.From.Time()})
		}
		if left = (time.Time{}); !r.worked(u) {
			continue
		}
		next, home := idleUntil, r.homeSite()
		if left = u.Until.Time(); i+1 < len(r.Uses) {
			next = r.Uses[i+1].From.Time()
		}
		followed := i+1 == len(r.Uses) && r.Came.After(left) && !idleUntil.IsZero()
		if followed || next.Sub(left) > scale.Clock(goneHomeAfter) { // with no word
			follow(u.Until)
			take(Trip{To: home, Asked: u.Until.Time()})
		}
	}
	follow(math.MaxInt64)
	return &user
}
