package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
)

// Rules of docs/dev/ownership.md whose loss random faults seldom or never show.

func TestLateAnswerRenewsNoLease(t *testing.T) {
	playOn(t, patient, *plays, func(s stage) {
		host := s.site("a")[(slices.Index(s.site("a"), s.leader("a"))+1)%3]
		s.tour(host.String())
		s.stormy = true
		answers := lose[consensus.Raft](s, to(host.String()))
		s.run(2 * consensus.Renewal)
		lose[consensus.Raft](s, from(host.name))
		s.run(2 * consensus.Lease)
		s.replay(answers)
		s.staysStopped(time.Second)
	})
}

func TestJoiningReplicaAcknowledgesNothing(t *testing.T) {
	playOn(t, large, *plays, func(s stage) {
		s.stormy = true
		s.node("a/3").crash()
		s.until("a spare is recruited", 2*s.failoverAfter, func() bool { return s.record("a/1").Joining != "" })
		s.node("a/1").loseLane(control)
		lose[replica.Message](s, to("a/2"))
		s.run(2 * maxSync)
		writes := s.d.writes
		s.run(time.Second)
		require.Equal(s, writes, s.d.writes)
	})
}

func TestDiskBelowTheFloorNeverBoots(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		for _, n := range s.site("a") {
			n.damageStore(s.d)
		}
		s.heal()
		s.run(soon)
		epoch := s.record("a/2").Epoch
		s.staysStopped(3 * s.failoverAfter)
		require.True(s, s.record("a/2").Recovering())
		require.Equal(s, epoch, s.record("a/2").Epoch, "a host was assigned, and gave up")
		s.order(&order{site: "a", command: ledger.Delete{Name: s.d.name}})
	})
}

func TestLostNodeAndALaggingPeerAreNoQuorum(t *testing.T) {
	playOn(t, large, *plays, func(s stage) {
		s.stormy = true
		lose[replica.Message](s, to("a/3"))
		s.keepsWriting(time.Second)
		lose[replica.Message](s)
		s.writeOff("a/2")
		s.order(&order{site: "a", command: ledger.LoseNode{Node: "a/2"}})
		s.run(soon)
		s.failoverWaitsForTheHost()
	})
}

func TestRestartedDaemonReportsOpenFromItsDisk(t *testing.T) {
	playOn(t, patient, *plays, func(s stage) {
		s.stormy = true
		s.d.move("b/1")
		next[handoff.Ready](s)
		lose[consensus.Raft](s, from("b/1"))
		s.runsOn("b/1", soon)
		s.run(2 * maxSync)
		s.node("b/2").crashDaemon().heal()
		s.node("b/3").crashDaemon().heal()
		lose[handoff.Poll](s, to("b/1"))
		s.run(2 * soon)
		require.Equal(s, ledger.Resident, s.record("b/2").Presence)
	})
}

func TestRestartedSourceWaitsForTheVerdict(t *testing.T) {
	play(t, func(s stage) {
		lose[handoff.Verdict](s)
		s.d.move("b/1")
		s.runsOn("b/1", soon)
		s.node("a/1").crashDaemon().heal()
		s.run(soon)
		require.True(s, s.node("a/1").guests[0].Paused())
	})
}

func TestCensusNeedsNoLaneThatRaftDoesNot(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.node("a/2").loseLane(bulk)
		s.node("a/1").damageLedger().heal()
		s.run(2 * s.failoverAfter)
		s.runsOn("a/1", soon)
		s.neverRebooted()
	})
}

func TestWritesGoOnWhileAListingWaitsForTheLedger(t *testing.T) {
	playOn(t, large, *plays, func(s stage) {
		s.stormy = true
		s.order(&order{site: "a", command: ledger.RequestMove{Name: s.d.name, ID: "m", To: "a", ToNode: "a/4"}})
		s.until("the target is recruited", soon, func() bool { return s.record("a/1").Joining != "" })
		s.node("a/1").loseLane(control)
		lose[replica.Message](s, to("a/2"))
		s.run(300 * time.Millisecond)
		s.keepsWriting(time.Second)
	})
}

func TestReleaseAfterTheVerdictIsAnsweredWithIt(t *testing.T) {
	play(t, func(s stage) {
		releases := lose[handoff.Release](s)
		s.d.move("b/1")
		epoch := next[handoff.Ready](s).Epoch
		s.net.deliver(packet{s.node("a/1").daemon.self, s.node("b/1"), handoff.Inquiry{ID: handoff.ID{Desktop: s.d.name, Epoch: epoch}}})
		lose[handoff.No](s)
		s.until("the verdict is known at b", 300*time.Millisecond, func() bool { return s.record("b/2").Closed(epoch) })
		releases.stop()
		s.runsOn("a/1", 200*time.Millisecond)
	})
}

func TestStallOfARebootIncludesTheNodesDowntime(t *testing.T) {
	play(t, func(s stage) {
		down := s.node("a/1").crash()
		s.run(2800 * time.Millisecond)
		down.heal()
		s.failsOver("a")
		s.until("the stall is recorded", soon, func() bool { return len(s.d.record.Stalls) > 0 })
		require.InDelta(s, s.d.longest, s.d.record.Stalls[0].Length, float64(1500*time.Millisecond))
	})
}
