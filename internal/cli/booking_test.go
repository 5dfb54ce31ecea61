package cli

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/cli/sheet"
)

func TestDatesAreThoseOfTheUsersZone(t *testing.T) {
	tuesday := time.Date(2027, 3, 2, 1, 0, 0, 0, time.FixedZone("", 13*3600)) // and Monday in UTC
	for args, want := range map[string]string{
		"today Tomorrow tue":     "03-02 03-03",
		"mon":                    "03-08",
		"mon..wed":               "03-08 03-09 03-10",
		"2027-03-31..2027-04-01": "03-31 04-01",
		"tomorrow..today":        "ends before it begins",
		"today..2028-01-01":      "is over the 32 dates",
		"3/4":                    "is not a date",
		"2027-02-30":             "is not a date",
	} {
		dates, err := parseDates(strings.Fields(args), tuesday)
		if err != nil {
			require.ErrorContains(t, err, want)
			continue
		}
		var got []string
		for _, date := range dates {
			got = append(got, date.Format("01-02"))
		}
		require.Equal(t, want, strings.Join(got, " "))
	}
}

func TestUsualDaysFollowTheDateInUTC(t *testing.T) {
	monday := travel.WeekdaysOf(time.Monday)
	for _, c := range []struct {
		zone, leaves int
		want         time.Weekday
	}{{0, 8, time.Monday}, {10, 8, time.Sunday}, {10, 22, time.Monday}, {-8, 8, time.Monday}, {-8, 22, time.Tuesday}} {
		for hour := range 24 {
			now := time.Date(2027, 3, 2, hour, 0, 0, 0, time.FixedZone("", c.zone*3600))
			leaves := durationpb.New(sheet.TimeOfDay{Hour: c.leaves}.SinceMidnightUTC(now))
			days := daysInUTC(monday, leaves, now)
			require.Equal(t, []uint32{uint32(c.want)}, days.GetDays(), c)
			require.Equal(t, monday, localDays(&apiv1.Desktop{LeavesHome: leaves, UsualDays: days}, now))
		}
	}
}

func (f *fakeNode) Book(_ context.Context, r *apiv1.BookRequest) (*apiv1.BookResponse, error) {
	f.keep(r)
	return new(apiv1.BookResponse), nil
}

func TestBookingsThatMayBeForASilentSiteAreLeftForAnotherRun(t *testing.T) {
	desktop := alice()
	desktop.User = "ann"
	fakeCluster(t, &fakeNode{desktop: desktop, silent: []string{"airport"}}, &fakeNode{})
	rest := "," + time.Now().AddDate(0, 0, 2).Format(time.DateOnly) + ",home\n"
	for _, flag := range []string{"", " --skip-unknown"} {
		o := invoke(t.Context(), "booking import "+writeFile(t, []byte("desktop,date,site\nalice"+rest+"zoe"+rest))+flag)
		require.Equal(t, exitUnreachable, o.code, o.stderr)
		require.Equal(t, "alice is booked\n1 booked\n", o.stdout)
		require.Contains(t, o.stderr, "line 3: no answer from airport")
	}
	o := invoke(t.Context(), "booking import "+writeFile(t, []byte("user,date,site\nann"+rest)))
	require.Zero(t, o.code, o.stderr)
	require.Contains(t, o.stderr, "no answer from airport, so no desktop that is there is booked")
}

func TestASheetOfBookingsThatIsPastALimitChangesNothing(t *testing.T) {
	fakeCluster(t, &fakeNode{desktop: alice()}, &fakeNode{})
	now := time.Now()
	row := func(days int) string { return "alice," + now.AddDate(0, 0, days).Format(time.DateOnly) + ",home\n" }
	full := "desktop,date,site\n"
	for i := range travel.MostBookings {
		full += row(2 + i)
	}
	require.Zero(t, invoke(t.Context(), "booking import "+writeFile(t, []byte(full+row(2)))).code)
	for days, want := range map[int]string{400: "line 34: .* is over a year away", 100: "line 34: desktop alice has 32 bookings"} {
		o := invoke(t.Context(), "booking import "+writeFile(t, []byte(full+row(days))))
		require.Equal(t, exitRefused, o.code, o.stderr)
		require.Empty(t, o.stdout)
		require.Regexp(t, want, o.stderr)
	}
}
