package travel

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// MostBookings is how many a desktop may have for dates that have yet to end. It keeps some earlier ones too, which show how well its user keeps to them.
const MostBookings, keptPastBookings = 32, 10

// NoticeWithin is how far ahead a booking or a reboot may be. A later one is most likely a mistyped year.
const NoticeWithin = 366 * 24 * time.Hour

// ErrTooManyBookings refuses one more than MostBookings.
var ErrTooManyBookings = fmt.Errorf("has %d bookings for dates to come, which is the most", MostBookings)

// A Booking says at which site a user will work on one date. A shift belongs to the date on which it begins.
type Booking struct {
	_           struct{}     `cbor:",toarray"`
	Site        cluster.Site // empty for home
	From, Until Millis       // the date's two midnights, in the user's time zone
	Given       Millis       // which WithBooking sets
	Date        string       // as in time.DateOnly; empty for a day that a lab has sped up
}

// BookingOf returns the booking of a site for the date between two midnights.
func BookingOf(site cluster.Site, from, until time.Time) Booking {
	return Booking{Site: site, From: Millis(from.UnixMilli()), Until: Millis(until.UnixMilli())}
}

// Covers reports whether a time is on the booking's date.
func (b Booking) Covers(t Millis) bool { return b.From <= t && t < b.Until }

// WithoutBooking returns the bookings for other dates than b's. It does not change the given ones.
// Dates may have been given in different time zones. Those that have no names are compared by their noons.
func WithoutBooking(bookings []Booking, b Booking) []Booking {
	return slices.DeleteFunc(slices.Clone(bookings), func(old Booking) bool {
		if old.Date != "" && b.Date != "" {
			return old.Date == b.Date
		}
		return old.Covers((b.From + b.Until) / 2)
	})
}

// WithBooking returns the bookings that are worth keeping, with b in place of any for its date. It does not change the given ones.
func WithBooking(bookings []Booking, b Booking, now time.Time) ([]Booking, error) {
	b.Given = Millis(now.UnixMilli())
	bookings = append(WithoutBooking(bookings, b), b)
	slices.SortStableFunc(bookings, func(x, y Booking) int { return x.Until.Time().Compare(y.Until.Time()) })
	past := 0
	for past < len(bookings) && !bookings[past].Until.Time().After(now) {
		past++
	}
	if len(bookings)-past > MostBookings {
		return nil, ErrTooManyBookings
	}
	return bookings[max(past-keptPastBookings, 0):], nil
}

// Midnights returns when a date begins and ends in a time zone. Only the year, month and day of date are used.
func Midnights(date time.Time, zone *time.Location) (begins, ends time.Time) {
	year, month, day := date.Date()
	return time.Date(year, month, day, 0, 0, 0, 0, zone), time.Date(year, month, day+1, 0, 0, 0, 0, zone)
}
