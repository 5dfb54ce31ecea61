package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/handoff"
)

// A node that lost a forced log which others had would force another of the same term.
func TestNoNodeGetsAForcedLedgerBeforeItsOwnNodeHasStoredIt(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.node("a/3").crash()
		s.node("a/1").crash().heal()
		s.node("a/2").crash().heal()
		s.run(soon)
		other := s.node("a/2").daemon.agent
		term, slow := other.Look().Term, s.node("a/1").failSyncs(1)
		s.recoverAt("a/1")
		s.run(soon)
		require.Equal(s, term, other.Look().Term)
		slow.heal()
		s.until("the other node follows", soon, s.node("a/2").serving)
	})
}

func TestANonVoterThatIsCutOffWhileTheVotersAreRestoredFollowsThem(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, 3**plays, func(s stage) {
		s.d.remove()
		s.rest()
		s.stormy = true
		backups, learner := s.backups(), s.node("a/4")
		s.lengthensLedger(1 + s.rand.IntN(30))
		s.run(time.Second)
		learner.trouble.ahead = true
		was := learner.incarnation
		learner.unplug()
		for _, n := range s.site("a")[:3] {
			s.after(s.between(0, soon), n.crashOnto(backups[n]).heal)
		}
		clear(s.listings)
		s.run(3 * soon)
		s.rest()
		require.NotEqual(s, was, learner.incarnation)
		s.lengthensLedger(1)
		s.run(time.Second)
		require.Equal(s, s.node("a/1").daemon.agent.State().Snapshot()(), learner.daemon.agent.State().Snapshot()())
	})
}

func TestAPeerThatIsPutBackWithItsMemoryIsToldByAnotherSite(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: 20 * time.Second}, *plays, func(s stage) {
		s.stormy = true
		was, third := s.node("a/2").incarnation, s.node("a/3").crashDaemon()
		s.goesBackWithMemory(10*time.Second, true)
		third.heal()
		s.staysStopped(2 * s.failoverAfter)
		require.NotEqual(s, was, s.node("a/2").incarnation)
	})
}

func TestARecoveryInTheMiddleOfACutoverKeepsTheSourcesCopiesAsAStandby(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.stormy = true
		s.atStep(handoff.Open{}, "b")
		missing := s.node("a/3")
		missing.crash()
		s.node("a/1").crash().heal()
		s.node("a/2").crash().heal()
		s.runsOn("b", soon)
		s.run(soon)
		s.recoverWithout(missing)
		s.until("the site serves", 2*soon, s.node("a/1").serving)
		s.rest()
		for _, n := range s.site("a") {
			require.Empty(s, n.aside(s.d), n)
		}
		require.NotEmpty(s, s.record("a/1").Replicas)
		s.d.remove()
	})
}
