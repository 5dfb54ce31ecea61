//go:build long || external

package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/replica"
)

func TestNodeCostsTheSameInALargerCluster(t *testing.T) {
	if *plays == 0 {
		t.Skip("-plays is 0")
	}
	measure := func(sites int) Figures {
		f, err := Measure(Scale{Sites: sites, Nodes: 3, Desktops: 32, Rush: 5 * time.Second, Seed: *firstSeed})
		require.NoError(t, err)
		require.LessOrEqual(t, f.Search.P99, 2.0)
		require.LessOrEqual(t, f.CutOff.P99, 2.0)
		require.Zero(t, f.Ordinary.Idle.WANBytes+f.Popular.Idle.WANBytes)
		require.Less(t, f.Ordinary.Idle.LeaseBytes, 16.0*float64(sites))
		require.Less(t, f.Popular.Idle.LeaseBytes, 16.0*float64(sites))
		require.Less(t, f.BadDay.Run, 10*time.Second)
		require.Less(t, f.BadDay.Left, 15*time.Second)
		return f
	}
	small, large := measure(10), measure(20)
	require.InEpsilon(t, small.Ordinary.Records, large.Ordinary.Records, 0.2)
	require.InEpsilon(t, small.Ordinary.Heap, large.Ordinary.Heap, 0.3)
	require.InEpsilon(t, small.Ordinary.Rush.Callbacks, large.Ordinary.Rush.Callbacks, 0.1)
	require.InEpsilon(t, small.WANBytesPerMove, large.WANBytesPerMove, 0.2)
}

func TestTwoHundredSites(t *testing.T) {
	playOn(t, config{sites: slices.Repeat([]int{5}, 200), failoverAfter: defaultFailover}, 1, func(s stage) {
		s.tour(siteName(199), siteName(100))
	})
}

func TestBusiestNodeFailsOverInTimeAndRestartsItsDaemonUnharmed(t *testing.T) {
	const hosted = 700
	eachSeed(t, min(*plays, 1), func(seed uint64, trace io.Writer) error {
		return simulate(seed, trace, func(w *world) {
			s := stage{world: w}
			w.build(config{sites: []int{3}, failoverAfter: shortFailover, slowSyncs: 0.02})
			w.rest()
			for i := range 3 * hosted {
				w.create(fmt.Sprint("d", i), "a")
			}
			w.settle()
			s.node("a/2").crashDaemon().heal()
			w.settle()
			require.False(s, slices.ContainsFunc(w.desktops, func(d *desktop) bool { return d.boots != 1 || d.lapses != 0 }))

			require.Len(s, s.node("a/1").guests, hosted)
			s.node("a/1").die()
			w.run(soon)
			talk := see[replica.Message](s)
			w.run(soon)
			require.Empty(s, talk.packets, "idle desktops cost messages")
		})
	})
}

func TestAReviewOfManySilentSitesAsksEachLessOften(t *testing.T) {
	playOn(t, config{sites: slices.Repeat([]int{3}, 33), failoverAfter: shortFailover}, min(*plays, 1), func(s stage) {
		s.powerCut("a", func(*node) {})
		s.cut("a", "", bothWays)
		asked := see[directory.ListNames](s)
		s.until("the review begins", soon, func() bool { return len(asked.packets) > 0 })
		s.run(2 * time.Second)
		require.LessOrEqual(s, len(asked.packets), 8*32)
	})
}
