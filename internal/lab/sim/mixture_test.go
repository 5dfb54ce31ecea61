package sim

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
)

func (s stage) rootAt(n *node) page.Hash {
	return n.daemon.agent.Replica(s.d.name).Store().Tree().Root()
}

// restoresSkewed gives a site the folders of one set of backups, and the ledgers of another.
func (s stage) restoresSkewed(at cluster.Site, folders, ledgers map[*node]*memfs.FS) {
	s.doubtful = true
	s.powerCut(at, func(n *node) {
		n.fs = folders[n].Clone()
		n.copyLedger(ledgers[n])
		fromAnnounced(n, n.fs)
	})
}

// isHaltedAs waits for that, and checks that nothing boots.
func (s stage) isHaltedAs(at cluster.Site, reason string) {
	boots, n := s.d.boots, s.site(at)[0]
	s.until("the desktop is halted", restWithin, func() bool { return n.serving() && s.record(n.name).Halted != "" })
	s.run(2 * soon)
	require.Contains(s, s.record(n.name).Halted, reason)
	require.Equal(s, boots, s.d.boots)
}

func TestARestoredSiteBootsNoStandbyFromBeforeTheCutover(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.atStep(handoff.Prepare{}, "b")
		during := s.backups()
		s.runsOn("b", 2*soon)
		s.rest()
		s.restoresSkewed("b", during, s.backups())
		s.isHaltedAs("b", "its move to this site")
		s.until("the disk that it left is set aside", restWithin, func() bool { return len(s.node("a/1").aside(s.d)) == 1 })
		s.d.remove()
	})
}

// halfRolledBack returns backups from before a rollback, from before its first write, from when the replicas have that, and from after its end.
func (s stage) halfRolledBack(first *knownSnapshot) (before, saving, during, after map[*node]*memfs.FS) {
	root, before := s.rootAt(s.node("a/1")), s.backups()
	acks := lose[replica.Appended](s, func(packet) bool { return s.d.record.Rollback.Stage == ledger.Rewriting })
	s.stormy = true
	s.d.rollBack(first)
	s.until("it has begun", soon, func() bool { return s.d.record.RollingBack() && s.d.record.Started })
	saving = s.backups()
	s.until("it has been written", soon, func() bool {
		return !slices.ContainsFunc(s.site("a"), func(n *node) bool { return s.rootAt(n) == root || !n.daemon.agent.Replica(s.d.name).Idle() })
	})
	during = s.backups()
	acks.stop()
	s.hasRolledBack()
	return before, saving, during, s.backups()
}

func TestARestoredSitePassesOverAReplicaThatIsHalfRolledBack(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.spoilt()
		record, disk, root := s.d.record, s.d.disk.clone(), s.rootAt(s.node("a/1"))
		before, _, during, _ := s.halfRolledBack(first)
		folders := map[*node]*memfs.FS{s.node("a/1"): before[s.node("a/1")], s.node("a/2"): before[s.node("a/2")], s.node("a/3"): during[s.node("a/3")]}
		boots := s.d.boots
		s.restoresSkewed("a", folders, before)
		s.d.idle, s.d.record, s.d.disk, s.d.epoch, s.d.index = true, record, disk, 0, 0
		s.d.noteDisk()
		s.until("it boots", restWithin, func() bool { return s.d.boots > boots })
		s.run(soon)
		for _, n := range s.site("a") {
			require.Equal(s, root, s.rootAt(n), n.name)
		}
		s.d.remove()
	})
}

func TestARestoredSiteHaltsADesktopWhoseReplicasAreAllHalfRolledBack(t *testing.T) {
	for name, ahead := range map[string]bool{"with a ledger from before": false, "with a ledger from after": true} {
		t.Run(name, func(t *testing.T) {
			playPast(t, realDays, threeOfThree, func(s stage) {
				first := s.spoilt()
				record := s.d.record
				ledgers, _, during, after := s.halfRolledBack(first)
				if ahead {
					ledgers, record = after, s.d.record
				}
				s.restoresSkewed("a", during, ledgers)
				s.d.record, s.d.epoch, s.d.index = record, 0, 0
				if ahead {
					s.run(4 * soon)
					s.acceptsLoss("a")
				}
				s.isHaltedAs("a", "a rollback")
				s.d.remove()
			})
		})
	}
}

func TestALedgerFromBeforeARollbacksFirstWriteDoesNotAbandonIt(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		_, saving, during, _ := s.halfRolledBack(s.spoilt())
		s.restoresSkewed("a", during, saving)
		n := s.node("a/1")
		s.until("it has a host", restWithin, func() bool {
			return n.serving() && s.record(n.name).Host.Incarnation == s.node(cmp.Or(s.record(n.name).Host.Node, n.name)).incarnation
		})
		require.GreaterOrEqual(s, s.record(n.name).Rollback.Stage, ledger.Rewriting)
		s.d.remove()
	})
}

func TestARestoredSitePassesOverAReplicaThatWasCatchingUp(t *testing.T) {
	play(t, func(s stage) {
		s.d.idle = true
		s.run(time.Second)
		peer, folders, disk, record := s.node("a/3"), s.backups(), s.d.disk.clone(), s.d.record
		root := s.rootAt(peer)
		s.d.idle = false
		s.keepsWriting(time.Second)
		away := peer.crash()
		s.keepsWriting(time.Second)
		positions := lose[replica.Append](s, to("a/3"), func(p packet) bool { return p.msg.(replica.Append).Position != nil })
		away.heal()
		s.until("it has been sent a part", restWithin, func() bool {
			return peer.serving() && peer.daemon.agent.Replica(s.d.name) != nil && peer.daemon.agent.Replica(s.d.name).Filling()
		})
		ledgers := maps.Clone(folders)
		folders[peer] = peer.backup()
		positions.stop()
		boots := s.d.boots
		s.restoresSkewed("a", folders, ledgers)
		s.d.idle, s.d.record, s.d.disk, s.d.epoch, s.d.index = true, record, disk, 0, 0
		s.until("it boots", restWithin, func() bool { return s.d.boots > boots })
		s.run(soon)
		require.Equal(s, root, s.rootAt(peer))
		s.d.idle = false
	})
}
