package policy

import (
	"testing"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/travel"
)

// hoursIn counts from a Monday's midnight.
func hoursIn(hours float64) time.Time {
	return time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC).Add(time.Duration(hours * float64(time.Hour)))
}

func TestWhenADesktopSleeps(t *testing.T) {
	patch := travel.Reboot{From: hoursIn(25), Until: hoursIn(31)}
	for name, c := range map[string]struct {
		vigil Vigil
		want  time.Time
	}{
		"no setting":           {Vigil{Since: hoursIn(17)}, time.Time{}},
		"busy":                 {Vigil{After: Hour, Busy: true, Since: hoursIn(17)}, time.Time{}},
		"idle":                 {Vigil{After: Hour, Since: hoursIn(17)}, hoursIn(18)},
		"told to stay awake":   {Vigil{After: Hour, Since: hoursIn(17), Until: hoursIn(22)}, hoursIn(22)},
		"woken for its patch":  {Vigil{After: Hour, Since: hoursIn(25)}, hoursIn(31)},
		"rebooted by it":       {Vigil{After: Hour, Since: hoursIn(26), Booted: hoursIn(26)}, hoursIn(27)},
		"after a missed patch": {Vigil{After: Hour, Since: hoursIn(40)}, hoursIn(41)},
	} {
		if got := (&Routine{Reboot: patch}).SleepsAt(1, c.vigil); !got.Equal(c.want) {
			t.Errorf("%s: it sleeps at %v, want %v", name, got, c.want)
		}
	}
}

func TestASleeperWakesOnceForItsPatch(t *testing.T) {
	r := Routine{Reboot: travel.Reboot{From: hoursIn(25), Until: hoursIn(31)}}
	if got := r.WakesAt(hoursIn(20), time.Time{}); !got.Equal(hoursIn(25)) {
		t.Errorf("before the window, it wakes at %v", got)
	}
	if rebooted, over := r.WakesAt(hoursIn(28), hoursIn(26)), r.WakesAt(hoursIn(31), time.Time{}); !rebooted.IsZero() || !over.IsZero() {
		t.Errorf("once rebooted it wakes at %v, and after the window at %v", rebooted, over)
	}
}

func TestASleeperIsLoadedAheadOfItsUser(t *testing.T) {
	var week Routine
	for day := range 5 {
		week.Uses = append(week.Uses, travel.UseOf("work", hoursIn(float64(24*day+8)), hoursIn(float64(24*day+17))))
	}
	monday := Routine{Uses: week.Uses[:1]}
	for name, c := range map[string]struct {
		routine  Routine
		now, due float64
	}{
		"as yesterday":   {monday, 20, 32},
		"a little late":  {monday, 32.5, 32},
		"as a week ago":  {week, 7*24 + 7.5, 7*24 + 8},
		"as in its row":  {Routine{Commute: Commute{LeavesHome: 9 * Hour}}, 12, 33},
		"nobody is seen": {Routine{}, 12, 0},
	} {
		from, until := c.routine.LoadedAhead(hoursIn(c.now), 1)
		if c.due == 0 && !from.IsZero() || c.due != 0 && !(from.Equal(hoursIn(c.due-0.75)) && until.Equal(hoursIn(c.due+0.75))) {
			t.Errorf("%s: it is loaded from %v until %v", name, from, until)
		}
	}
}
