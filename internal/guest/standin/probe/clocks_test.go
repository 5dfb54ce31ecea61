package probe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

func TestAnotherMachinesInstantsKeepTheirOrderAndComeWithinAMillisecond(t *testing.T) {
	const path = 300 * time.Microsecond
	rapid.Check(t, func(t *rapid.T) {
		boot := clock.Time(rapid.Int64Range(0, int64(100*24*time.Hour)).Draw(t, "boot"))
		drift := rapid.Float64Range(-50e-6, 50e-6).Draw(t, "drift")
		queue := rapid.Int64Range(0, int64(40*time.Millisecond))
		c := clocks{machines: map[machine]*offset{}}
		var last clock.Time
		for i := range 2000 {
			truth := clock.Time(i) * clock.Time(50*time.Millisecond)
			at, arrival := boot+truth+clock.Time(drift*float64(truth)), truth.Add(path)
			if i%10 != 9 {
				arrival += clock.Time(queue.Draw(t, "queue"))
			}
			got := at.Add(c.lead(Process{Node: "north/1"}, at, arrival))
			require.GreaterOrEqual(t, got, last)
			if last = got; truth > clock.Time(offsetWindow) {
				require.InDelta(t, int64(truth), int64(got), float64(time.Millisecond))
			}
		}
	})
}

func TestAMachineThatRestartsHasANewClock(t *testing.T) {
	c := clocks{machines: map[machine]*offset{}}
	require.EqualValues(t, 100, c.lead(Process{Node: "north/1", Boot: "a"}, 900, 1000))
	require.EqualValues(t, 1990, c.lead(Process{Node: "north/1", Boot: "b"}, 10, 2000))
}
