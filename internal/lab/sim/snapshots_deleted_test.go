package sim

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
)

// deletes returns the host's answer.
func (s stage) deletes(id snapshots.ID) (err error) {
	done := false
	s.d.atHost(func(shelf *snapshots.Shelf) { shelf.Delete(s.d.name, id, func(e error) { done, err = true, e }) })
	s.until("the deletion is answered", soon, func() bool { return done })
	return err
}

// deletesMany stands for a job that has taken and deleted more snapshots than a node tells a survey of.
func (s stage) deletesMany() {
	for range 130 {
		require.NoError(s, s.deletes(snapshots.ID(s.next())))
	}
}

func (s stage) lists(snap *knownSnapshot) bool {
	var found *snapshots.Catalog
	s.d.atHost(func(shelf *snapshots.Shelf) {
		shelf.List(s.d.name, func(c *snapshots.Catalog, _ error) { found = c })
	})
	s.until("they are listed", 3*soon, func() bool { return found != nil })
	_, listed := found.Find(snap.ID)
	return listed
}

// staysDeleted waits until no node has the snapshot, which no list may show meanwhile.
func (s stage) staysDeleted(snap *knownSnapshot) {
	for range 10 {
		require.False(s, s.lists(snap))
		s.run(time.Second)
	}
	s.until("it has gone", restWithin, func() bool { return len(s.d.holdersOf(snap.ID)) == 0 })
}

func TestADeletionOutlivesTheAlbumsThatFirstHeardOfIt(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.snapshot()
		s.historyIsSafe()
		away := lose[snapshots.Ask](s, to("b"))
		s.d.deleteSnapshot(first)
		s.run(2 * soon)
		s.deletesMany()
		s.tour("c")
		s.d.evict("a")
		s.until("a has nothing left", restWithin, func() bool { return !slices.ContainsFunc(s.site("a"), func(n *node) bool { return n.holds(s.d) }) })
		require.Equal(s, s.roster.Nodes("b"), s.d.holdersOf(first.ID))
		away.stop()
		s.staysDeleted(first)
	})
}

func TestABackupBringsNoSnapshotBackHoweverManyWereDeletedSince(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.snapshot()
		s.historyIsSafe()
		peer := s.node("b/3")
		backup := peer.backup()
		s.d.deleteSnapshot(first)
		s.until("it has gone", restWithin, func() bool { return len(s.d.holdersOf(first.ID)) == 0 })
		s.deletesMany()
		s.run(2 * soon)
		peer.crashOnto(backup).heal()
		s.staysDeleted(first)
	})
}

func (s stage) failsAlbums(n *node, op memfs.Op, err error) *fault {
	return n.failDisk("its snapshots' folder fails", func(tried memfs.Op, path string) error {
		if tried == op && strings.Contains(path, snapshots.DirName) {
			return err
		}
		return nil
	})
}

func TestADeletionThatIsRefusedDeletesNothing(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.snapshot()
		s.historyIsSafe()
		full := s.failsAlbums(s.d.last.node, memfs.OpWrite, syscall.ENOSPC)
		require.ErrorIs(s, s.deletes(first.ID), syscall.ENOSPC)
		full.heal()
		s.run(soon)
		require.True(s, s.lists(first))

		failing := s.failsAlbums(s.d.last.node, memfs.OpSyncDir, syscall.EIO)
		require.ErrorIs(s, s.deletes(first.ID), snapshots.ErrUnsure)
		failing.heal()
	})
}

func TestAScheduleThatKeepsFailingIsReportedUntilItGoesOn(t *testing.T) {
	playPast(t, quickDays, threeOfThree, func(s stage) {
		host := s.d.last.node
		failing := s.failsAlbums(host, memfs.OpSync, syscall.EIO)
		s.keepsWriting(20 * time.Second)
		require.Empty(s, host.daemon.agent.Snapshots().Missed())
		s.keepsWriting(20 * time.Second)
		require.Equal(s, map[string]string{s.d.name: syscall.EIO.Error()}, host.daemon.agent.Snapshots().Missed())
		failing.heal()
		s.keepsWriting(10 * time.Second)
		require.Empty(s, host.daemon.agent.Snapshots().Missed())
	})
}

func TestARequestThatIsTakenAgainAfterItsHostsCrashLeavesOnlyTheLaterDisk(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		playPast(t, realDays, threeOfThree, func(s stage) {
			takes := func(try uint64) snapshots.ID {
				id, done := snapshots.NewID(1<<40, try<<48), false
				s.d.atHost(func(shelf *snapshots.Shelf) {
					shelf.Take(s.d.name, snapshots.Snapshot{ID: id, Name: "kept"}, func(err error) { s.must(err); done = true })
				})
				s.until("it is taken", 2*soon, func() bool { return done })
				s.run(soon)
				return id
			}
			unlent := lose[snapshots.Order](s)
			first := takes(1)
			crash := s.d.last.node.crash()
			unlent.stop()
			s.failsOver("a")
			s.keepsWriting(time.Second)
			last := s.d.past.snapshot(takes(2))
			require.Empty(s, s.d.holdersOf(takes(3)))
			if deleted {
				s.d.deleteSnapshot(last)
				s.run(soon)
			}
			crash.heal()
			s.staysDeleted(s.d.past.snapshot(first))
			require.Equal(s, !deleted, s.lists(last))
		})
	}
}
