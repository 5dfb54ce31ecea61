package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestABookingCoversItsDateInTheUsersZone(t *testing.T) {
	now := time.Date(2027, 3, 27, 3, 0, 0, 0, time.UTC)
	parse := func(zone string, bookings ...*apiv1.Booking) (ledger.Book, error) {
		return parseBookings(&apiv1.BookRequest{Name: "ann", TimeZone: zone, Bookings: bookings}, nil, ledger.Commute{Home: "h", Work: "w"}, now)
	}
	c, err := parse("Europe/Berlin", &apiv1.Booking{Date: "2027-03-28"})
	require.NoError(t, err)
	require.EqualValues(t, "w", c.Made[0].Site)
	require.Equal(t, []time.Duration{20 * time.Hour, 43 * time.Hour}, []time.Duration{c.Made[0].From.Time().Sub(now), c.Made[0].Until.Time().Sub(now)}, "the clocks go forward")

	evening := &apiv1.Booking{Date: "2027-03-26", Home: true}
	_, err = parse("America/Chicago", evening)
	require.NoError(t, err)
	for _, zone := range []string{"", "Local", "CEST", "../zone"} {
		_, err = parse(zone, evening)
		require.ErrorContains(t, err, "need a time_zone")
	}
	for want, bookings := range map[string][]*apiv1.Booking{
		"has passed":            {evening},
		"is not a date":         {{Date: "28.3.2027"}},
		"over a year away":      {{Date: "2072-03-28"}},
		"is given twice":        {{Date: "2027-03-28"}, {Date: "2027-03-28", Cancel: true}},
		"only one of":           {{Date: "2027-03-28", Site: "w", Home: true}},
		"are not the midnights": {{Date: "2027-04-28", Begins: timestamppb.New(now), Ends: timestamppb.New(now.Add(time.Hour))}},
	} {
		_, err := parse("UTC", bookings...)
		require.ErrorContains(t, err, want)
	}
}
