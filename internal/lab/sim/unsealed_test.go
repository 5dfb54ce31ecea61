package sim

import (
	"fmt"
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

// ails makes a node's disk slow until its site knows.
func (s stage) ails(name cluster.Node) *fault {
	s.slowSyncs = 0
	slow := s.node(name).slowDisk(300 * time.Millisecond)
	s.until("the site notices", noticedWithin, func() bool {
		return s.site(name.Site())[0].daemon.agent.State().Nodes[name].Ailment.Cause == ledger.SlowDisk
	})
	return slow
}

// READY does without a peer only in a move off a host that is ailing or drained.
func TestAPeerThatSealsLateLogsOpenWhenTheOtherHasCrashed(t *testing.T) {
	play(t, func(s stage) {
		s.ails("a/1").heal()
		seals := lose[handoff.Seal](s, to("a/1"))
		lose[handoff.Open](s, to("a/3"))
		s.when(handoff.Open{}, func(packet) {
			s.node("a/3").crash()
			s.after(handoff.OpenDeadline+20*time.Millisecond, seals.stop)
		})
		s.d.move("a/2")
		s.runsOn("a/2", soon)
		s.neverRebooted()
	})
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
		s.ails("a/1")
		lose[handoff.Seal](s, to("a/1"))
		lose[handoff.Open](s, to("a/3"))
		lose[handoff.Poll](s)
		s.d.move("a/2")
		next[handoff.Open](s, to("a/1"))
		s.runsOn("a/1", handoff.MaxFreeze)
	})
}

func TestAMoveWaitsForAnAilingReplicaThatIsOnlyKeepingItsLastProcess(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: shortFailover}, 2**plays, func(s stage) {
		s.ails("a/1").heal()
		s.d.move("b/1")
		s.runsOn("b/1", soon)
		s.d.move("a/2")
		require.True(s, next[handoff.Prepared](s, from("a/2")).Paired)
		require.Len(s, s.node("a/2").daemon.agent.Replica(s.d.name).Writer().InStep(), ledger.Replication-1)
		s.runsOn("a/2", soon)
		s.until("it is listed", handoff.MaxFreeze, func() bool {
			return len(s.record("a/2").Replicas) == ledger.Replication && s.record("a/2").Attempt == nil
		})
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

// freezeEnds reports whether the pause under way ends in time, wherever the desktop then runs.
func (s stage) freezeEnds() bool {
	memory := s.d.memory
	s.run(s.d.stoppedAt + handoff.MaxFreeze - s.now)
	return s.d.running() != nil || s.d.memory != memory
}

func TestOneFaultBesideAnAilingReplicaStretchesNoFreeze(t *testing.T) {
	for name, strike := range peerFaults {
		for _, relapse := range []any{handoff.Prepared{}, handoff.Ready{}} {
			t.Run(fmt.Sprintf("%s, slow again at %T", name, relapse), func(t *testing.T) {
				playOn(t, config{sites: []int{3, 3}, failoverAfter: time.Minute}, *plays, func(s stage) {
					s.ails("b/2").heal() // so that it comes into step
					s.stormy = true
					s.atStep(relapse, "b/1")
					s.node("b/2").slowDisk(soon)
					next[handoff.Release](s)
					strike(s.node("b/3"))
					require.True(s, s.freezeEnds())
				})
			})
		}
	}
}

func TestAPeerThatBeginsToAilDuringAnAttemptMustStillSeal(t *testing.T) {
	play(t, func(s stage) {
		seals, readies := lose[handoff.Seal](s, to("b/2")), see[handoff.Ready](s)
		s.atStep(handoff.Prepared{}, "b/1")
		d := s.node("b/2").daemon
		for range handoff.ReadyDeadline / deltaRepeat { // its monitor keeps taking that back
			d.post(func() { d.agent.Propose(ledger.SetAilment{Ailment: ledger.Ailment{Cause: ledger.Lossy}}, nil) })
			s.run(deltaRepeat)
		}
		require.NotEmpty(s, seals.packets)
		require.Empty(s, readies.packets)
	})
}

func TestAMoveInsideASiteWaitsUntilItsThirdReplicaIsWell(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: time.Minute}, *plays, func(s stage) {
		slow, attempts := s.ails("a/3"), see[handoff.Prepare](s)
		s.d.move("a/2")
		s.keepsWriting(soon)
		require.Empty(s, attempts.packets)
		require.ErrorContains(s, s.node("a/2").daemon.agent.State().ShortfallAhead(s.record("a/2"), "a/2", false), "a/3 has a slow disk")
		slow.heal()
		s.runsOn("a/2", 4*soon)
	})
}

func TestASiteTakesAMoveWhileOneOfItsNodesGetsNoDatagrams(t *testing.T) {
	for _, deaf := range []cluster.Node{"b/2", "b/3"} {
		playOn(t, config{sites: []int{3, 3}, failoverAfter: shortFailover, keepStandbys: true}, *plays, func(s stage) {
			s.stormy = true
			ailment := func() ledger.Cause { return s.node("b/1").daemon.agent.State().Nodes[deaf].Ailment.Cause }
			open := s.net.listen(func(p packet) bool { return p.to == s.node(deaf) && laneOf(p.msg) < control })
			s.run(2 * s.failoverAfter)
			s.d.move("b/1")
			s.runsOn("b", 4*soon)
			require.Equal(s, ledger.Lossy, ailment())
			open()
			s.until("it is well", time.Minute, func() bool { return ailment() == "" })
			s.d.remove()
		})
	}
}

func TestOneFaultBesideAnAilingReplicaStretchesNoFreezeOfADrain(t *testing.T) {
	var ends bool
	require.NoError(t, staged(config{sites: []int{3, 3}, failoverAfter: time.Minute}, func(s stage) {
		s.ails("a/1").heal()
		s.stormy = true
		s.atStep(handoff.Ready{}, "a/2")
		s.node("a/1").slowDisk(soon)
		next[handoff.Release](s)
		s.node("a/3").crash()
		ends = s.freezeEnds()
	})(0, nil))
	openbug.Shows(t, "second-fault-in-cutover", func(t openbug.T) { require.True(t, ends) })
}

func TestADesktopRunsOnWhenTheOnlyPeerFailsJustAfterItsOpen(t *testing.T) {
	var runs bool
	require.NoError(t, staged(config{sites: []int{3, 3}, failoverAfter: shortFailover}, func(s stage) {
		s.pairAt(handoff.Opened{})
		s.stormy = true
		s.node("b/2").crash()
		s.run(2 * soon)
		runs = s.d.running() != nil
	})(0, nil))
	openbug.Shows(t, "pair-peer-fails", func(t openbug.T) { require.True(t, runs) })
}
