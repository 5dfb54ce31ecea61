package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

var (
	patient = config{sites: []int{3, 3}, failoverAfter: defaultFailover}
	large   = config{sites: []int{5, 3}, failoverAfter: shortFailover}
)

func TestFailoverComesAfterFailoverAfterAndWithinFourSeconds(t *testing.T) {
	playOn(t, patient, *plays, func(s stage) {
		s.node("a/1").crash()
		s.staysStopped(s.failoverAfter)
		s.runsOn("a", failoverWithin)
	})
}

func TestHostThatReturnsWithoutItsDesktopIsRevokedAtOnce(t *testing.T) {
	playOn(t, patient, *plays, func(s stage) {
		s.node("a/1").crash().heal()
		s.runsOn("a", failoverWithin)
	})
}

// The host is revoked while it renews its lease, and never hears of it. Its clock may be the site's slowest.
func TestSuccessorWaitsOutTheLease(t *testing.T) {
	playOn(t, config{sites: []int{3}, failoverAfter: shortFailover}, 8**plays, func(s stage) {
		host := s.site("a")[(slices.Index(s.site("a"), s.leader("a"))+1)%3]
		s.tour(host.String())
		host.loseLane(datagram)
		lose[site.Heartbeat](s, from(host.name))
		s.until("the revocation", 2*s.failoverAfter, func() bool { return s.d.record.Recovering() })
		host.pauseDaemon()
		require.NotNil(s, s.d.running())
		s.failsOver("a")
	})
}

func TestElectionTakesUnderASecond(t *testing.T) {
	for _, way := range []direction{inward, outward, bothWays} {
		t.Run("leader cut "+way.String(), func(t *testing.T) {
			play(t, func(s stage) {
				old := s.leader("b")
				witness := s.site("b")[(slices.Index(s.site("b"), old)+1)%3].daemon.agent
				s.run(s.between(0, time.Second))
				s.cut(old.String(), "", way)
				s.until("a new leader", time.Second, func() bool { return witness.Leader() != "" && witness.Leader() != old.name })
			})
		})
	}
}

func TestWritesWaitForAPeer(t *testing.T) {
	play(t, func(s stage) {
		s.node("a/1").loseLane(bulk)
		s.run(2 * maxSync)
		writes := s.d.writes
		s.run(soon)
		require.Equal(s, writes, s.d.writes)
	})
}

func TestPeerThatIsNotYetRelistedAcknowledgesNothing(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		lose[replica.Message](s, to("a/3"))
		apart := lose[replica.Message](s, to("a/2"))
		s.node("a/2").crash().heal()
		host := s.node("a/1")
		s.until("the host hears of the restart", soon, func() bool { return host.daemon.agent.State().Live(s.node("a/2").daemon.self) })
		host.loseLane(control)
		apart.stop()
		writes := s.d.writes
		next[replica.Appended](s, from("a/2"))
		s.run(time.Second)
		require.Equal(s, writes, s.d.writes)
	})
}

func TestDaemonCastsNoVoteInAnAttemptThatWasOpenWhenItDied(t *testing.T) {
	play(t, func(s stage) {
		seal, open, opened := see[handoff.Seal](s), lose[handoff.Open](s), see[handoff.Opened](s)
		lose[handoff.Poll](s)
		s.d.move("b/1")
		s.first(open)
		s.runsOn("a/1", handoff.MaxFreeze)
		s.node("b/2").crashDaemon().heal()
		s.until("the daemon is back", soon, s.node("b/2").serving)
		for range 5 {
			s.replay(seal, open)
			s.run(maxSync)
		}
		require.Empty(s, opened.packets)
	})
}

// b/2 logs OPEN, and its copy is then unlisted and wiped in the same incarnation. b/4 counts votes, and has not heard of that.
func TestNoFromAWipedCopyMakesNoQuorumAtANodeThatLags(t *testing.T) {
	playOn(t, config{sites: []int{3, 4}, failoverAfter: defaultFailover}, *plays, func(s stage) {
		s.stormy = true
		lose[handoff.Open](s, to("b/3"))
		lose[handoff.Vote](s, func(p packet) bool { return p.msg.(handoff.Vote).Open })
		s.d.move("b/1")
		id := next[handoff.Ready](s).ID
		lose[consensus.Raft](s, from("b/1"))
		lag := lose[consensus.Raft](s, to("b/4"))
		s.runsOn("b/1", soon)
		s.node("b/2").damageStore(s.d).heal()
		next[handoff.Vote](s, from("b/2"))

		s.net.deliver(packet{s.node("a/1").daemon.self, s.node("b/4"), handoff.Inquiry{ID: id}})
		s.run(time.Second)
		lag.stop()
		s.run(soon)
		require.NotNil(s, s.record("b/3").Attempt)
	})
}

func TestWipedVoterWaitsForEveryOther(t *testing.T) {
	play(t, func(s stage) {
		s.node("b/3").crash()
		s.run(time.Second)
		s.node("b/2").crashOnto(memfs.New()).heal()
		s.run(soon)
		require.Equal(s, []cluster.Node{"b/3"}, s.node("b/2").daemon.agent.Awaited())
		require.False(s, s.node("b/1").serving())
	})
}

func TestReplicaThatAFailoverHasReadAcknowledgesNoMore(t *testing.T) {
	play(t, func(s stage) {
		held := lose[replica.Append](s, from("a/1"))
		s.first(held)
		s.node("a/1").pause()
		readings := lose[site.Reading](s)
		s.until("the failover", 2*s.failoverAfter, func() bool {
			return len(readings.packets) > 0 && s.record("a/2").Recovering() && s.record("a/3").Recovering()
		})
		acks := see[replica.Appended](s, to("a/1"))
		s.replay(held)
		s.run(2 * maxSync)
		require.Empty(s, acks.packets)
	})
}

func TestSecondFailover(t *testing.T) {
	t.Run("once the first has booted", func(t *testing.T) {
		playOn(t, large, *plays, func(s stage) {
			s.node("a/1").crash()
			second := s.failsOver("a")
			s.keepsWriting(time.Second)
			second.crash()
			s.failsOver("a")
		})
	})
	t.Run("before it has", func(t *testing.T) {
		play(t, func(s stage) {
			s.stormy = true
			first := s.node("a/1").crash()
			s.until("a successor", 2*s.failoverAfter, func() bool { return s.d.record.Overlap != 0 && !s.d.record.Recovering() })
			s.run(s.between(0, 20*time.Millisecond))
			s.node(s.d.record.Host.Node).crashOnto(memfs.New())
			first.heal()
		})
	})
}

func TestCrashDuringARejoin(t *testing.T) {
	for _, victim := range []cluster.Node{"a/1", "a/2", "a/3"} {
		t.Run("of "+string(victim), func(t *testing.T) {
			play(t, func(s stage) {
				s.stormy = true
				wiped := s.node("a/3").crashOnto(memfs.New())
				s.keepsWriting(time.Second)
				wiped.heal()
				next[replica.Append](s, to("a/3"))
				s.run(s.between(0, 5*time.Millisecond))
				s.node(victim).crash()
				s.run(soon)
			})
		})
	}
}

func TestDaemonCrashesRebootNobody(t *testing.T) {
	playOn(t, patient, *plays, func(s stage) {
		for _, n := range s.site("a") {
			n.crashDaemon()
			s.run(s.between(0, 2*consensus.Lease))
			s.rest()
		}
		for _, n := range s.site("a") {
			n.crashDaemon()
		}
		s.run(10 * time.Second)
		s.rest()
		s.neverRebooted()
	})
}

func TestStoppedDaemonCannotLeaveItsDesktopRunning(t *testing.T) {
	play(t, func(s stage) {
		s.node("a/1").pauseDaemon()
		s.run(consensus.Lease + consensus.Lease/20)
		require.Nil(s, s.d.running())
		s.failsOver("a")
	})
}

func TestFiveMinuteLANOutageRebootsNobody(t *testing.T) {
	playOn(t, config{sites: []int{5}, failoverAfter: defaultFailover}, *plays, func(s stage) {
		s.stormy = true
		var ports []*fault
		for _, n := range s.site("a") {
			ports = append(ports, n.unplug())
		}
		s.run(5 * time.Minute)
		for _, port := range ports {
			s.after(s.between(0, s.failoverAfter-2*recovery), port.heal)
		}
		s.run(s.failoverAfter)
		s.runsOn("a/1", 0)
		s.neverRebooted()
	})
}

func TestSiteCutOffFromTheWANKeepsWriting(t *testing.T) {
	play(t, func(s stage) {
		s.cut("a", "", bothWays)
		s.keepsWriting(time.Minute)
		require.Zero(s, s.d.lapses)
	})
}

func TestSiteWithANodeDeadForDaysTakesMoves(t *testing.T) {
	playOnce(t, func(s stage) {
		s.node("b/3").crash()
		s.run(time.Minute)
		s.skip(3 * 24 * time.Hour)
		for range 8 { // enough for the ledger to be compacted
			s.tour("b", "c")
		}
		s.tour("b")
		require.Len(s, s.d.record.Replicas, 2)
		s.rest()
		require.Len(s, s.d.record.Replicas, 3)
		s.neverRebooted()
	})
}

// skip lets every clock jump, and spares the run what the nodes would have said meanwhile.
func (s stage) skip(length time.Duration) {
	s.stormy = true
	for _, n := range s.nodes {
		n.freeze(true)
	}
	s.run(length)
	for _, n := range s.nodes {
		n.freeze(false)
	}
	s.run(soon)
	s.stormy = false
}

func TestLargerSiteReplacesALostReplicaAndVoter(t *testing.T) {
	playOn(t, large, *plays, func(s stage) {
		host := s.node("a/1").daemon.agent
		for _, lost := range []cluster.Node{"a/2", "a/3"} {
			s.node(lost).crash()
			s.keepsWriting(s.failoverAfter + soon)
			voters := slices.DeleteFunc(s.site("a"), func(n *node) bool { return !host.Votes(n.name) })
			require.Len(s, voters, 3)
			require.False(s, slices.ContainsFunc(voters, func(n *node) bool { return !n.on }))
			require.NoError(s, s.unreplicated(s.d.record))
		}
		require.Zero(s, s.d.lapses)
	})
}

func TestANewLeaderDoesNotRestartTheFailoverClock(t *testing.T) {
	playOn(t, config{sites: []int{5}, failoverAfter: defaultFailover}, 2**plays, func(s stage) {
		s.node("a/1").crash()
		before := s.between(2*time.Second, s.failoverAfter-time.Second)
		s.staysStopped(before)
		witness := s.node("a/2").daemon.agent
		old := witness.Leader()
		s.order(&order{site: "a", command: ledger.StartDrain{Node: old}})
		s.staysStopped(s.failoverAfter - before)
		s.runsOn("a", failoverWithin)
		require.NotEqual(s, old, witness.Leader())
	})
}
