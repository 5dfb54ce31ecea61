package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// An Expected is a trip that a user may make.
type Expected struct {
	At       time.Time
	From, To cluster.Site
	Chance   float64 // that they leave on that day, for which To is the likeliest site
}

// Week returns a user's trip home if they are away, and then their trip from home on each of the next seven days.
func (r *Routine) Week(now time.Time, scale Scale) (trips []Expected) {
	user, until := *r.User(time.Time{}, scale), now.Add(scale.Clock(daysOfWeek*Day))
	if home := user.home(now); user.Site != home {
		a := user.attendance(now, scale)
		days := a.expect()
		now = a.time(days.likely(readyChance).in)
		trips = append(trips, Expected{now, user.Site, home, 1})
		user.Site, user.Trips = home, append(slices.Clip(user.Trips), Trip{From: user.Site, To: home, Asked: now})
	}
	a := user.attendance(now, scale)
	for _, e := range a.expect() {
		to := cmp.Or(e.booked, user.Commute.Work, user.Site)
		for _, d := range a.departures {
			if to == user.Site || a.share(e, d.to) > a.share(e, to) {
				to = d.to
			}
		}
		if at := a.time(e.in); to != user.Site && e.ifHere >= leastExpected && at.Before(until) {
			trips = append(trips, Expected{at, user.Site, to, e.ifHere})
		}
	}
	return trips
}

// home returns the commute's, or else the site at which the user has spent most time. They are taken to have had a stay of the usual length where their first trip began.
func (r *Routine) home(now time.Time) cluster.Site {
	if r.Commute.Home != "" || len(r.Trips) == 0 {
		return cmp.Or(r.Commute.Home, r.Site)
	}
	home := r.Trips[0].From
	spent := map[cluster.Site]time.Duration{home: now.Sub(r.Trips[0].Asked) / time.Duration(len(r.Trips))}
	for _, t := range slices.Backward(r.Trips) {
		if spent[t.To], now = spent[t.To]+now.Sub(t.Asked), t.Asked; spent[t.To] > spent[home] {
			home = t.To
		}
	}
	return home
}
