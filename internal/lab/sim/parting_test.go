package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// leavesInDoubt moves the desktop to b, whose verdict does not reach a until the watch is stopped. It also returns the disk of the pause.
func (s stage) leavesInDoubt() (pause round, verdicts *watch) {
	s.stormy = true
	s.net.listen(s.noteMoment)
	verdicts = lose[handoff.Verdict](s, to("a"))
	s.d.move("b")
	s.runsOn("b", soon)
	s.until("b has closed the attempt", soon, func() bool { return s.record("b/1").Presence == ledger.Resident })
	return s.loss.pauses[s.d.name+"a"], verdicts
}

// keeps waits until so many nodes of site a have a checkpoint, which must be of the pause.
func (s stage) keeps(pause round, nodes int) (c ledger.Checkpoint) {
	s.until("site a has its checkpoint", restWithin, func() bool { return len(s.checkpointed()) >= nodes })
	for _, n := range s.checkpointed() {
		c, _ = n.daemon.agent.Copies().Checkpoint(s.d.name, s.d.id)
		require.Equal(s, pause.root, c.Root)
	}
	return c
}

func TestASourceKeepsACheckpointThoughItsHostDoesNotHearTheVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(stage)
		nodes int
	}{
		"its host has a power cut": {func(s stage) { s.node("a/1").crash().heal() }, 3},
		"its host stays off":       {func(s stage) { s.node("a/1").crash() }, 2},
		"its host has a new disk":  {func(s stage) { s.node("a/1").crashOnto(newNode(s.world, "a/1").fs).heal() }, 3},
		"it has a power cut":       {func(s stage) { s.powerCut("a", func(*node) {}) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withStandbys, *plays, func(s stage) {
				pause, verdicts := s.leavesInDoubt()
				c.fault(s)
				verdicts.stop()
				s.keeps(pause, c.nodes)
				s.heal()
				s.dropsStandbys()
			})
		})
	}
}

func TestASourceKeepsACheckpointThoughItsHostEndsBeforeItsLedgerHasHeardOfThePause(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		host := s.d.last.node
		entries := lose[consensus.Raft](s, from(host.name), func(packet) bool { return s.d.running() == nil })
		pause, verdicts := s.leavesInDoubt()
		host.crash()
		entries.stop()
		verdicts.stop()
		c := s.keeps(pause, 2)
		require.False(s, s.record("b/1").Undid(c), "the desktop has gone on from that disk")
		require.NotZero(s, c.Disk.At, "a restore could undo it unnoticed")
		s.heal()
		s.dropsStandbys()
	})
}

func TestNoCopyIsCountedAtASourceIfBothHostsEndInTheCutover(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.stormy = true
		source := s.d.last.node
		entries := lose[consensus.Raft](s, func(p packet) bool {
			return p.from.Node == source.name && s.d.running() == nil || p.from.Node == s.d.last.node.name && s.d.last.node.site == "b"
		})
		s.d.move("b")
		host := s.runsOn("b", soon)
		source.crash()
		host.crash()
		entries.stop()
		s.failsOver("b")
		s.run(soon)
		require.Empty(s, s.checkpointed())
		require.Empty(s, s.d.record.Offsite.Site)
		s.heal()
		s.dropsStandbys()
	})
}

func TestADesktopThatWasDeletedWhileItsSourceWasInDoubtIsRecoveredAsDeleted(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		pause, _ := s.leavesInDoubt()
		s.cut("a", "b", bothWays)
		s.command("b", ledger.Trash{Name: s.d.name, For: time.Hour})
		s.until("b has deleted it", soon, func() bool { return s.record("b/1").Deletion != nil })
		d := &disaster{stage: s, last: s.record("b/1").Sighting()}
		s.command("c", ledger.Learn{Sighting: d.last})
		s.loss.site = "b"
		s.writeOffNodes(s.site("b")...)
		for _, site := range []cluster.Site{"a", "c", "d"} {
			s.command(site, ledger.LoseSite{Site: "b"})
		}
		s.keeps(pause, 3)
		s.outwaitLeases()
		d.recoverAt("a")
		s.until("a has the desktop", time.Minute, func() bool { return s.d.record.Site == "a" })
		require.NotNil(s, s.d.record.Deletion)
		s.command("a", ledger.Undelete{Name: s.d.name})
		s.dropsStandbys()
	})
}

func TestTheCheckpointOfAPauseHasNoHandoverThatCameAfterIt(t *testing.T) {
	for _, version := range []int{ledger.Version5, ledger.Version6} {
		cfg := withStandbys
		cfg.version = version
		playOn(t, cfg, *plays, func(s stage) {
			s.command("a", ledger.SetUser{Name: s.d.name, User: "leaver"})
			pause, verdicts := s.leavesInDoubt()
			s.command("b", ledger.SetUser{Name: s.d.name, User: "heir"})
			s.until("a has the handover", soon, func() bool { return s.record("a/1").HandedOver.Handover.User == "heir" })
			verdicts.stop()
			c := s.keeps(pause, 3)
			require.Equal(s, "heir", s.record("a/1").RecoveredAccess(c).User)
			s.dropsStandbys()
		})
	}
}
