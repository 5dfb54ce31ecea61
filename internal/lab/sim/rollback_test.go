package sim

import (
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
)

// floor is that of a disk of 64 GiB.
const floor = 64 << 30 / 256

// spoilt returns a snapshot from which the disk, which is now still, differs in some blocks.
func (s stage) spoilt() *knownSnapshot {
	s.keepsWriting(time.Second)
	first := s.snapshot()
	s.keepsWriting(time.Second)
	s.d.idle = true
	s.run(time.Second)
	return first
}

func (s stage) allHaveFree(free int64) {
	for _, n := range s.site("a") {
		s.hasFree(n, free)
		s.hasFree(n, free) // its first word may have waited for another
	}
}

func TestARollbackThatCannotFitIsRefusedAndWritesNothing(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.spoilt()
		check := func(byUser bool) (err error) {
			done := false
			s.d.atHost(func(shelf *snapshots.Shelf) {
				shelf.CheckRoom(s.d.name, first.ID, byUser, func(e error) { done, err = true, e })
			})
			s.until("it is answered", soon, func() bool { return done })
			return err
		}
		s.allHaveFree(margin + page.Size/2)
		require.ErrorIs(s, check(true), snapshots.ErrDoesNotFit)
		require.NoError(s, check(false))
		s.allHaveFree(floor + page.Size/2)
		require.ErrorIs(s, check(false), snapshots.ErrDoesNotFit)

		require.NoError(s, s.wait(s.d.rollBack(first))) // as if the room had gone since
		s.until("it has ended", snapshots.RollbackPatience+soon, func() bool { return !s.d.record.RollingBack() })
		require.Equal(s, ledger.Abandoned, s.d.record.Rollback.Stage)
		s.allHaveFree(32 << 30)
		s.d.idle = false
		s.runsOn("a", soon)
	})
}

// atRewriting calls f just as the rollback begins to write.
func (s stage) atRewriting(to *knownSnapshot, f func()) {
	s.d.rollBack(to)
	s.until("it begins to write", soon, func() bool { return s.d.record.Rollback.Stage == ledger.Rewriting })
	f()
}

func TestARollbackThatRunsOutOfRoomGoesBackToItsUndo(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		s.stormy = true
		s.atRewriting(s.spoilt(), func() {
			for _, n := range s.site("a") {
				n.daemon.agent.ReportSpace(ledger.Space{Size: 64 << 30, Free: floor * 3 / 4})
			}
		})
		s.until("it has ended", snapshots.RollbackPatience, func() bool { return !s.d.record.RollingBack() })
		require.Equal(s, ledger.Abandoned, s.d.record.Rollback.Stage)
		s.allHaveFree(32 << 30)
		s.d.idle = false
		s.runsOn("a", failoverWithin)
	})
}

func TestARollbackLeavesAHostThatIsFull(t *testing.T) {
	for _, early := range []bool{true, false} {
		playPast(t, realDays, threeOfThree, func(s stage) {
			first, host := s.spoilt(), s.node("a/1")
			s.stormy = true
			fill := func() { host.daemon.agent.ReportSpace(ledger.Space{Size: 64 << 30}) }
			if early {
				fill()
				s.d.rollBack(first)
			} else {
				s.atRewriting(first, fill)
			}
			s.until("it is rolled back", 2*soon+failoverWithin, func() bool { return s.d.record.Rollback.Stage == ledger.RolledBack })
			require.NotEqual(s, host.name, s.d.record.Host.Node)
			s.hasFree(host, 32<<30)
			s.d.idle = false
			s.runsOn("a", soon)
		})
	}
}

func TestAReplicaIsLabelledWhileItsDiskMayBeHalfRolledBack(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.spoilt()
		mixed := func(n *node) bool {
			label, err := copies.ReadLabel(n.fs, path.Join(dataDir, "desktops", copies.Folder(s.d.name, s.d.id)))
			require.NoError(s, err)
			return label.Rollback.Mixes(n.daemon.agent.Replica(s.d.name).Stamp().Position)
		}
		before := s.node("a/1").daemon.agent.Replica(s.d.name).Store().Tree().Root()
		defer s.node("a/3").slowDisk(20 * time.Millisecond).heal()
		s.d.rollBack(first)
		s.until("it has ended", soon, func() bool {
			for _, n := range s.site("a") {
				if root := n.daemon.agent.Replica(s.d.name).Store().Tree().Root(); root != before && s.d.record.RollingBack() {
					require.True(s, mixed(n), n.name)
				}
			}
			return s.d.record.Rollback.Stage == ledger.RolledBack
		})
		s.run(soon)
		require.False(s, slices.ContainsFunc(s.site("a"), mixed))
		s.d.idle = false
	})
}

func TestARollbackWaitsWhileOthersOfItsHostGetOn(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		bob := stage{s.world, s.create("bob", "a")}
		s.rest()
		if bob.d.record.Host.Node != "a/1" {
			bob.d.move("a/1")
			s.rest()
		}
		bob.runsOn("a/1", soon)
		anns, bobs := s.spoilt(), bob.spoilt()
		served := s.net.listen(func(p packet) bool { o, ok := p.msg.(snapshots.Order); return ok && o.Name == "ann" }) // as if far back in a queue
		s.d.rollBack(anns)
		s.run(snapshots.RollbackPatience * 2 / 3)
		bob.d.rollBack(bobs)
		s.run(snapshots.RollbackPatience * 2 / 3)
		served()
		s.d.idle, bob.d.idle = false, false
		s.hasRolledBack()
	})
}

func TestARollbackThatFindsNoWriterIsAbandoned(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.spoilt()
		s.stormy = true
		unlabelled := s.node("a/1").failDisk("takes no label", func(op memfs.Op, name string) error {
			if op == memfs.OpWrite && strings.Contains(name, "label") {
				return syscall.ENOSPC
			}
			return nil
		})
		s.d.rollBack(first)
		s.until("it is given up", 2*snapshots.RollbackPatience, func() bool { return s.d.record.Rollback.Stage == ledger.Abandoned })
		unlabelled.heal()
		s.d.idle = false
	})
}
