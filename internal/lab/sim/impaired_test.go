package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var withDetours = config{sites: []int{3, 3}, failoverAfter: shortFailover, detours: true}

func TestMovesArriveUnderAPartialCutOrARepair(t *testing.T) {
	playOn(t, withDetours, 8**plays, func(s stage) { s.impairedRound() })
}

func TestAHostThatIsCutFromItsLeaderAloneNeverStops(t *testing.T) {
	for _, way := range []direction{outward, inward, bothWays} {
		t.Run(way.String(), func(t *testing.T) {
			playOn(t, withDetours, *plays, func(s stage) {
				leader := s.leader("a")
				host := leader.anyNeighbour()
				s.d.move(host.String())
				s.runsOn(host.String(), soon)
				s.rest()
				s.run(s.between(0, time.Second))
				host.loseNeighbour(leader, way)
				for range 100 {
					s.run(shortFailover / 50)
					require.Equal(s, ledger.Up, leader.daemon.agent.State().Nodes[host.name].Health)
				}
				require.Zero(s, s.d.lapses)
				s.neverRebooted()
			})
		})
	}
}

func TestAMoveGoesOntoAPairWhileTheThirdNodeIsRepaired(t *testing.T) {
	play(t, func(s stage) {
		s.d.move("b")
		s.runsOn("b", soon)
		s.node("a/3").repair()
		s.until("the node is back", soon, s.node("a/3").serving)
		s.d.move("a")
		prepared := next[handoff.Prepared](s)
		require.True(s, prepared.Paired)
		require.ElementsMatch(s, []cluster.Node{"a/1", "a/2"}, ledger.NodesOf(prepared.Replicas))
		s.runsOn("a", soon)
		s.neverRebooted()
	})
}

func TestAHostKnowsWhichRepairAMoveInsideItsSiteWouldWaitFor(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: time.Minute}, *plays, func(s stage) {
		awaits := func(to cluster.Node, stopped bool) error {
			return s.node("a/1").daemon.agent.AwaitsRepair(s.d.name, to, stopped, false)
		}
		require.NoError(s, awaits("a/2", false))
		require.EqualError(s, awaits("a/4", false), "the disk must first be copied to a/4 from a/1")
		repair := s.node("a/3").repair()
		s.run(soon)
		require.ErrorContains(s, awaits("a/2", false), "a/3 is catching up")
		require.NoError(s, awaits("a/2", true))
		require.EqualError(s, awaits("a/3", true), "a/3 is catching up")
		repair.heal()
		s.until("it has caught up", soon, func() bool { return awaits("a/2", false) == nil })
	})
}
