package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// The world itself fails these scripts if the desktop stops for over 500 ms.

// ails makes a node's disk slow until its site knows, so that READY does not wait for its seal.
func (s stage) ails(name cluster.Node) *fault {
	s.slowSyncs = 0
	slow := s.node(name).slowDisk(300 * time.Millisecond)
	s.until("the site notices", noticedWithin, func() bool {
		return s.site(name.Site())[0].daemon.agent.State().Nodes[name].Ailment.Cause == ledger.SlowDisk
	})
	return slow
}

func TestAPeerThatSealsLateLogsOpenWhenTheOtherHasCrashed(t *testing.T) {
	for _, c := range []struct{ host, late, crashed cluster.Node }{{"b/1", "b/2", "b/3"}, {"a/2", "a/1", "a/3"}} {
		t.Run(string(c.host), func(t *testing.T) {
			play(t, func(s stage) {
				s.ails(c.late).heal()
				seals := lose[handoff.Seal](s, to(string(c.late)))
				lose[handoff.Open](s, to(string(c.crashed)))
				s.when(handoff.Open{}, func(packet) {
					s.node(c.crashed).crash()
					s.after(handoff.OpenDeadline+20*time.Millisecond, seals.stop)
				})
				s.d.move(string(c.host))
				s.runsOn(string(c.host), soon)
				s.neverRebooted()
			})
		})
	}
}

func TestAPeerLogsALateOpenWhenTheOtherHasCrashed(t *testing.T) {
	for _, c := range []struct{ host, crashed cluster.Node }{{"b/1", "b/2"}, {"a/2", "a/3"}} {
		t.Run(string(c.host), func(t *testing.T) {
			play(t, func(s stage) {
				s.slowSyncs = 0
				s.when(handoff.Release{}, func(packet) { s.node(c.crashed).crash() })
				opens := lose[handoff.Open](s)
				s.d.move(string(c.host))
				s.first(opens)
				s.after(2*handoff.OpenDeadline, opens.stop)
				s.runsOn(string(c.host), soon)
				s.neverRebooted()
			})
		})
	}
}

func TestAPeerThatCannotSealSaysNoWhenTheOtherHas(t *testing.T) {
	play(t, func(s stage) {
		s.ails("b/2")
		lose[handoff.Seal](s, to("b/2"))
		lose[handoff.Open](s, to("b/3"))
		lose[handoff.Poll](s)
		s.d.move("b/1")
		next[handoff.Open](s, to("b/2"))
		s.runsOn("a/1", handoff.MaxFreeze)
	})
}

func TestAMoveWaitsForAnAilingReplicaThatIsOnlyKeepingItsLastProcess(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: shortFailover}, 2**plays, func(s stage) {
		s.ails("a/1").heal()
		s.d.move("b/1")
		s.runsOn("b/1", soon)
		s.d.move("a/2")
		require.Len(s, next[handoff.Prepared](s, from("a/2")).Replicas, ledger.Replication)
	})
}

func TestAKeeperSaysThatItHasLongBeenUnreadyOnlyWhileItIs(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: time.Minute}, *plays, func(s stage) {
		unready := func() error { return s.node("b/1").daemon.agent.Unready(s.d.name, true) }
		cut := lose[replica.Probe](s, to("b"))
		s.d.move("b/1")
		next[handoff.Decline](s)
		s.run(5 * time.Second)
		require.NoError(s, unready())
		s.until("it says so", 10*time.Second, func() bool { return unready() != nil })
		require.ErrorIs(s, unready(), ledger.ErrShortfall)
		cut.stop()
		s.until("it is ready", soon, func() bool { return unready() == nil })
		s.runsOn("b/1", 2*soon)
	})
}

func TestOneFaultBesideAnAilingReplicaStretchesNoFreeze(t *testing.T) {
	var resumed bool
	require.NoError(t, staged(config{sites: []int{3, 3}, failoverAfter: time.Minute}, func(s stage) {
		s.ails("b/2").heal() // so that it comes into step
		s.stormy = true
		s.atStep(handoff.Prepared{}, "b/1")
		s.node("b/2").slowDisk(soon)
		next[handoff.Release](s)
		s.node("b/3").crash()
		memory := s.d.memory
		s.run(s.d.stoppedAt + handoff.MaxFreeze - s.now)
		resumed = s.d.running() != nil || s.d.memory != memory
	})(0, nil))
	openbug.Shows(t, "second-fault-in-cutover", func(t openbug.T) { require.True(t, resumed) })
}
