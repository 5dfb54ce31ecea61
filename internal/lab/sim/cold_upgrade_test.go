package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The other sites ask for its names between its first node's join, which begins a failover, and its last's, which upgrades its ledger.
func TestASiteOfVersion2ThatIsTheLastToStartOnThisReleaseIsNotTakenForRestored(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, keepStandbys: true, version: 2}, *plays, func(s stage) {
		s.tour("b", "a")
		s.rest()
		s.stormy = true
		host := s.d.last.node
		for _, n := range s.nodes {
			n.crash()
			n.speaks = 0
		}
		s.heal()
		s.until("it has a leader", soon, func() bool { return s.node("a/1").daemon != nil && s.leader("a") != nil })
		late := s.cut(string(others(s.site("a"), host, s.leader("a"))[0].name), "", bothWays)
		s.run(700 * time.Millisecond)
		late.heal()
		s.runsOn("a", soon+failoverWithin)
		s.rest()
		require.Zero(s, s.record("a/1").Rewound)
		s.dropsStandbys()
	})
}

// The voters have their quorum without it, and the desktop does not boot until it has upgraded the ledger.
func TestAFourthNodeThatIsLateToStartOnThisReleaseMakesNoRestoreOfIt(t *testing.T) {
	playOn(t, config{sites: []int{4, 3, 3}, failoverAfter: time.Minute, keepStandbys: true, version: 2}, *plays, func(s stage) {
		s.tour("b", "a/1")
		s.rest()
		s.stormy = true
		late := s.node("a/4")
		late.crash()
		for _, n := range s.nodes {
			n.speaks = 0
		}
		s.cycles(others(s.nodes, late)...)
		s.run(30 * time.Second)
		s.heal()
		s.runsOn("a", soon+failoverWithin)
		s.rest()
		require.Zero(s, s.record("a/1").Rewound)
		s.dropsStandbys()
	})
}
