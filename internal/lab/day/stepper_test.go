package day

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/lab/report"
)

// crowdedMorning is more than town's link can carry, with screens, first visits and faults.
func crowdedMorning(t *testing.T, o Options) *report.Report {
	s := parse(t, `{kind = "kill", target = "home-1", at = "7h50m"}, {kind = "isolate-site", target = "home-2", at = "8h", for = "12m"}`,
		`length = "24h"`, "begins = 'Mon 7:00'\nlength = '2h'", `name = "home"`, "name = 'home'\ncount = 3", "count = 3", "count = 350",
		`arrive = "8h"`, "arrive = ['7h30m', '8h30m']\nfirst_visit_percent = 5",
		"dirty_mib_s = 0", "dirty_mib_s = 1\nscreen_kbit_s = 500\nchurn_idle.overlay_percent = [0, 99]")
	return simulate(t, s, o)
}

func TestStepsGiveTheSameReportOnAnyNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	alone := crowdedMorning(t, Options{Step: new(time.Second)})
	runtime.GOMAXPROCS(4)
	require.Equal(t, alone, crowdedMorning(t, Options{Step: new(time.Second)}))
}

func TestStepsAndTerseFlowsHardlyChangeTheAnswer(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, uncopied := range []bool{false, true} {
		play := func(step *time.Duration) *report.Report {
			return crowdedMorning(t, Options{Step: step, NoOffsiteCopies: uncopied})
		}
		exact := play(new(time.Duration(0)))
		require.Less(t, exact.Punctuality(nil).Percent(), 90.0)
		for _, r := range []*report.Report{play(nil), play(new(DefaultStep))} {
			require.InDelta(t, exact.Punctuality(nil).Percent(), r.Punctuality(nil).Percent(), 2)
			if uncopied { // or chance would decide which first copies enter town
				require.InEpsilon(t, inbound(exact)/float64(exact.Phases[0].Length), inbound(r)/float64(r.Phases[0].Length), 0.01)
			}
		}
	}
}

func TestTimersFireInOrderUnlessTheyAreStoppedOrSetAgain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(sunday, 1, time.Minute)
		type firing struct {
			at    clock.Time
			timer int
		}
		unit := rapid.SampledFrom([]time.Duration{1, time.Second, time.Hour, slots << slotBits}).Draw(t, "unit")
		var timers [40]timer
		var want, got []firing
		for range rapid.IntRange(0, 200).Draw(t, "changes") {
			i, wait := rapid.IntRange(0, len(timers)-1).Draw(t, "timer"), time.Duration(rapid.IntRange(-5, 20).Draw(t, "wait"))*unit
			if want = slices.DeleteFunc(want, func(f firing) bool { return f.timer == i }); wait < 0 {
				timers[i].stop()
				continue
			}
			timers[i].set(w, wait, func() { got = append(got, firing{w.now, i}) })
			want = append(want, firing{w.now.Add(wait), i})
		}
		w.runUntil(w.now.Add(10*unit), func() bool { return true })
		w.runUntil(w.now, func() bool { return len(got) == len(want) })
		w.runUntil(w.now.Add(20*unit), func() bool { return true }) // by when any that was stopped would have fired
		slices.SortStableFunc(want, func(a, b firing) int { return int(a.at - b.at) })
		require.True(t, slices.Equal(want, got), "%v is not %v", got, want)
	})
}
