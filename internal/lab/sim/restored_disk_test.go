package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestARestoreEndsAnOpenDiskAndAPowerCutDoesNot(t *testing.T) {
	play(t, func(s stage) {
		read := func() ledger.Bookmark { // by a client that has only just come, to a host that has written nothing
			s.d.idle = true
			s.run(time.Second)
			host := s.node(s.d.record.Host.Node)
			s.restartDaemons(host)
			s.run(soon)
			s.d.idle = false
			b := host.daemon.agent.Acknowledged(s.d.name)
			require.NotZero(s, b.Branch)
			return b
		}
		opened := read()
		s.reboots(func(*node) {})
		require.False(s, s.d.record.Lacks(opened))

		backups, disk := s.backups(), s.d.disk.clone()
		s.keepsWriting(time.Second)
		opened = read()
		s.reboots(func(n *node) { n.fs, s.d.disk = backups[n], disk })
		require.True(s, s.d.record.Lacks(opened))
	})
}

func TestABookmarkShowsARestoreInPlaceAndOutlivesOtherFaults(t *testing.T) {
	play(t, func(s stage) {
		var kept []ledger.Bookmark
		bookmark := func() {
			b := s.node(s.d.record.Host.Node).daemon.agent.Acknowledged(s.d.name)
			require.NotZero(s, b.Branch)
			kept = append(kept, b)
		}
		for _, site := range []string{"b", "a"} {
			s.keepsWriting(time.Second)
			bookmark()
			s.reboots(func(*node) {})
			bookmark()
			s.tour(site)
		}
		s.keepsWriting(time.Second)
		bookmark()
		snapshots, disk := s.snapshots(), s.d.disk.clone()
		s.keepsWriting(time.Second)
		bookmark()
		s.reboots(func(n *node) { n.fs, s.d.disk = snapshots[n], disk })
		for i, b := range kept {
			require.Equal(s, i == len(kept)-1, s.d.record.Lacks(b), i)
		}
	})
}

func TestACheckpointThatAnOperatorHasGivenUpStopsNoLaterBoot(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.stormy, s.doubtful = true, true
		old, record := s.diskImages(), s.d.record
		s.node("a/3").crash()
		for range 2 { // so that the checkpoint is of a later epoch than the boot after the restore
			s.d.last.crash()
			s.failsOver("a")
			s.keepsWriting(soon)
		}
		s.checkpoints()
		answers := lose[directory.NameList](s)
		s.powerCut("a", func(n *node) {
			if n.name != "a/3" {
				fromSnapshot(n, old[n])
			}
		})
		s.d.record, s.d.epoch, s.d.index = record, 0, 0
		s.heal()
		s.staysStopped(3 * soon)
		s.acceptsLoss("a")
		s.saysNotRestored("a")
		host := s.failsOver("a")
		s.keepsWriting(time.Second)
		answers.stop()
		s.rest()
		s.stormy = true
		host.crash()
		s.failsOver("a")
		s.d.remove()
	})
}
