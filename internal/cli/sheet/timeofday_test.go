package sheet

import (
	"strings"
	"testing"
	"time"
	_ "time/tzdata" // for machines that have none

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestTimesOfLeavingAreReadAsSpreadsheetsWriteThem(t *testing.T) {
	want := []Row{{Name: "ann", Home: "a", Work: "b", LeavesHome: TimeOfDay{true, 7, 30}, LeavesWork: TimeOfDay{true, 17, 0}}}
	for _, text := range []string{
		"name,home,work,leaves home,leaves work\nann,a,b,07:30,17:00",
		"name,home,work,Leave_Home,Leave Work\nann,a,b,7:30:00 AM,5 p.m.",
		"name;home;work;Home departure;Work departure\nann;a;b;7h30;5:00\u202fPM",
	} {
		require.Equal(t, want, read(t, text), text)
	}
	for cell, want := range map[string]string{"0.3125": "not a time of day", "7.30": "not a time of day", "25:00": "not a time of day"} {
		_, err := Read(strings.NewReader("name,home,work,leaves home\nann,a,b,"+cell), desktops)
		require.ErrorContains(t, err, want)
		require.ErrorContains(t, err, "line 2")
	}
}

func TestATimeOfDayIsTakenInTheGivenZone(t *testing.T) {
	day := time.Date(2027, 1, 5, 12, 0, 0, 0, time.FixedZone("", 9*60*60))
	require.Equal(t, 22*time.Hour+30*time.Minute, TimeOfDay{true, 7, 30}.SinceMidnightUTC(day))
}

func TestATimeOfLeavingHoldsAfterTheClocksChange(t *testing.T) {
	zone, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	stored := TimeOfDay{true, 7, 30}.SinceMidnightUTC(time.Date(2027, 1, 5, 12, 0, 0, 0, zone))
	on := func(month time.Month) string {
		return time.Date(2027, month, 5, 0, 0, 0, 0, time.UTC).Add(stored).In(zone).Format("15:04")
	}
	require.Equal(t, "07:30", on(time.February))
	openbug.Shows(t, "sheet-times-ignore-summer-time", func(t openbug.T) { require.Equal(t, "07:30", on(time.July)) })
}
