package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestADeletionFromABackupDoesNotRunOut(t *testing.T) {
	const keep = 8 * time.Second
	for name, since := range map[string]func(stage) *order{
		"brought back": func(s stage) *order { return s.d.restore() },
		"kept longer":  func(s stage) *order { return s.d.trash(week) },
	} {
		for when, silence := range map[string]time.Duration{"in touch": 0, "cut off": 3 * keep} {
			t.Run(name+", "+when, func(t *testing.T) {
				play(t, func(s stage) {
					require.NoError(s, s.wait(s.d.trash(keep)))
					s.run(time.Second)
					backups := s.diskImages()
					require.NoError(s, s.wait(since(s)))
					s.run(2 * time.Second)
					s.powerCut("a", func(n *node) { n.fs = backups[n] })
					cut := s.cut("a", "", bothWays)
					s.run(silence)
					cut.heal()
					s.run(3 * keep)
					s.comesBack()
				})
			})
		}
	}
}

func TestADeletionRunsOutAfterAPowerCut(t *testing.T) {
	play(t, func(s stage) {
		require.NoError(s, s.wait(s.d.trash(8*time.Second)))
		s.run(time.Second)
		s.powerCut("a", func(*node) {})
		s.until("the disk is gone", time.Minute, func() bool { return len(s.copies("")) == 0 })
	})
}

// diskImages are backups whose files cannot be told from the originals.
func (w *world) diskImages() map[*node]*memfs.FS {
	images := map[*node]*memfs.FS{}
	for _, n := range w.nodes {
		images[n] = n.fs.Snapshot()
		images[n].Crash(w.rand)
	}
	return images
}

func TestADeletionFromABackupOfTheOnlySiteDoesNotRunOut(t *testing.T) {
	copiesAfter := func(backUp func(*world) map[*node]*memfs.FS) (left int) {
		playOn(t, config{sites: []int{3}, failoverAfter: shortFailover}, 1, func(s stage) {
			require.NoError(s, s.wait(s.d.trash(8*time.Second)))
			s.run(time.Second)
			backups := backUp(s.world)
			require.NoError(s, s.wait(s.d.restore()))
			s.run(2 * time.Second)
			s.d.givenUp = true // so that this test judges its end, and not the world
			s.powerCut("a", func(n *node) { n.fs = backups[n] })
			s.run(time.Minute)
			left = len(s.copies(""))
		})
		return left
	}
	require.NotZero(t, copiesAfter((*world).backups))
	require.NotZero(t, copiesAfter((*world).diskImages))
}

func TestADeletionFromBeforeTheUpgradeDoesNotRunOut(t *testing.T) {
	const keep = 5 * time.Minute
	for name, c := range map[string]struct {
		sites  []int
		backUp func(*world) map[*node]*memfs.FS
	}{
		"snapshots":                 {[]int{3, 3}, (*world).diskImages},
		"snapshots of an only site": {[]int{3}, (*world).diskImages},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: c.sites, failoverAfter: shortFailover, version: ledger.Version4}, 1, func(s stage) {
				require.NoError(s, s.wait(s.d.trash(keep)))
				s.run(time.Second)
				backups := c.backUp(s.world)
				require.NoError(s, s.wait(s.d.restore()))
				for _, n := range s.nodes {
					s.stormy, n.speaks = true, 0
				}
				s.cycles(s.nodes...)
				s.rest()
				s.powerCut("a", func(n *node) { n.fs = backups[n] })
				s.until("it is kept", time.Minute, func() bool { return s.record("a/1").Deletion.Reprieved() })
			})
		})
	}
}
