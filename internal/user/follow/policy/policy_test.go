package policy

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// line has a site every 10 km, which is 30 ms.
var line = []point{{0, 0}, {10, 0}, {20, 0}, {30, 0}}

// eachSeed runs a test on a poor radio, and on a good one, from several seeds.
func eachSeed(t *testing.T, test func(t *testing.T, seed uint64, r radio)) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(t, seed, []radio{wifi, cellular}[seed%2]) })
	}
}

func TestTheDesktopFollowsACommuterWhoHintsFirst(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, r radio) {
		w := newWorld(seed, r, line...)
		w.rest(600)
		w.travel(line[2], commute)
		w.rest(300)
		require.Equal(t, []cluster.Site{"s1", "s2"}, destinations(w.moves))
		require.EqualValues(t, "s2", w.gateway.name)
		for _, m := range w.moves {
			early := func(h order) bool { return h.to == m.to && h.at < m.at-60 }
			require.True(t, slices.ContainsFunc(w.hints, early), "hints %v, moves %v", w.hints, w.moves)
		}
	})
}

func TestADesktopThatStartsFarAwayIsSentForAtOnce(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, r radio) {
		r.gaps, r.queues = 0, 0
		w := newWorld(seed, r, line...)
		w.user = line[3]
		w.rest(2 * int(moveDwell))
		require.Equal(t, []cluster.Site{"s3"}, destinations(w.moves))
		require.EqualValues(t, "s3", w.gateway.name)
	})
}

func TestADayBetweenTwoSimilarSites(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, r radio) {
		w := newWorld(seed, r, line...)
		w.user = point{5.2, 0}
		w.rest(8 * hour)
		require.LessOrEqual(t, len(w.moves), map[radio]int{wifi: 1, cellular: 4}[r])
		require.LessOrEqual(t, w.switches, map[radio]int{wifi: 2, cellular: 20}[r])
	})
}

func TestAUserWhoPacesBetweenTwoSitesIsFollowedLessAndLess(t *testing.T) {
	w := newWorld(1, wire, line...)
	w.moveTakes = 5
	for i := range 120 {
		w.user = line[(i+1)%2]
		w.rest(60)
	}
	require.Less(t, len(w.moves), 20)
	w.user = line[1]
	require.Less(t, w.until("s1"), Ticks(400), "a user who has settled was not followed")
}

func TestAFullSiteIsPassedOverAndTriedAgain(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, r radio) {
		r.gaps, r.queues = 0, 0
		w := newWorld(seed, r, line...)
		w.user, w.full["s3"] = line[3], true
		w.rest(hour)
		require.EqualValues(t, "s2", w.desktop.name)
		require.EqualValues(t, "s3", w.gateway.name)
		require.Equal(t, []cluster.Site{"s3", "s2", "s3", "s3"}, destinations(w.moves[:4]))
		require.Less(t, len(w.moves), 14)
		require.Greater(t, w.moves[len(w.moves)-1].at-w.moves[len(w.moves)-2].at, longestBackoff)

		w.full["s3"] = false
		require.Less(t, w.until("s3"), 2*longestBackoff)
	})
}

func TestTheFourthNearestSiteIsReached(t *testing.T) {
	w := newWorld(1, wire, point{-20, 0}, line[1], line[2], line[3], point{40, 0})
	w.user, w.full = point{40, 0}, map[cluster.Site]bool{"s2": true, "s3": true, "s4": true}
	require.Less(t, w.until("s1"), Ticks(150))
}

func TestAPinnedDesktopIsAskedForRarelyAndFollowsOnceUnpinned(t *testing.T) {
	w := newWorld(1, wire, line...)
	w.user, w.pinned = line[1], true
	w.rest(hour)
	require.Less(t, len(w.moves), 30)
	require.EqualValues(t, "s1", w.gateway.name)
	w.pinned = false
	require.Less(t, w.until("s1"), 2*longestHoldback+w.moveTakes)
}

func TestTheClustersOwnWaitIsKept(t *testing.T) {
	w := newWorld(1, wire, line...)
	w.user = line[1]
	for len(w.moves) == 0 {
		w.step()
	}
	w.pending = order{}
	require.GreaterOrEqual(t, w.MoveDeclined(500), Ticks(500))
	w.rest(499)
	require.Len(t, w.moves, 1)
	require.Less(t, w.until("s1"), Ticks(100))
}

func TestADesktopThatSomeoneElseMovesIsNotFoughtOver(t *testing.T) {
	w := newWorld(1, wire, line...)
	w.moveTakes = 0
	for w.now < 2*hour {
		w.DesktopAt("s2")
		w.until("s0")
		w.rest(5)
	}
	require.Less(t, len(w.moves), 20)
}

func TestAMoveIsCalledOffWhenTheUserTurnsBack(t *testing.T) {
	w := newWorld(1, wire, line...)
	w.rest(60)
	w.user, w.moveTakes = line[1], hour
	w.rest(60)
	w.user = line[0]
	w.rest(150)
	require.Equal(t, []cluster.Site{"s1", "s0"}, destinations(w.moves))
}

func TestASiteThatGoesDownIsLeftAndThenFoundAgain(t *testing.T) {
	w := newWorld(1, wire, line...)
	w.rest(600)
	w.down["s0"] = true
	w.rest(15)
	require.EqualValues(t, "s1", w.gateway.name)
	require.Empty(t, w.moves)
	require.Less(t, w.until("s1"), 2*doubtDwell)
	w.rest(hour)
	w.down["s0"] = false
	require.Less(t, w.until("s0"), Ticks(300))
}

func TestAUserWhoStaysOnlyChangesGateway(t *testing.T) {
	w := newWorld(1, wifi, line...)
	w.Stay()
	w.travel(line[2], commute)
	require.EqualValues(t, "s2", w.gateway.name)
	require.Empty(t, append(w.moves, w.hints...))
}

func TestATunnelChangesNothing(t *testing.T) {
	w := commuter(1, wire)
	probed := w.probed
	w.gapEnds = w.now + 600
	w.rest(900)
	require.Empty(t, append(w.moves, w.hints...))
	require.Zero(t, w.switches)
	require.Less(t, w.probed-probed, 5*900)
}

func TestNoHintWithoutAnApproach(t *testing.T) {
	w := newWorld(1, wire, line...)
	w.user = point{0, 10}
	w.rest(600)
	w.travel(point{-10, 10}, 600)
	require.Empty(t, w.hints, "the user went away from them all")
}

func TestProbingIsCheapAmong200Sites(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, r radio) {
		w := commuter(seed, r)
		w.user = w.places["s150"]
		w.rest(hour)
		require.LessOrEqual(t, w.trip(w.desktop.name), w.trip("s150")+2*leastMargin)
		require.Less(t, float64(w.probed)/float64(w.now), map[radio]float64{wifi: 2.5, cellular: 5}[r])
	})
}

// Whatever happens on the way, the desktop ends up near its user, and stays.
func TestAnyJourneyEndsWell(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		w := newWorld(seed, rapid.SampledFrom([]radio{wire, wifi, cellular}).Draw(t, "radio"), city(seed, rapid.IntRange(1, 12).Draw(t, "sites"))...)
		w.moveTakes = Ticks(rapid.IntRange(0, 300).Draw(t, "move"))
		anySite := rapid.SampledFrom(w.names)
		t.Repeat(map[string]func(*rapid.T){
			"travel": func(t *rapid.T) { w.travel(w.places[anySite.Draw(t, "to")], rapid.IntRange(1, 200).Draw(t, "ticks")) },
			"fill":   func(t *rapid.T) { w.full[anySite.Draw(t, "site")] = true },
			"fail":   func(t *rapid.T) { w.down[anySite.Draw(t, "site")] = true },
			"pin":    func(*rapid.T) { w.pinned = !w.pinned },
			"drain": func(t *rapid.T) {
				if w.pending.to == "" {
					w.DesktopAt(anySite.Draw(t, "site"))
				}
			},
		})
		clear(w.full)
		clear(w.down)
		clear(w.queues)
		w.pinned, w.radio = false, wire
		w.rest(hour)
		require.LessOrEqual(t, w.trip(w.desktop.name), w.trip(w.nearestSite())+margin(w.trip(w.desktop.name)))
		require.LessOrEqual(t, w.trip(w.gateway.name), w.trip(w.nearestSite())+margin(w.trip(w.gateway.name)))
		for i := 1; i < len(w.moves); i++ {
			require.GreaterOrEqual(t, w.moves[i].at-w.moves[i-1].at, moveDwell)
		}
		moves, switches := len(w.moves), w.switches
		w.rest(900)
		require.Equal(t, []int{moves, switches}, []int{len(w.moves), w.switches}, "it has not settled")
	})
}
