package policy

import (
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
)

// atHome reports whether the user is where their bookings set out from. With no commute, that is wherever they have not booked.
func (r *Routine) atHome() bool {
	if r.Commute.Home != "" {
		return r.Site == r.Commute.Home
	}
	return !slices.ContainsFunc(r.Bookings, func(b travel.Booking) bool { return b.Site == r.Site })
}

// office returns the site of a booking, unless that is home.
func (r *Routine) office(b travel.Booking) cluster.Site {
	if b.Site == r.Commute.Home {
		return ""
	}
	return b.Site
}

// booking returns the one for the date of a time.
func (r *Routine) booking(t time.Time) (travel.Booking, bool) {
	at := travel.Millis(t.UnixMilli())
	for _, b := range r.Bookings {
		if b.Covers(at) {
			return b, true
		}
	}
	return travel.Booking{}, false
}

// believe returns the chance that the user leaves on a day that they have booked, by Bayes' rule.
// A booking counts by how many of the user's earlier ones were kept, and no habit is so firm that a booking cannot shake it.
func (a *attendance) believe(b travel.Booking, habit float64) float64 {
	var kept votes
	kept.add(bookingsGuessed, guessedChance)
	for _, past := range a.Bookings {
		if day := int(math.Ceil(a.in(past.From.Time()) - a.usual)); day >= a.first && day < 0 {
			left := slices.ContainsFunc(a.departures, func(d departure) bool { return d.day == day })
			kept.add(1, truth(left == (a.office(past) != "")))
		}
	}
	says := kept.left / kept.days
	if a.office(b) == "" {
		says = 1 - says
	}
	habit = min(max(habit, leastDoubt), 1-leastDoubt)
	return habit * says / (habit*says + (1-habit)*(1-says))
}
