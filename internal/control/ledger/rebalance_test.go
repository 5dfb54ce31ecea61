package ledger

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func (f fixture) empty(node cluster.Node) {
	f.do(StartDrain{Node: node})
	for f.stew()+f.work() > 0 {
		continue
	}
	f.do(EndDrain{Node: node})
}

// rebalance plays one to its end, and returns how many moves it began.
func (f fixture) rebalance(ordered bool) (moves int) {
	start := f.batch("a/1", StartRebalance{ordered})
	start.Now = time.Unix(1, 0)
	require.NoError(f.t, f.commit(start)[0])
	for f.Rebalancing.On() {
		for f.RebalanceDue() {
			step := f.batch("a/1", Rebalance{fmt.Sprint("m", f.Index)})
			step.Now = start.Now
			require.NoError(f.t, f.commit(step)[0])
			moves++
		}
		require.True(f.t, f.work() > 0 || !f.Rebalancing.On(), "it is stuck")
	}
	return moves - 1
}

func TestARebalancingFillsADrainedNodeWithTheFewestMoves(t *testing.T) {
	f := newSizedFixture(t, 3, 100)
	for i := range 30 {
		f.boot(fmt.Sprint("d", i), 1)
	}
	require.False(t, f.Lopsided())
	f.empty("a/2")
	require.True(t, f.Lopsided())
	f.do(SetPin{Name: "d0", Pinned: true})
	pinnedAt := f.Desktop("d0").Host

	require.Equal(t, 10, f.rebalance(false))
	for node := range f.Nodes {
		require.Equal(t, 10, f.Load(node).Desktops)
	}
	require.Equal(t, pinnedAt, f.Desktop("d0").Host)
	require.Zero(t, f.rebalance(true))
}

func TestARebalancingEndsAndLeavesRoomForAFailover(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f := newSizedFixture(t, rapid.IntRange(3, 6).Draw(r, "nodes"), rapid.Int64Range(4, 12).Draw(r, "memory"))
		for i := range rapid.IntRange(1, 60).Draw(r, "desktops") {
			f.boot(fmt.Sprint("d", i), 1)
		}
		f.empty(rapid.SampledFrom(slices.Sorted(maps.Keys(f.Nodes))).Draw(r, "node"))
		require.LessOrEqual(r, f.rebalance(rapid.Bool().Draw(r, "ordered")), len(f.Desktops))
		require.False(r, f.Lopsided())
		require.NoError(r, f.ErrIfNoFailover(""))
	})
}
