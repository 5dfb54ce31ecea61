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
		c := newClocks("lab")
		c.start("north", boot, clock.Time(path))
		var last clock.Time
		for i := range 2000 {
			truth := clock.Time(i) * clock.Time(50*time.Millisecond)
			at, arrival := boot+truth+clock.Time(drift*float64(truth)), truth.Add(path)
			if i%10 != 9 {
				arrival += clock.Time(queue.Draw(t, "queue"))
			}
			got := at.Add(c.lead("north", at, arrival))
			require.GreaterOrEqual(t, got, last)
			if last = got; truth > clock.Time(offsetWindow) {
				require.InDelta(t, int64(truth), int64(got), float64(time.Millisecond))
			}
		}
	})
}

func TestAMachineThatRestartsHasANewClock(t *testing.T) {
	c := newClocks("lab")
	require.EqualValues(t, 100, c.lead("a", 900, 1000))
	require.EqualValues(t, 1990, c.lead("b", 10, 2000))
}

func TestTheLabsOwnMachineNeedsNoOffset(t *testing.T) {
	require.Zero(t, newClocks("lab").lead("lab", 0, clock.Time(time.Second)))
}

// Each desktop's events wait in a queue of their own.
func TestAFirstMessageThatIsLateShortensNoFreezeAndReordersNothing(t *testing.T) {
	const freeze = 501 * time.Millisecond
	for _, madeUpFor := range []bool{true, false} {
		c := newClocks("lab")
		if c.start("north", 0, clock.Time(time.Second)); madeUpFor {
			c.start("north", clock.Time(time.Second), clock.Time(time.Second))
		}
		local := func(at, arrival time.Duration) time.Duration {
			return at + c.lead("north", clock.Time(at), clock.Time(arrival))
		}
		paused := local(time.Second, 2*time.Second)
		require.Greater(t, local(time.Second+freeze, 2*time.Second)-paused, freeze-time.Millisecond)
		require.Greater(t, local(1002*time.Millisecond, 2*time.Second), paused, "a request was answered before it was sent")
		if later := local(20*time.Second, 20*time.Second); madeUpFor {
			require.Equal(t, time.Second, paused)
			require.Equal(t, 20*time.Second, later)
			require.NoError(t, c.doubt())
		} else {
			require.ErrorContains(t, c.doubt(), "by 998ms")
		}
	}
}
