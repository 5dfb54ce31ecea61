package policy

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func anyDemand(t *rapid.T) Demand {
	class := rapid.SampledFrom([]Class{CutoverClass, UserClass, MoveClass, MoveClass, AheadClass, AheadClass, AheadClass}).Draw(t, "class")
	d := demand(rapid.Uint64Range(0, 60).Draw(t, "flow"), class, 1<<rapid.IntRange(10, 34).Draw(t, "bytes"))
	d.Worth, d.Spare = 1/float64(rapid.IntRange(1, 2000).Draw(t, "cost")), rapid.IntRange(0, 4).Draw(t, "spare") == 4
	d.Peer, d.Down = rapid.SampledFrom([]cluster.Site{"b", "c"}).Draw(t, "peer"), true
	d.To, d.Session, d.Sessions = rapid.SampledFrom([]cluster.Node{"a/1", "a/2"}).Draw(t, "to"), true, rapid.Int64Range(0, 3).Draw(t, "sessions")
	d.Limit, d.Done = rapid.SampledFrom([]int64{0, mib / 8, mib, math.MaxInt64}).Draw(t, "limit"), rapid.IntRange(0, 9).Draw(t, "done") == 9
	d.Waited = time.Duration(rapid.IntRange(0, 2000).Draw(t, "waited")) * time.Second
	return d
}

func TestABacklogsSumsAreThoseOfItsFlows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := newBench(usual)
		for _, batch := range rapid.SliceOf(rapid.SliceOfN(rapid.Custom(anyDemand), 0, 40)).Draw(t, "demands") {
			b.policy.Rate = rapid.SampledFrom([]int64{10, 100, 1000}).Draw(t, "mbit") * Mbit
			b.after(rapid.SampledFrom([]time.Duration{activeRepeat, 5 * time.Second}).Draw(t, "gap"), batch...)
			want, held := backlog{flows: b.ahead.flows, total: b.ahead.total}, map[cluster.Site]int64{}
			for _, e := range b.flows {
				if e.Done || e.Class != AheadClass {
					require.False(t, slices.Contains(want.flows, e))
					continue
				}
				if !e.Spare {
					want.usefulBytes += e.Bytes
				}
				if e.able(want.total) {
					want.able++
				}
				if e.short(want.total) && e.able(want.total) {
					want.ready++
				} else if e.short(want.total) && e.Limit == 0 {
					held[e.Peer]++
				}
			}
			require.Equal(t, want, b.ahead)
			require.True(t, slices.IsSortedFunc(b.ahead.flows, compareAhead))
			for site, p := range b.peers {
				require.Equal(t, held[site], p.heldAhead)
			}
		}
	})
}
