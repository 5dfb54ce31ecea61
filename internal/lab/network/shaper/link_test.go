package shaper

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newLane(link Conditions, seed uint64) *lane {
	return &newCore([]Conditions{link}, seed).up[0].lane
}

func TestLaneKeepsOrderAndBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		millis := func(name string) time.Duration {
			return time.Duration(rapid.IntRange(0, 50).Draw(t, name)) * time.Millisecond
		}
		link := Conditions{Mbit: rapid.Float64Range(1, 1000).Draw(t, "mbit"), Queue: millis("queue"), Delay: millis("delay"), Jitter: millis("jitter")}
		l := newLane(link, rapid.Uint64().Draw(t, "seed"))
		onWire := time.Duration(MTU * 8e3 / link.Mbit)
		var now, last time.Duration
		for _, gap := range rapid.SliceOf(rapid.IntRange(0, 2e6)).Draw(t, "gaps") {
			now += time.Duration(gap)
			if due, ok := l.pass(now, MTU); ok {
				require.GreaterOrEqual(t, due, max(last, now+onWire+max(0, link.Delay-link.Jitter)))
				require.LessOrEqual(t, due, now+link.Queue+onWire+link.Delay+link.Jitter)
				last = due
			}
		}
	})
}

func TestLaneGivesWhatOtherTenantsLeave(t *testing.T) {
	for _, other := range []float64{0, 15} {
		l := newLane(Conditions{Mbit: 100, OtherMbit: other, Queue: 50 * time.Millisecond}, 1)
		var wait time.Duration
		for now := time.Duration(0); now < 10*time.Second; now += 50 * time.Microsecond {
			if due, ok := l.pass(now, MTU); ok {
				wait = due - now
			}
		}
		require.InEpsilon(t, 100-other, float64(l.bytes)*8/10e6, 0.01)
		require.InEpsilon(t, 50*time.Millisecond, wait, 0.01)
	}
}

// losses sends packets at even gaps, and returns the percentage lost and the mean run of losses.
func losses(l *lane, gap time.Duration) (percent, mean float64) {
	const packets = 400_000
	var lost, runs, run int
	for i := range packets {
		if _, ok := l.pass(time.Duration(i)*gap, MTU); ok {
			run = 0
			continue
		}
		if run == 0 {
			runs++
		}
		lost, run = lost+1, run+1
	}
	return 100 * float64(lost) / packets, float64(lost) / float64(runs)
}

func TestLaneLoss(t *testing.T) {
	for _, c := range []struct {
		gap                  time.Duration
		percent, burst, mean float64
	}{
		{200 * time.Microsecond, 2, 1, 1},
		{200 * time.Microsecond, 2, 5, 5},
		{20 * time.Millisecond, 2, 5, 1}, // time ends every burst, and the share lost still holds
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			percent, mean := losses(newLane(Conditions{Mbit: 100, LossPercent: c.percent, LossBurst: c.burst}, 1), c.gap)
			require.InEpsilon(t, c.percent, percent, 0.07)
			require.InEpsilon(t, c.mean, mean, 0.07)
		})
	}
	for _, want := range []float64{0, 100} {
		percent, _ := losses(newLane(Conditions{Mbit: 100, LossPercent: want, LossBurst: 3}, 1), time.Millisecond)
		require.Equal(t, want, percent)
	}
}

func TestSeedDecidesLoss(t *testing.T) {
	draw := func(seed uint64) float64 {
		percent, _ := losses(newLane(Conditions{Mbit: 100, LossPercent: 10}, seed), time.Millisecond)
		return percent
	}
	require.Equal(t, draw(1), draw(1))
	require.NotEqual(t, draw(1), draw(2))
}

func TestCheck(t *testing.T) {
	require.NoError(t, Conditions{Mbit: 0.5}.Check())
	for want, link := range map[string]Conditions{
		"rate":          {Mbit: math.NaN()},
		"other traffic": {Mbit: 10, OtherMbit: 10},
		"negative":      {Mbit: 10, Jitter: -1},
		"loss":          {Mbit: 10, LossPercent: 101},
		"burst":         {Mbit: 10, LossBurst: 0.5},
	} {
		require.ErrorContains(t, link.Check(), want)
	}
}

func TestP99(t *testing.T) {
	var h histogram
	require.Zero(t, h.p99())
	for range 990 {
		h.add(time.Microsecond)
	}
	for range 10 {
		h.add(time.Hour)
	}
	require.Equal(t, bucketWidth, h.p99())
	h.add(time.Hour)
	require.Equal(t, 100*time.Millisecond, h.p99())
}
