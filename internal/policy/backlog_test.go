package policy

import (
	"cmp"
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

func lastFirst(a, b queued) int {
	return cmp.Or(cmp.Compare(truth(b.Spare), truth(a.Spare)), cmp.Compare(a.Worth, b.Worth), cmp.Compare(b.Flow.Number, a.Flow.Number))
}

func TestOnlyATerseScheduleLetsAnOfferStandUntilItIsTakenUp(t *testing.T) {
	for _, terse := range []bool{false, true} {
		b := newBench(usual)
		b.Reliable, b.Terse = true, terse
		held := demand(1, AheadClass, 100*mib)
		held.Limit = 0
		b.after(0, held)
		require.Positive(t, b.rate(1))
		b.after(time.Second, demand(0, MoveClass, 100*mib))
		require.Equal(t, terse, b.rate(1) > 0, "once a move has filled the link")
		held.Limit = unlimited
		b.after(time.Second, held)
		require.Zero(t, b.rate(1))
		require.Equal(t, b.whole(), b.rate(0))
	}
}

func TestABacklogsSumsAreThoseOfItsFlows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := newBench(usual)
		b.Terse = rapid.Bool().Draw(t, "terse")
		for _, batch := range rapid.SliceOf(rapid.SliceOfN(rapid.Custom(anyDemand), 0, 40)).Draw(t, "demands") {
			b.policy.Rate = rapid.SampledFrom([]int64{10, 100, 1000}).Draw(t, "mbit") * Mbit
			b.after(rapid.SampledFrom([]time.Duration{activeRepeat, 5 * time.Second}).Draw(t, "gap"), batch...)
			want, held := backlog{flows: b.ahead.flows, awake: b.ahead.awake, total: b.ahead.total}, map[cluster.Site]int64{}
			ableAt, weightAt := map[cluster.Node]int64{}, map[cluster.Node]int64{}
			for _, e := range b.flows {
				listed := !e.Done && e.Class == AheadClass
				require.Equal(t, listed, slices.Contains(want.flows, queuedAs(e)))
				require.Equal(t, listed && !b.parks(&e.Demand, e.grant), slices.Contains(want.awake, queuedAs(e)))
				if !listed {
					continue
				}
				if !e.Spare {
					want.usefulBytes += e.Bytes
				}
				if e.able(want.total) {
					want.able++
					ableAt[e.To]++
					weightAt[e.To] += e.weight()
				}
				if e.short(want.total) && e.able(want.total) {
					want.ready++
				} else if e.short(want.total) && e.Limit == 0 {
					held[e.Peer]++
				}
			}
			require.Equal(t, want, b.ahead)
			require.True(t, slices.IsSortedFunc(want.flows, lastFirst) && slices.IsSortedFunc(want.awake, lastFirst))
			for site, p := range b.peers {
				require.Equal(t, held[site], p.heldAhead)
			}
			for node, n := range b.ends {
				require.Equal(t, [2]int64{ableAt[node], weightAt[node]}, [2]int64{n.able, n.ableWeight})
			}
		}
	})
}
