package sheet

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
