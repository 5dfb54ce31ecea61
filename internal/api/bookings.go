package api

import (
	"context"
	"time"
	_ "time/tzdata" // a node's machine may have no time zones

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	shortestDate, longestDate, furthestZone = 22 * time.Hour, 26 * time.Hour, 14 * time.Hour

	longestRebootSpan = 7 * 24 * time.Hour
)

func (s *server) Book(ctx context.Context, q *apiv1.BookRequest) (*apiv1.BookResponse, error) {
	if n := len(q.GetBookings()); n == 0 || n > 2*travel.MostBookings {
		return nil, fault.Invalid("a call books or cancels from 1 to %d dates, not %d", 2*travel.MostBookings, n)
	}
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.Book, q, func() (*apiv1.BookResponse, error) {
		v, err := s.views.View(q.GetName())
		if err != nil {
			return nil, err
		}
		c, err := parseBookings(q, s.Roster, v.Commute, time.Now())
		if c.Token = auth.CallerOf(ctx).ID; err != nil {
			return nil, err
		}
		if err := s.local.Change(ctx, q, c); err != nil {
			return nil, err
		}
		v, err = s.views.View(v.Name)
		return &apiv1.BookResponse{Bookings: describe.Bookings(v.Bookings, time.Now())}, err
	})
}

func parseBookings(q *apiv1.BookRequest, roster *cluster.Roster, commute ledger.Commute, now time.Time) (ledger.Book, error) {
	c := ledger.Book{Name: q.GetName()}
	var dates []travel.Booking
	for _, given := range q.GetBookings() {
		b, err := parseDate(given, q.GetTimeZone(), now)
		switch named := given.GetSite() != ""; {
		case err != nil:
		case len(travel.WithoutBooking(dates, b)) < len(dates):
			err = fault.Invalid("%s is given twice", given.GetDate())
		case named && given.GetHome() || given.GetCancel() && (named || given.GetHome()):
			err = fault.Invalid("the booking for %s may have only one of site, home and cancel", given.GetDate())
		case named:
			b.Site, err = field.ParseSite(roster, given.GetSite())
		case given.GetHome() || given.GetCancel():
		case commute.Work == "":
			err = fault.Invalid("desktop %s has no usual office: name a site", c.Name)
		default:
			b.Site = commute.Work
		}
		if err != nil {
			return c, err
		}
		if b.Site == commute.Home && b.Site != commute.Work {
			b.Site = ""
		}
		if dates = append(dates, b); given.GetCancel() {
			c.Cancelled = append(c.Cancelled, b)
		} else {
			c.Made = append(c.Made, b)
		}
	}
	return c, nil
}

// parseDate returns a booking with no site.
func parseDate(given *apiv1.Booking, zone string, now time.Time) (b travel.Booking, _ error) {
	date, err := time.Parse(time.DateOnly, given.GetDate())
	if err != nil {
		return b, fault.Invalid("%.40q is not a date, such as %s", given.GetDate(), now.Format(time.DateOnly))
	}
	begins, ends := given.GetBegins().AsTime(), given.GetEnds().AsTime()
	if given.GetBegins() == nil && given.GetEnds() == nil {
		place, err := time.LoadLocation(zone)
		if err != nil || zone == "" || place == time.Local {
			return b, fault.Invalid("the dates need a time_zone such as Europe/Berlin, and %.40q is not one", zone)
		}
		begins, ends = travel.Midnights(date, place)
	}
	switch {
	case !ends.After(begins) || ends.Sub(begins) > longestDate || begins.Before(date.Add(-furthestZone)) || ends.After(date.Add(longestDate+furthestZone)):
		return b, fault.Invalid("begins and ends are not the midnights of %s in any time zone", given.GetDate())
	case !ends.After(now):
		return b, fault.Invalid("%s has passed", given.GetDate())
	case begins.Sub(now) > travel.NoticeWithin:
		return b, fault.Invalid("%s is over a year away", given.GetDate())
	}
	b = travel.BookingOf("", begins, ends)
	if ends.Sub(begins) >= shortestDate { // and else one date has many of a lab's days
		b.Date = given.GetDate()
	}
	return b, nil
}

func (s *server) ExpectReboot(ctx context.Context, q *apiv1.ExpectRebootRequest) (*apiv1.ExpectRebootResponse, error) {
	var due travel.Reboot
	if span := q.GetReboot(); span != nil {
		switch due = (travel.Reboot{From: span.GetFrom().AsTime(), Until: span.GetUntil().AsTime()}); {
		case span.GetFrom() == nil || due.Until.Before(due.From) || due.Until.Sub(due.From) > longestRebootSpan:
			return nil, fault.Invalid("a reboot needs a span of time, of a week at most")
		case due.Until.Before(time.Now()):
			return nil, fault.Invalid("the time for the reboot has passed")
		case time.Until(due.From) > travel.NoticeWithin:
			return nil, fault.Invalid("the reboot is over a year away")
		}
	}
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.ExpectReboot, q, func() (*apiv1.ExpectRebootResponse, error) {
		return &apiv1.ExpectRebootResponse{}, s.local.Change(ctx, q, ledger.ExpectReboot{Name: q.GetName(), Reboot: due})
	})
}

func parseWeekdays(given *apiv1.Weekdays) (travel.Weekdays, error) {
	if given == nil {
		return 0, nil
	}
	var days []time.Weekday
	for _, day := range given.GetDays() {
		if day > uint32(time.Saturday) {
			return 0, fault.Invalid("%d is not a day of the week, from 0 for Sunday to 6", day)
		}
		days = append(days, time.Weekday(day))
	}
	return travel.WeekdaysOf(days...), nil
}
