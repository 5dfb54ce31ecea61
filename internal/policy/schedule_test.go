package policy

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const mib = 1 << 20

var usual = Uplink{Rate: 100 * Mbit, CopyAhead: true, OnTime: 15 * time.Minute, Scale: 1}

// A bench is a schedule, its clock, and the last grant that each flow was sent.
type bench struct {
	Schedule
	policy  Uplink
	now     clock.Time
	told    uint64
	granted map[uint64]Grant
}

func newBench(policy Uplink) *bench {
	return &bench{policy: policy, now: clock.Time(time.Hour), granted: map[uint64]Grant{}}
}

func demand(flow uint64, class Class, bytes int64) Demand {
	return Demand{Flow: FlowID{"a/1", flow}, Need: Need{Class: class, Bytes: bytes, Worth: 1}, Limit: math.MaxInt64}
}

// after lets time pass, takes the demands, and plans.
func (b *bench) after(d time.Duration, demands ...Demand) {
	b.now = b.now.Add(d)
	for _, d := range demands {
		b.told++
		d.Seq = b.told
		b.Take(b.now, d)
	}
	for _, g := range b.Plan(b.now, b.policy) {
		b.granted[g.Flow.Number] = g
	}
}

func (b *bench) rate(flow uint64) int64 { return b.granted[flow].Rate }
func (b *bench) whole() int64           { return goodput(b.policy.Rate) }

func TestClassesGoInOrderWhateverTheirSize(t *testing.T) {
	b := newBench(usual)
	demands := []Demand{demand(0, CutoverClass, 900*mib), demand(1, MoveClass, 500*mib), demand(2, AheadClass, 100*mib)}
	for first := range uint64(3) {
		b.after(activeRepeat, demands...)
		require.Equal(t, b.whole(), b.rate(first))
		for later := first + 1; later < 3; later++ {
			require.Zero(t, b.rate(later))
		}
		demands[first].Done = true
	}
}

func TestMovesGoByLeastRemainingAndKnowTheirPlace(t *testing.T) {
	b := newBench(usual)
	b.after(0, demand(2, MoveClass, 300*mib), demand(0, MoveClass, 100*mib), demand(9, AheadClass, mib), demand(1, MoveClass, 200*mib))
	require.Equal(t, b.whole(), b.rate(0))
	for flow, before := range []int64{0, 100 * mib, 300 * mib} {
		g := b.granted[uint64(flow)]
		require.Equal(t, flow, g.Place)
		require.Equal(t, OnLink(before, b.whole()), g.Wait)
		require.Equal(t, flow == 0, g.Rate > 0)
	}
}

func TestAQueueOfShortFlowsRunsInLanes(t *testing.T) {
	for _, class := range []Class{MoveClass, AheadClass} {
		for queued, lanes := range map[uint64]uint64{3: leastLanes, 4: leastLanes, 9: 4, 100: mostLanes} {
			b := newBench(usual)
			demands := []Demand{demand(queued, class, 100*mib)}
			for flow := range queued {
				demands = append(demands, demand(flow, class, 3*mib+int64(flow)))
			}
			b.after(0, demands...)
			for flow := range queued + 1 {
				if flow < lanes {
					require.Equal(t, b.whole()/int64(lanes), b.rate(flow))
				} else {
					require.Zero(t, b.rate(flow))
				}
			}
		}
	}
}

func TestFlowsThatAreHeldAtTheirOtherEndsNarrowNoLane(t *testing.T) {
	b := newBench(usual)
	demands := []Demand{demand(0, MoveClass, 3*mib)}
	for flow := range uint64(20) {
		held := demand(1+flow, MoveClass, mib)
		held.Peer, held.Limit = "busy", int64(flow%2)*b.whole()/100
		demands = append(demands, held)
	}
	b.after(0, demands...)
	require.Equal(t, b.whole()-10*(b.whole()/100), b.rate(0))
}

func TestAQueueThatBothEndsHoldRunsInLanes(t *testing.T) {
	b := newBench(usual)
	demands := []Demand{demand(0, MoveClass, mib)}
	for flow := range uint64(20) {
		held := demand(1+flow, MoveClass, 3*mib)
		held.Limit = 0
		demands = append(demands, held)
	}
	b.after(0, demands...)
	for flow := range uint64(mostLanes) {
		require.Equal(t, b.whole()/mostLanes, b.rate(flow))
	}
}

func TestOnlyTheHeadOfAQueueElsewhereIsOfferedTheLink(t *testing.T) {
	b := newBench(usual)
	var demands []Demand
	for flow := range uint64(100) {
		held := demand(flow, MoveClass, 100*mib+int64(flow))
		held.Peer, held.Limit = "busy", 0
		demands = append(demands, held)
	}
	demands[98].Limit, demands[99].Peer = mib, "other"
	b.after(0, demands...)
	for flow := range uint64(100) {
		require.Equal(t, flow < mostLanes || flow >= 98, b.rate(flow) > 0, "flow %d", flow)
	}
}

func TestALaneIsWideEnoughToConverge(t *testing.T) {
	b := newBench(usual)
	var demands []Demand
	for flow := range uint64(20) {
		demands = append(demands, demand(flow, MoveClass, 3*mib+int64(flow)))
	}
	demands[0].Floor = b.whole() / 4
	b.after(0, demands...)
	require.Equal(t, 2*demands[0].Floor, b.rate(0))
}

func TestCopiesAheadGoByExpectedUseForAByte(t *testing.T) {
	b := newBench(usual)
	likely, small := demand(0, AheadClass, 900*mib), demand(1, AheadClass, 100*mib)
	small.Worth = 0.25
	b.after(0, small, likely)
	require.Positive(t, b.rate(0))
	require.Zero(t, b.rate(1))
}

func TestCopyingAheadYieldsAtOnceAndObeysItsSwitch(t *testing.T) {
	b := newBench(usual)
	ahead, move := demand(0, AheadClass, 100*mib), demand(1, MoveClass, 900*mib)
	b.after(0, ahead)
	require.Equal(t, b.whole(), b.rate(0))
	b.after(0, move)
	require.Zero(t, b.rate(0), "it is told without asking")
	move.Done = true
	b.after(0, move)
	require.Equal(t, b.whole(), b.rate(0))

	b.policy.CopyAhead = false
	b.after(0)
	require.Zero(t, b.rate(0))
	ahead.Class = MoveClass
	b.after(0, ahead)
	require.Equal(t, b.whole(), b.rate(0))
}

func TestOnlyALinkWithTimeToSpareKeepsRoomForMoves(t *testing.T) {
	granted := func(each int64, spare bool) (move, all int64) {
		b := newBench(usual)
		demands := []Demand{demand(0, MoveClass, 3*mib)}
		for flow := range uint64(20) {
			d := demand(flow+1, AheadClass, each)
			d.Spare = spare
			demands = append(demands, d)
		}
		b.after(0, demands...)
		for flow := range uint64(len(demands)) {
			all += b.rate(flow)
		}
		return b.rate(0), all
	}
	whole := goodput(usual.Rate)
	move, all := granted(1000*mib, false)
	require.Equal(t, whole/mostLanes, move)
	require.Equal(t, whole, all)
	for each, spare := range map[int64]bool{100 * mib: false, 1000 * mib: true} {
		move, all = granted(each, spare)
		require.Equal(t, whole/leastLanes, move)
		require.Equal(t, move+whole/2, all)
	}
}

func TestACrowdedLinkIsFilledFurtherOnlyWhileNobodyWaits(t *testing.T) {
	b := newBench(usual)
	b.after(0, demand(0, AheadClass, 20000*mib))
	require.Greater(t, b.rate(0), b.whole())
	require.Less(t, b.rate(0)*1500/1448, usual.Rate, "with headers")
	b.after(0, demand(1, MoveClass, 900*mib))
	require.Equal(t, b.whole(), b.rate(0)+b.rate(1))
}

func TestWhatAFlowCannotUseGoesToTheNext(t *testing.T) {
	b := newBench(usual)
	first := demand(0, MoveClass, 100*mib)
	first.Limit = b.whole() / 4
	b.after(0, first, demand(1, MoveClass, 200*mib))
	require.Greater(t, b.rate(0), first.Limit, "so that it can grow")
	require.Equal(t, b.whole()-first.Limit, b.rate(1))
}

func TestANewCapHoldsAtOnce(t *testing.T) {
	b := newBench(usual)
	b.after(0, demand(0, MoveClass, 100*mib))
	for _, mbit := range []int64{10, 1000, 1} {
		b.policy.Rate = mbit * Mbit
		b.after(0)
		require.Less(t, b.rate(0), b.policy.Rate)
		require.Greater(t, b.rate(0), b.policy.Rate*8/10)
	}
}

func TestADeadFlowLosesItsGrantAndThenItsPlace(t *testing.T) {
	b := newBench(usual)
	next := demand(2, MoveClass, 300*mib)
	b.after(0, demand(0, MoveClass, 100*mib), demand(1, MoveClass, 200*mib), next)
	require.Zero(t, b.rate(2))
	for range 2 * time.Second / activeRepeat {
		b.after(activeRepeat, next)
	}
	require.Equal(t, b.whole(), b.rate(2))
	require.Zero(t, b.granted[2].Place)
	b.after(time.Minute)
	require.Empty(t, b.flows)
}

func TestALateDemandDoesNotReviveAFlow(t *testing.T) {
	b := newBench(usual)
	late := demand(0, MoveClass, 100*mib)
	late.Seq = 1
	b.Take(b.now, Demand{Flow: late.Flow, Seq: 2, Done: true})
	b.Take(b.now, late)
	require.Empty(t, b.Plan(b.now, usual))
}

func TestFlowsAreNeverOfferedMoreThanTheLinkHas(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := newBench(usual)
		b.policy.Rate, b.policy.CopyAhead = rapid.Int64Range(1, 10000).Draw(t, "mbit")*Mbit, rapid.Bool().Draw(t, "ahead")
		demands := rapid.Custom(func(t *rapid.T) Demand {
			d := demand(rapid.Uint64Range(0, 7).Draw(t, "flow"), Class(rapid.IntRange(0, int(AheadClass)).Draw(t, "class")), rapid.Int64Range(0, 1<<34).Draw(t, "bytes"))
			d.Floor, d.Done = rapid.Int64Range(0, 4*mib).Draw(t, "floor"), rapid.IntRange(0, 9).Draw(t, "done") == 9
			d.Limit = rapid.OneOf(rapid.Just[int64](math.MaxInt64), rapid.Int64Range(0, 20*mib)).Draw(t, "limit")
			d.Waited = time.Duration(rapid.OneOf(rapid.IntRange(0, 1000), rapid.IntRange(0, 20_000)).Draw(t, "waited")) * time.Second
			return d
		})
		for _, batch := range rapid.SliceOf(rapid.SliceOfN(demands, 0, 4)).Draw(t, "demands") {
			b.after(activeRepeat, batch...)
			b.requireSound(t)
		}
	})
}

// requireSound adds up what the flows would send at the rates that they were last told.
func (b *bench) requireSound(t require.TestingT) {
	var used int64
	first, full := true, b.policy.Rate*fullPerMille/1000
	urgent := slices.IndexFunc(b.waiting, func(e *entry) bool { return e.rank.standing == late })
	if urgent < 0 {
		urgent = len(b.waiting)
	}
	var ahead []*entry
	for place := range b.ahead.flows {
		ahead = append(ahead, b.ahead.flows.at(place))
	}
	for _, e := range slices.Concat(b.waiting[:urgent], ahead, b.waiting[urgent:]) {
		if e.Done {
			continue
		}
		rate := e.grant.Rate
		require.GreaterOrEqual(t, rate, int64(0))
		require.True(t, rate <= b.whole() || e.Class == AheadClass && rate <= full, "%d of %d", rate, b.whole())
		if e.Class == AheadClass && !b.policy.CopyAhead {
			require.Zero(t, rate)
		} else if first {
			require.Positive(t, rate, "the link is idle")
			first = false
		}
		appetite := int64(float64(e.Bytes)/lookahead.Seconds()) + e.Floor
		if e.Class == AheadClass && b.isCrowded(b.policy, b.whole()) {
			appetite = int64(float64(e.Bytes) / handOver.Seconds())
		}
		used += min(rate, e.Limit, appetite)
	}
	require.True(t, used <= b.whole() || !differs(used, b.whole()) || len(b.waiting) == 0 && !differs(used, full), "%d of %d", used, b.whole())
}

func TestALateMoveIsNotToldToWaitForTheCopyThatItReplaces(t *testing.T) {
	b := newBench(usual)
	late := demand(3, MoveClass, 20<<30)
	b.after(0, demand(1, AheadClass, 100*mib), demand(2, AheadClass, 300*mib), late)
	require.Equal(t, OnLink(400*mib, b.whole()), b.granted[3].Wait)
	late.Replaces = 2
	b.after(0, late)
	require.Equal(t, OnLink(100*mib, b.whole()), b.granted[3].Wait)
}

func TestADirectionLeavesRoomForTheOthersAcknowledgements(t *testing.T) {
	b := newBench(usual)
	rateAgainst := func(reverse int64) int64 {
		b.policy.Reverse = reverse
		b.after(activeRepeat, demand(0, MoveClass, 900*mib))
		require.Equal(t, b.rate(0), b.InUse())
		return b.rate(0)
	}
	const payload, packet, acknowledgement = 1446.0, 1500, 66
	onWire := float64(rateAgainst(b.whole()))*packet/payload + float64(b.whole())*acknowledgement/(2*payload)
	require.Less(t, onWire, float64(usual.Rate))
	require.Equal(t, b.whole(), rateAgainst(b.whole()/4))
	require.Greater(t, rateAgainst(30*b.whole()), b.whole()*9/10, "a much faster direction acknowledges many packets at once")
}

func TestOnACrowdedLinkACopyHandsItsLaneOverInTimeForTheNextsGreeting(t *testing.T) {
	b := newBench(usual)
	lane := b.whole() / mostLanes
	demands := []Demand{demand(0, AheadClass, carried(lane, 60*time.Millisecond))}
	for flow := range uint64(2 * mostLanes) {
		demands = append(demands, demand(1+flow, AheadClass, 3*mib))
	}
	b.after(0, demands...)
	require.Zero(t, b.rate(mostLanes))
	b.after(0, demand(99, AheadClass, 20000*mib))
	require.Positive(t, b.rate(mostLanes))
}

func TestASlowLinkHasFewLanes(t *testing.T) {
	b := newBench(usual)
	b.policy.Rate = 15 * Mbit
	for flow := range uint64(2 * mostLanes) {
		b.after(0, demand(flow, MoveClass, mib+int64(flow)))
	}
	require.Equal(t, b.whole()/leastLanes, b.rate(0))
}
