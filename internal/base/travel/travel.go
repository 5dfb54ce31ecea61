// Package travel is what a ledger stores of a desktop's comings and goings.
//
// Stored entries replay through these types and functions, so changing one needs a new protocol version.
// What is made of them is up to package policy, which may be tuned freely.
package travel

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// KeptTrips is two weeks of commutes, with a few other trips.
	KeptTrips = 32

	keptHints = 4
)

// A DayTime is a span of the user's day, which a lab may speed up.
type DayTime time.Duration

// A Record is all that is known of one desktop.
type Record struct {
	Site    cluster.Site // where it is
	Trips   []Trip       // oldest first
	Hints   []Hint       // oldest first
	Commute Commute

	Came     time.Time `cbor:",omitzero"`  // when a move ahead brought it to Site; zero if its last move was a trip
	Uses     []Use     `cbor:",omitempty"` // oldest first
	Bookings []Booking `cbor:",omitempty"` // by date
	Reboot   Reboot    `cbor:",omitzero"`
}

// A Trip is a move between sites that arrived, and that somebody asked for. A move ahead is none, or it would teach the habit that caused it.
type Trip struct {
	_        struct{} `cbor:",toarray"`
	From, To cluster.Site
	Asked    time.Time
	Took     time.Duration
	Bytes    int64 // that the stay before it cost the link, with copying ahead
}

// Arrived returns when the move ended.
func (t *Trip) Arrived() time.Time { return t.Asked.Add(t.Took) }

// WithTrip returns the trips that are worth keeping, if so many later ones are kept elsewhere. It does not change the given ones.
func WithTrip(trips []Trip, t Trip, later int) []Trip {
	return append(slices.Clone(trips[max(len(trips)+1+later-KeptTrips, 0):]), t)
}

// A Hint says that a desktop will probably be asked to move to a site.
type Hint struct {
	Site    cluster.Site
	Given   time.Time
	Passing bool `cbor:",omitempty"` // its user is only coming closer to the site, and may pass it
}

// WithHint returns the latest few hints, one for each site. It does not change the given ones.
// A site that its user passes never displaces one that an operator has announced.
func WithHint(hints []Hint, h Hint) []Hint {
	announced := func(old Hint) bool { return old.Site == h.Site && !old.Passing }
	if h.Passing && slices.ContainsFunc(hints, announced) {
		return hints
	}
	hints = append(slices.DeleteFunc(slices.Clone(hints), func(old Hint) bool { return old.Site == h.Site }), h)
	if len(hints) > keptHints {
		i := max(slices.IndexFunc(hints, func(h Hint) bool { return h.Passing }), 0)
		hints = slices.Delete(hints, i, i+1)
	}
	return hints
}

// A Commute names the sites at which a desktop's user lives and works, which may be the same. Unlike a hint, it never runs out.
type Commute struct {
	Home, Work cluster.Site

	// When the user usually leaves each, until trips have shown that: the time since midnight in UTC, from above zero to a day. Zero if it is not known.
	LeavesHome, LeavesWork DayTime `cbor:",omitempty"`

	// Days are those on which the user usually goes to work, by the date in UTC at LeavesHome.
	Days Weekdays `cbor:",omitempty"`
}

// Weekdays is a set of days of the week. Zero says that it is not known, which differs from the empty set.
type Weekdays uint8

const knownDays Weekdays = 1 << 7

// WeekdaysOf returns a known set.
func WeekdaysOf(days ...time.Weekday) Weekdays {
	w := knownDays
	for _, day := range days {
		w |= 1 << day
	}
	return w
}

// Has reports whether the set holds a day.
func (w Weekdays) Has(day time.Weekday) bool { return w>>day&1 != 0 }

// A Reboot says that a desktop will be restarted at some time in a span, which discards its memory.
type Reboot struct{ From, Until time.Time }
