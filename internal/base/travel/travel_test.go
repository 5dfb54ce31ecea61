package travel_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
)

func hour(n int) time.Time { return time.Date(2027, 1, 4, n, 0, 0, 0, time.UTC) }

func use(site cluster.Site, from, until int) travel.Use {
	return travel.UseOf(site, hour(from), hour(until))
}

func TestUsesAreJoinedAndOrdered(t *testing.T) {
	for name, c := range map[string]struct{ noted, want []travel.Use }{
		"a start and its end":  {[]travel.Use{use("work", 8, 8), use("work", 8, 17)}, []travel.Use{use("work", 8, 17)}},
		"a short break":        {[]travel.Use{use("work", 8, 12), use("work", 13, 17)}, []travel.Use{use("work", 8, 17)}},
		"a long one":           {[]travel.Use{use("work", 8, 11), use("work", 13, 17)}, []travel.Use{use("work", 8, 11), use("work", 13, 17)}},
		"an end that is late":  {[]travel.Use{use("work", 8, 8), use("home", 17, 17), use("work", 8, 17)}, []travel.Use{use("work", 8, 17), use("home", 17, 17)}},
		"one that spans a gap": {[]travel.Use{use("work", 8, 8), use("work", 14, 15), use("work", 8, 17)}, []travel.Use{use("work", 8, 17)}},
	} {
		var uses []travel.Use
		for _, u := range c.noted {
			given, before := uses, slices.Clone(uses)
			if uses = travel.WithUse(uses, u, time.Hour); !slices.Equal(given, before) {
				t.Errorf("%s: the given uses were changed", name)
			}
		}
		if !slices.Equal(uses, c.want) {
			t.Errorf("%s: got %v, want %v", name, uses, c.want)
		}
	}
}

func TestOnlyTheLatestUsesAreKept(t *testing.T) {
	var uses []travel.Use
	for i := range 2 * travel.KeptUses {
		uses = travel.WithUse(uses, use("work", i, i), time.Minute)
	}
	if len(uses) != travel.KeptUses || uses[0] != use("work", travel.KeptUses, travel.KeptUses) {
		t.Errorf("kept %v", uses)
	}
}

func TestBookings(t *testing.T) {
	on := func(site cluster.Site, day, zone int) travel.Booking {
		b := travel.BookingOf(site, hour(24*day-zone), hour(24*day+24-zone))
		b.Given = travel.Millis(hour(0).UnixMilli())
		return b
	}
	var bookings []travel.Booking
	book := func(b travel.Booking, day int) (err error) {
		next, err := travel.WithBooking(bookings, b, hour(24*day))
		if err == nil {
			bookings = next
		}
		return err
	}
	err := errors.Join(book(on("work", 2, 0), 0), book(on("work", 1, 0), 0), book(on("", 2, 9), 0))
	if want := []travel.Booking{on("work", 1, 0), on("", 2, 9)}; err != nil || !slices.Equal(bookings, want) {
		t.Fatalf("a date booked again from another time zone: got %v and %v, want %v", bookings, err, want)
	}
	for day := 3; day <= travel.MostBookings; day++ {
		err = errors.Join(err, book(on("work", day, 0), 0))
	}
	if over := book(on("work", 99, 0), 0); err != nil || !errors.Is(over, travel.ErrTooManyBookings) {
		t.Fatalf("up to the limit: %v; over it: %v", err, over)
	}
	if err := book(on("work", 99, 0), 98); err != nil || len(bookings) >= travel.MostBookings/2 {
		t.Errorf("once they have passed, %d are kept: %v", len(bookings), err)
	}
}
