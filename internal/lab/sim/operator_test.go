package sim

import (
	"testing"
	"time"

	plans "github.com/driftdesk/driftdesk/internal/control/recovery"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// writeOff crashes nodes for good, as far as the checks go.
func (s stage) writeOff(names ...cluster.Node) {
	for _, name := range names {
		s.node(name).trouble.declaredLost = true
		s.node(name).crash()
	}
}

func TestNodeDeclaredLostIsLockedOut(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: defaultFailover}, *plays, func(s stage) {
		s.writeOff("a/1")
		s.order(&order{site: "a", command: ledger.LoseNode{Node: "a/1"}})
		s.runsOn("a", soon+failoverWithin)
		s.rest()
		s.until("the lost node gives up", soon, func() bool { return s.node("a/1").daemon.dead })
	})
}

func TestSiteDeclaredLostFreesADesktopInDoubt(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.atStep(handoff.Ready{}, "b")
		s.writeOff("b/1", "b/2", "b/3")
		s.staysStopped(time.Minute)
		for _, site := range []cluster.Site{"a", "c"} {
			s.order(&order{site: site, command: ledger.LoseSite{Site: "b"}})
		}
		s.run(time.Second)
		s.giveUpCutover()
		s.outwaitLeases()
		s.runsOn("a/1", soon)
		require.Equal(s, ledger.Failed, s.d.record.Move("").Outcome)
		s.tour("c")
		s.neverRebooted()
		s.faults = nil // the site stays off
	})
}

// movesOnUnheard takes the desktop through b to c, and ends b before a has heard its verdict.
func (s stage) movesOnUnheard() {
	s.stormy = true
	lose[handoff.Verdict](s, to("a"))
	s.d.move("b")
	s.runsOn("b", soon)
	s.order(&order{site: "b", command: ledger.RequestMove{Name: s.d.name, ID: "onward", To: "c"}})
	s.runsOn("c", soon)
	s.run(time.Second)
	s.writeOff("b/1", "b/2", "b/3")
}

func TestDesktopThatMovedOnFromALostSiteDoesNotResumeAtItsSource(t *testing.T) {
	play(t, func(s stage) {
		s.movesOnUnheard()
		for _, site := range []cluster.Site{"a", "c"} {
			s.order(&order{site: site, command: ledger.LoseSite{Site: "b"}})
		}
		s.keepsWriting(soon)
		s.runsOn("c", 0)
		require.EqualValues(s, "c", s.record("a/1").Site)
		s.faults = nil // the site stays off
	})
}

func TestDesktopThatMovedOnFromALostSiteAndWasErasedDoesNotComeBack(t *testing.T) {
	play(t, func(s stage) {
		s.movesOnUnheard()
		s.command("c", ledger.Delete{Name: s.d.name})
		s.run(soon)
		for _, site := range []cluster.Site{"a", "c"} {
			s.order(&order{site: site, command: ledger.LoseSite{Site: "b"}})
		}
		s.staysStopped(soon)
		require.Empty(s, s.copies("a"))
		s.faults = nil // the site stays off
	})
}

func TestAttemptWhoseReplicasAreAllLostIsSettled(t *testing.T) {
	playOn(t, config{sites: []int{3, 5}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.stormy = true
		s.d.move("b")
		next[handoff.Ready](s)
		s.writeOff("b/1", "b/2", "b/3")
		s.staysStopped(soon)
		s.recoverAt("b/4")
		s.runsOn("a/1", 2*soon)
		s.runsOn("b", 2*soon)
		s.neverRebooted()
	})
}

// recoverAt does what "site recover" does on a node.
func (s stage) recoverAt(name cluster.Node) {
	agent := s.node(name).daemon.agent
	done := false
	agent.Survey(func(plan *plans.Survey, err error) {
		require.NoError(s, err)
		require.NotNil(s, plan)
		agent.Recover(plan)
		done = true
	})
	s.until("the survey ends", soon, func() bool { return done })
}

func TestRecoverEndsTheWaitForANodeThatMissedAPowerCut(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.node("a/3").crash()
		s.keepsWriting(time.Second)
		s.node("a/1").crash().heal()
		s.node("a/2").crash().heal()
		s.staysStopped(3 * s.failoverAfter)
		require.Equal(s, []cluster.Node{"a/3"}, s.node("a/1").daemon.agent.Awaited())

		s.recoverAt("a/1")
		s.run(soon)
		s.permit("a/3")
		s.failsOver("a")
	})
}

func TestRecoverGoesOnWithoutAMajorityOfVoters(t *testing.T) {
	playOn(t, large, *plays, func(s stage) {
		s.stormy = true
		s.writeOff("a/2", "a/3")
		s.run(soon)
		s.staysStopped(3 * s.failoverAfter)

		s.recoverAt("a/4")
		s.runsOn("a/1", soon)
		s.keepsWriting(soon)
		s.rest()
		s.neverRebooted()
	})
}

func TestARecoveryFromADiskThatIsKnownToBeSpoiledRaisesTheAlarm(t *testing.T) {
	for _, spoiled := range []bool{false, true} {
		play(t, func(s stage) {
			s.stormy, s.d.idle = true, true
			s.run(time.Second)
			s.node("a/3").crash()
			s.node("a/1").crash().heal()
			off := s.node("a/2").crash()
			if spoiled {
				s.must(s.node("a/2").fs.RemoveAll(desktopsDir))
			}
			off.heal()
			s.run(soon)
			s.recoverAt("a/1")
			s.run(soon)
			s.permit("a/3")
			s.failsOver("a")
			require.Equal(s, spoiled, !s.record("a/1").Doubted.IsZero())
		})
	}
}
