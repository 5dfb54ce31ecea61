package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestARestoredSiteGivesUpTheStandbyOfADeletedDesktop(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, keepStandbys: true}, *plays, func(s stage) {
		s.tour("b", "c", "a") // so that the off-site copy is at c
		s.run(soon)
		require.Len(s, s.copies("b"), 3)
		backups := s.backups()
		require.NoError(s, s.wait(s.d.trash(week)))
		s.until("the standby has gone", soon, func() bool { return len(s.copies("b")) == 0 })
		s.run(soon)
		s.powerCut("b", func(n *node) { n.fs = backups[n] })
		s.run(4 * soon)
		require.Empty(s, s.copies("b"))
		s.d.erase()
	})
}

func TestARestoredSiteKeepsOnlyTheOffsiteDiskOfADeletedDesktopAndOnlyUntilItsErasure(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: shortFailover, keepStandbys: true}, *plays, func(s stage) {
		s.tour("b", "a")
		s.run(soon)
		first, second := s.backups(), s.backups()
		require.NoError(s, s.wait(s.d.trash(week)))
		s.until("the memory has gone", soon, func() bool { return s.record("b/1").DiskOnly })
		s.run(soon)
		s.powerCut("b", func(n *node) { n.fs = first[n] })
		s.run(4 * soon)
		require.Len(s, s.copies("b"), 3)
		require.True(s, s.record("b/1").DiskOnly)

		require.NoError(s, s.wait(s.d.erase()))
		s.until("the disk has gone", soon, func() bool { return len(s.copies("b")) == 0 })
		s.run(soon)
		s.powerCut("b", func(n *node) { n.fs = second[n] })
		s.run(4 * soon)
		require.Empty(s, s.copies("b"))
	})
}

// Two restores leave neither ledger with a trace of the standby at c, whose folder then comes back on one node.
func TestAnErasureReachesACopyThatIsSetAsideAtASiteWithNoStandby(t *testing.T) {
	for name, before := range map[string]bool{"erased before it came back": true, "erased after": false} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withStandbys, *plays, func(s stage) {
				bringBack := s.losesTrackOfACopy()
				if before {
					s.d.remove()
					s.rest()
				}
				n := bringBack()
				if s.run(soon); !before {
					s.d.remove()
				}
				s.until("the copy is erased", 3*soon, func() bool { return len(n.aside(s.d)) == 0 })
			})
		})
	}
}

// losesTrackOfACopy leaves a backup with a checkpoint that no ledger lists. bringBack returns once its node has set it aside.
func (s stage) losesTrackOfACopy() (bringBack func() *node) {
	require.NotContains(s, s.state("a").Registrars(s.d.name), cluster.Site("c"))
	monday, restore, since := s.backups(), s.backsUp(), wall(s.now)
	s.await(restWithin, func() error {
		s.d.copyAhead("c")
		return s.d.errIfNoCheckpoint("c", since)
	})
	tuesday, n := s.backups(), s.node("c/1")
	s.powerCut("c", func(n *node) { n.fs = monday[n] })
	s.run(soon)
	restore()
	s.rest()
	require.False(s, slices.Contains(s.record("a/1").Standbys, "c"))
	return func() *node {
		s.stormy = true
		down := n.crash()
		n.fs.SetHook(nil)
		s.copyBack(n.fs, tuesday[n], desktopsDir)
		down.heal()
		s.until("the copy is set aside", 2*soon, func() bool { return len(n.aside(s.d)) > 0 })
		return n
	}
}

func TestAnErasureReachesACopyWhoseNameHasANewDesktop(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		bringBack := s.losesTrackOfACopy()
		s.d.remove()
		s.rest()
		s.create(s.d.name, "a")
		s.rest()
		n := bringBack()
		s.until("the copy is erased", 4*soon, func() bool { return len(n.aside(s.d)) == 0 })
	})
}
