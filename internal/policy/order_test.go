package policy

import (
	"cmp"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// At true size, in bytes.
const commuter, heavyDay, firstVisit = 30 * mib, 1300 * mib, 3400 * mib

func waiting(flow uint64, bytes int64, waited time.Duration) Demand {
	d := demand(flow, MoveClass, bytes)
	d.Waited = waited
	return d
}

func first(t *testing.T, demands ...Demand) uint64 {
	b := newBench(usual)
	b.after(0, demands...)
	served := slices.IndexFunc(demands, func(d Demand) bool { return b.rate(d.Flow.Number) > b.whole()/2 })
	require.GreaterOrEqual(t, served, 0)
	return demands[served].Flow.Number
}

func TestAMoveThatCannotBeOnTimeWaitsOnlyForUsefulCopies(t *testing.T) {
	visit, useful, spare := waiting(0, firstVisit, 12*time.Minute), demand(1, AheadClass, 500*mib), demand(2, AheadClass, 500*mib)
	spare.Spare, spare.Worth = true, 100
	require.EqualValues(t, 1, first(t, visit, useful, spare))
	require.EqualValues(t, 0, first(t, visit, spare))
	require.EqualValues(t, 0, first(t, waiting(0, firstVisit, time.Minute), useful), "it can still be on time")
	require.EqualValues(t, 0, first(t, waiting(0, commuter, time.Hour), useful), "it is small")
	require.EqualValues(t, 0, first(t, waiting(0, firstVisit, 3*time.Hour), useful), "it has waited out the rush")

	b := newBench(usual)
	b.after(0, visit, useful)
	require.Equal(t, OnLink(useful.Bytes, b.whole()), b.granted[0].Wait)
}

func TestALateMoveWaitsOnlyForCopiesThatAreWorthMore(t *testing.T) {
	copyOf := func(flow uint64, bytes, cost int64) Demand {
		d := demand(flow, AheadClass, bytes)
		d.Worth = worthUnit / float64(cost)
		return d
	}
	today, tomorrow := copyOf(1, 1000*mib, 1000*mib), copyOf(1, 1000*mib, 8000*mib)
	require.EqualValues(t, 1, first(t, waiting(0, heavyDay, 30*time.Minute), today))
	require.EqualValues(t, 0, first(t, waiting(0, heavyDay, 30*time.Minute), tomorrow))
	require.EqualValues(t, 0, first(t, waiting(0, 400*mib, 30*time.Minute), today), "it needs less")
	require.EqualValues(t, 0, first(t, waiting(0, heavyDay, 90*time.Minute), today), "it has waited longer")
	require.EqualValues(t, 0, first(t, waiting(0, heavyDay, 30*time.Minute), tomorrow, copyOf(2, 100*mib, 100*mib)), "one remnant does not stand for the queue")
	require.EqualValues(t, 2, first(t, waiting(0, heavyDay, 30*time.Minute), tomorrow, waiting(2, heavyDay, 0)), "it makes no other move late")
}

func TestALayerThatMovesWaitForGoesBeforeCopiesAheadHoweverLongItTakes(t *testing.T) {
	layer := waiting(0, 256*mib, time.Hour)
	layer.Blocks = true
	require.EqualValues(t, 0, first(t, layer, demand(1, AheadClass, 500*mib)))
	require.EqualValues(t, 1, first(t, layer, waiting(1, heavyDay, 0)))
}

func TestAScreenMakesALateMoveWorthFinishing(t *testing.T) {
	move, useful := waiting(0, 400*mib, time.Hour), demand(1, AheadClass, 500*mib)
	require.EqualValues(t, 1, first(t, move, useful))
	move.Screen = Mbit
	require.EqualValues(t, 0, first(t, move, useful))
}

func TestAFirstVisitLeavesRoomForCheaperDesktopsCopies(t *testing.T) {
	visit, copies := waiting(0, firstVisit, time.Minute), demand(1, AheadClass, 25000*mib)
	copies.Worth = 1.0 / 200
	require.EqualValues(t, 1, first(t, visit, copies))
	copies.Worth = 1.0 / 5000
	require.EqualValues(t, 0, first(t, visit, copies), "their desktops cost more")
	copies.Worth, copies.Bytes = 1.0/200, 5000*mib
	require.EqualValues(t, 0, first(t, visit, copies), "there is time for both")
}

func TestALongMoveIsSlowerToPassUsersWhoHaveScreens(t *testing.T) {
	long, short := waiting(0, heavyDay, 12*time.Minute), waiting(1, commuter, 0)
	require.EqualValues(t, 0, first(t, long, short))
	short.Screen = Mbit
	require.EqualValues(t, 1, first(t, long, short))
}

func TestAMovePassesShorterOnesOnlyAsItFallsDue(t *testing.T) {
	require.EqualValues(t, 1, first(t, waiting(0, heavyDay, time.Minute), waiting(1, 2*commuter, 0)))
	require.EqualValues(t, 0, first(t, waiting(0, heavyDay, 12*time.Minute), waiting(1, 2*commuter, 0)))
	require.EqualValues(t, 1, first(t, waiting(0, heavyDay, 14*time.Minute), waiting(1, 2*commuter, 0)), "it is too late for that")
}

func TestARegularWaitsLongNeitherForLighterOnesNorForAFirstVisit(t *testing.T) {
	require.EqualValues(t, 1, first(t, waiting(0, 8*commuter, 10*time.Second), waiting(1, commuter, 5*time.Second)))
	require.EqualValues(t, 0, first(t, waiting(0, 8*commuter, time.Minute), waiting(1, commuter, 5*time.Second)))
	require.EqualValues(t, 1, first(t, waiting(0, heavyDay, 12*time.Minute), waiting(1, 8*commuter, 20*time.Second)))

	b := newBench(usual)
	b.after(0, waiting(0, 16*commuter, 4*time.Minute), waiting(1, mib, 5*time.Second))
	require.Zero(t, b.granted[1].Place, "a far shorter move still passes")
}

func TestALongQueueOfRegularsGoesShortestFirst(t *testing.T) {
	demands := []Demand{waiting(0, 8*commuter, time.Minute), waiting(1, commuter, 5*time.Second)}
	for flow := range uint64(carried(usual.Goodput(), usual.OnTime) * 3 / 4 / (9 * commuter)) {
		demands = append(demands, waiting(2+flow, 9*commuter, 0))
	}
	require.EqualValues(t, 1, first(t, demands...))
}

func TestANewMoveInterruptsOnlyOneThatIsMuchLonger(t *testing.T) {
	require.EqualValues(t, 0, first(t, waiting(0, commuter+4*mib, 3*time.Second), waiting(1, commuter, 0)))
	require.EqualValues(t, 1, first(t, waiting(0, 2*commuter, 3*time.Second), waiting(1, commuter, 0)))
	require.EqualValues(t, 1, first(t, waiting(0, commuter+4*mib, 8*time.Second), waiting(1, commuter, 5*time.Second)), "neither is new")
}

func TestLateMovesNeitherStarveNorMakeOthersLate(t *testing.T) {
	demands := []Demand{waiting(0, commuter, 0)}
	for flow := range uint64(20) {
		demands = append(demands, waiting(1+flow, firstVisit, 3*time.Hour+time.Duration(flow)*time.Second))
	}
	require.EqualValues(t, 0, first(t, demands...))
	b := newBench(usual)
	b.after(0, demands...)
	b.after(0, waiting(7, firstVisit, 5*time.Hour), waiting(8, firstVisit, 6*time.Hour))
	require.Equal(t, b.whole()/starvedPart, b.rate(8))
	require.Equal(t, b.whole()-b.rate(8), b.rate(0))
}

func TestAFirstVisitDoesNotStarveBehindEndlessSmallMovesAndCopies(t *testing.T) {
	b, visit := newBench(usual), waiting(0, firstVisit, usual.OnTime)
	for ; b.rate(0) == 0; visit.Waited += time.Minute {
		require.LessOrEqual(t, visit.Waited, usual.Scale.Clock(starvedAfter+Minute), "it starves")
		b.after(waitingRepeat, visit, waiting(1, commuter, 0), demand(2, AheadClass, 500*mib))
		require.Greater(t, b.rate(1), b.whole()/2, "the small move goes first")
	}
}

func TestLateFirstVisitsDoNotHoldUpALateCommuter(t *testing.T) {
	require.EqualValues(t, 1, first(t, waiting(0, firstVisit, 3*time.Hour), waiting(1, commuter, 20*time.Minute)))
	require.EqualValues(t, 1, first(t, waiting(0, firstVisit, 5*time.Hour), waiting(1, commuter, 8*time.Minute)))
	for _, scale := range []int64{1, 32} { // the lab's, and true size
		visit := waiting(0, 115*mib*scale, 500*time.Second*time.Duration(scale))
		b := newBench(usual)
		b.after(0, visit, waiting(1, 3*mib*scale, 14*time.Second*time.Duration(scale)))
		require.GreaterOrEqual(t, b.rate(1), b.whole()/leastLanes, "a starved move, and the other lanes, may take a part")
	}
}

func TestAsManyMovesAreAdmittedAsCanAllBeOnTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const rate = 10 * mib
		var moves []*entry
		for flow := range rapid.IntRange(0, 8).Draw(t, "moves") {
			e := &entry{Demand: demand(uint64(flow), MoveClass, rapid.Int64Range(1, 5000).Draw(t, "MiB")*mib)}
			e.waited = time.Duration(rapid.IntRange(0, 1000).Draw(t, "waited")) * time.Second
			e.slack = usual.OnTime - e.waited - cutoverTime
			moves = append(moves, e)
		}
		rankMoves(moves, usual, rate)
		require.True(t, slices.IsSortedFunc(moves, func(a, b *entry) int { return cmp.Compare(b.waited, a.waited) }))
		fits := func(set uint) bool {
			var bytes int64
			for i, e := range moves {
				if set>>i&1 == 1 {
					if bytes += e.Bytes; OnLink(bytes, rate) > e.slack {
						return false
					}
				}
			}
			return true
		}
		var admitted uint
		for i, e := range moves {
			if e.rank.standing == timely {
				admitted |= 1 << i
			}
		}
		require.True(t, fits(admitted))
		for set := range uint(1) << len(moves) {
			require.False(t, fits(set) && bits.OnesCount(set) > bits.OnesCount(admitted), "%b beats %b", set, admitted)
		}
	})
}

func TestALinkThatCannotCatchUpStillServesTomorrowAndItsSmallerLateMoves(t *testing.T) {
	copies := demand(0, AheadClass, 1<<40)
	copies.Worth = 1.0 / 5000
	demands := []Demand{copies}
	for flow := range uint64(50) {
		demands = append(demands, waiting(1+flow, firstVisit, 5*time.Hour))
	}
	require.EqualValues(t, 1, first(t, demands[:2]...))
	require.EqualValues(t, 0, first(t, demands...))
	require.EqualValues(t, 51, first(t, append(demands, waiting(51, 500*mib, 3*time.Hour))...))
	b := newBench(usual)
	b.after(0, append(demands, waiting(51, firstVisit, 73*time.Hour))...)
	require.Equal(t, b.whole()/starvedPart, b.rate(51), "every move arrives in the end")
	demands[0].Bytes = 25000 * mib
	require.NotZero(t, first(t, demands[:41]...), "a link whose copies are not far behind can make up a bad morning")
}

func TestHoursOfLateMovesSwampALinkUntilHalfHaveGone(t *testing.T) {
	b, copies := newBench(usual), demand(0, AheadClass, 25000*mib)
	copies.Worth = 1.0 / 5000
	for _, c := range []struct {
		moves   uint64 // of five minutes each
		swamped bool
	}{{40, false}, {60, true}, {30, true}, {20, false}, {40, false}} {
		demands := []Demand{copies}
		for flow := range uint64(60) {
			d := waiting(1+flow, firstVisit, 5*time.Hour)
			d.Done = flow >= c.moves
			demands = append(demands, d)
		}
		b.after(time.Second, demands...)
		require.Equal(t, c.swamped, b.rate(0) > b.whole()/2, "the copies go first, beside %d moves", c.moves)
	}
}

func TestALinkStaysSwampedUntilItsCopiesHaveNearlyCaughtUp(t *testing.T) {
	cheap, dear := demand(0, AheadClass, 10000*mib), demand(1, AheadClass, 1<<40)
	cheap.Worth, dear.Worth = 1.0/1000, 1.0/20000
	for _, visit := range []Demand{waiting(2, firstVisit, 0), waiting(2, firstVisit, 3*time.Hour)} {
		b := newBench(usual)
		b.after(0, cheap, dear, visit)
		require.Positive(t, b.rate(2), "copies alone, such as a new site's first, swamp no link")
		for _, gaveUp := range []bool{false, true} {
			for flow := range uint64(50) {
				d := waiting(3+flow, firstVisit, 5*time.Hour)
				d.Done = gaveUp
				b.after(0, d)
			}
		}
		require.Zero(t, b.rate(2))
		sent := dear
		sent.Done = true
		b.after(0, sent)
		require.Positive(t, b.rate(2))
	}
}

func TestASmallLateMoveDoesNotWaitOutARush(t *testing.T) {
	const small = 200 * mib
	timely := waiting(1, heavyDay, 5*time.Minute)
	require.EqualValues(t, 1, first(t, waiting(0, small, 20*time.Minute), timely))
	require.EqualValues(t, 0, first(t, waiting(0, small, 35*time.Minute), timely))
	require.EqualValues(t, 1, first(t, waiting(0, heavyDay, 35*time.Minute), timely), "it would make another as late")
}

func TestAMoveThatHasSentEverythingKeepsItsPlaceUntilItIsDue(t *testing.T) {
	b := newBench(usual)
	b.after(0, waiting(0, 1000, usual.OnTime-cutoverTime/2), waiting(1, heavyDay, 0))
	require.Positive(t, b.rate(0))
}

func TestACopyLearnsWhichOfItsLinksIsFull(t *testing.T) {
	crowd := func(limit int64, down bool) Grant {
		b, demands := newBench(usual), make([]Demand, 2*mostLanes)
		for i := range demands {
			demands[i] = demand(uint64(i), AheadClass, heavyDay)
			demands[i].Limit, demands[i].Down = limit, down
		}
		b.after(0, demands...)
		return b.granted[2*mostLanes-1]
	}
	for _, c := range []struct {
		up, down int64 // what the crowd could use of each
		far      bool
	}{{0, unlimited, true}, {unlimited, 0, false}, {unlimited, unlimited, false}} {
		var claim Claim
		claim.Want(1, Need{Class: AheadClass}, 1)
		claim.Tell(1, Unhindered, false)
		claim.Granted(1, "a/1", crowd(c.up, false))
		claim.Granted(1, "b/1", crowd(c.down, true))
		require.Equal(t, c.far, claim.Status(1).Far)
		require.InEpsilon(t, OnLink(2*mostLanes*heavyDay, usual.Goodput()), claim.Status(1).Wait, 0.02)
	}
}
