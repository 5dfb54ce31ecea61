package sheet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/travel"
)

func TestWeekdaysAsPeopleWriteThem(t *testing.T) {
	for want, cells := range map[travel.Weekdays][]string{
		travel.WeekdaysOf(1, 2, 3):       {"Mon-Wed", "mon – wed", "Monday to Wednesday", "Mo, Tu, We", "Mon/Tues/Weds", "Mon..Wed", "MON;TUE;WED;"},
		travel.WeekdaysOf(1, 3, 5):       {"Mon-Wed-Fri", "Mondays, Wednesdays and Fridays", "Mon. Wed. & Fri."},
		travel.WeekdaysOf(5, 6, 0, 1, 3): {"Fri-Mon, Wed"},
		travel.WeekdaysOf(1, 2, 3, 4, 5): {"Weekdays"},
		travel.WeekdaysOf():              {"None", "remote"},
		0:                                {"3", "T", "MWF", "-", "Mon-", "not Mon", "Mon (odd weeks)", "Mon?", ","},
	} {
		for _, cell := range cells {
			got, err := parseWeekdays(cell)
			require.Equal(t, want, got, cell)
			require.Equal(t, want == 0, err != nil, cell)
		}
	}
}

func bookingsIn(text string) string {
	bookings, err := ReadBookings(strings.NewReader(text), Options{Ignore: []string{"Leaves"}, Ignored: func(string) {}, Today: time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)})
	if err != nil {
		return err.Error()
	}
	var said []string
	for _, b := range bookings {
		said = append(said, fmt.Sprintf("%s/%s %s %s %v", b.Name, b.User, b.Date.Format(time.DateOnly), b.Site, b.Cancelled))
	}
	return strings.Join(said, "; ")
}

func TestBookingsAreReadInOnlyOneWay(t *testing.T) {
	for text, want := range map[string]string{
		"desktop,date,site\nann,2027-03-04,harbor":                                           "ann/ 2027-03-04 harbor false",
		"\ufeffDesks\r\nName;Login;Booking date;Office;Status\r\nA B;ab;4.3.2027;x;Canceled": "/ab 2027-03-04 x true",
		"name,date,site\nann,3/4/2027 12:00:00 AM,x\nann,3/14/27,x":                          "ann/ 2027-03-04 x false; ann/ 2027-03-14 x false",
		"name,date,site\nann,3/4/2027,x\nann,14/3/2027,x":                                    "ann/ 2027-04-03 x false; ann/ 2027-03-14 x false",
		"name,date,site\nann,3/4/2027,x":                                                     "line 2: column date: \"3/4/2027\" is not a date that can be read in only one way",
		"name,date,site\nann,2027-03-04T23:00:00Z,x":                                         "line 2: column date",
		"name,date,site,status\nann,2027-03-04,x,waitlisted":                                 "line 2: column status",
		"name,date,site\n,2027-03-04,x":                                                      "line 2: the row names no desktop or user",
		"name,date,site\nann,2027-03-04,x,y":                                                 "which has no heading",
		"name,date\nann,2027-03-04":                                                          "the columns must include",
		"name,date,site,office\n":                                                            "there are two site columns",
	} {
		require.Contains(t, bookingsIn(text), want)
	}
}

func TestNoColumnThatWouldChangeABookingIsPassedOver(t *testing.T) {
	const booked, several, other = "ann/ 2027-03-04 x false", "several days", "may cancel or repeat"
	for _, c := range []struct{ heading, cell, want string }{
		{"End date", "2027-03-06", several}, {"Check-out", "5.3.2027 17:00", several}, {"Days", "3", several},
		{"End date", "2027-03-04", booked}, {"End", "17:00", booked}, {"Created", "2027-02-01", booked}, {"Days", "1", booked},
		{"Leaves", "2028-01-01", booked}, {"Desk", "4.12", booked}, {"Recurring", "No", booked},
		{"Cancelled", "TRUE", "x true"}, {"Is canceled?", "", booked}, {"Cancelled", "FALSE", booked}, {"Cancelled", "maybe", "neither yes nor no"},
		{"Cancelled", "✓", "neither yes nor no"}, {"Status", "❌", "neither booked nor cancelled"}, {"Recurring", "☑", other}, {"Cancelled", "-", booked},
		{"Cancelled on", "2027-02-01", other}, {"Outcome", "Cancelled", other}, {"Recurrence", "Weekly", other},
	} {
		require.Contains(t, bookingsIn("desktop,date,site,"+c.heading+"\nann,2027-03-04,x,"+c.cell), c.want, c)
	}
}

func TestAShortYearIsReadOnlyWhereItIsLikely(t *testing.T) {
	for cell, want := range map[string]string{"15/02/27": "2027-02-15", "28/02/27": "2027-02-28", "27/02/15": "year first or last", "27-Feb-15": "year first or last"} {
		require.Contains(t, bookingsIn("desktop,date,site\nann,"+cell+",x"), want)
	}
}

func FuzzBookingsAndWeekdays(f *testing.F) {
	f.Add("user,date,site,status\nann,3/14/2027,x,cancelled")
	f.Add("Mon-Wed, Fri")
	f.Fuzz(func(t *testing.T, text string) {
		require.NotEmpty(t, bookingsIn(text))
		days, err := parseWeekdays(text)
		require.Equal(t, days == 0, err != nil)
	})
}
