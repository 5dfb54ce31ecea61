package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

// undoesTuesday restores the desktop's site to Monday, and returns the backups of the history that this undoes.
// That has restarted so many times, and is longer than the one that follows.
func (s stage) undoesTuesday(restarts int) (tuesday map[*node]*memfs.FS) {
	monday := s.backsUpUnseen()
	for range restarts {
		s.reboots(func(*node) {})
	}
	s.keepsWriting(3 * soon)
	if s.chance(0.5) { // so that the review lifts the epochs, but only after the boot
		s.checkpoints()
	}
	tuesday = s.backups()
	clear(s.listings)
	monday()
	s.rest()
	return tuesday
}

// restartsWithAStray plays a history that returns the backups of another, and then cuts the power and puts one node back to those.
// The world fails a boot that lacks a write which was acknowledged since the restore.
func restartsWithAStray(t *testing.T, cfg config, count uint64, history func(stage) map[*node]*memfs.FS) {
	for name, part := range map[string]string{"its data folder": dataDir, "its replicas": desktopsDir, "its ledger": ledgerFile} {
		t.Run(name, func(t *testing.T) {
			playOn(t, cfg, count, func(s stage) {
				tuesday, stray := history(s), pick(s.world, s.site("a")...)
				s.reboots(func(n *node) {
					if n == stray {
						n.fs.SetHook(nil)
						s.copyBack(n.fs, tuesday[n], part)
					}
				})
				s.rest()
				s.reboots(func(*node) {})
				s.d.remove()
			})
		})
	}
}

func TestASiteThatRestartsAsANodeIsPutBackToWhatARestoreUndidLosesNoWrite(t *testing.T) {
	restartsWithAStray(t, withStandbys, 3**plays, func(s stage) map[*node]*memfs.FS { return s.undoesTuesday(s.rand.IntN(4)) })
}

// lengthensLedger adds so many entries to the ledger of site a.
func (s stage) lengthensLedger(entries int) {
	for range entries {
		s.command("a", pause(false, wall(s.now)))
	}
}

func TestAStrayFromBeforeAnUpgradeCostsNoWrite(t *testing.T) {
	restartsWithAStray(t, beforeTheUpgrade, 2**plays, func(s stage) map[*node]*memfs.FS {
		tuesday := s.undoesTuesday(6)
		s.lengthensLedger(pick(s.world, 0, 200, 200))
		s.upgrades(s.nodes...)
		return tuesday
	})
}

func TestAHostThatRebootsAsItsPeerIsPutBackToWhatARestoreUndidLosesNoWrite(t *testing.T) {
	playOn(t, withStandbys, 3**plays, func(s stage) {
		tuesday, host := s.undoesTuesday(s.rand.IntN(4)), s.runsOn("a", 0)
		stray := pick(s.world, others(s.site("a"), host)...)
		s.stormy = true
		stray.crashOnto(tuesday[stray])
		host.crash()
		s.heal()
		s.failsOver("a")
		s.keepsWriting(time.Second)
		s.d.remove()
	})
}

// The clocks make Tuesday's branch look like the later one.
func TestTwoLedgersOutvoteOneThatARestoreUndidWhateverTheirClocksSay(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		monday := s.backsUp()
		s.reboots(func(n *node) { n.skew = time.Hour })
		s.keepsWriting(3 * soon)
		s.reboots(func(*node) {})
		tuesday, stray := s.backups(), pick(s.world, s.site("a")...)
		for _, n := range s.site("a") {
			n.skew = 0
		}
		clear(s.listings)
		monday()
		s.rest()
		s.reboots(func(n *node) {
			if n == stray {
				n.fs = tuesday[n]
			}
		})
		s.d.remove()
	})
}

// The node may have no vote, and may come up before the others or after them.
func TestALargerSiteThatRestartsAsANodeIsPutBackToWhatARestoreUndidLosesNoWrite(t *testing.T) {
	playOn(t, config{sites: []int{5, 3}, failoverAfter: shortFailover, keepStandbys: true}, 3**plays, func(s stage) {
		tuesday, stray := s.undoesTuesday(s.rand.IntN(4)), pick(s.world, s.site("a")...)
		s.stormy = true
		for _, n := range s.site("a") {
			s.after(s.between(0, 2*time.Second), n.crash().heal)
		}
		stray.fs = tuesday[stray]
		s.run(soon)
		s.rest()
		s.keepsWriting(time.Second)
		for _, n := range s.site("a") {
			require.Equal(s, s.node("a/1").daemon.agent.State().Lineage, n.daemon.agent.State().Lineage, n)
		}
		s.d.remove()
	})
}

// The replicas that have the writes are then the strays, and the one that lags may not be.
func TestLedgersThatAreRestoredAloneWhileAReplicaLagsCostNoWrite(t *testing.T) {
	playOn(t, withStandbys, 3**plays, func(s stage) {
		restore, record := s.ledgersGoBack("a"), s.d.record
		for range s.rand.IntN(3) {
			s.reboots(func(*node) {})
			s.rest()
		}
		s.stormy, s.doubtful = true, true
		pick(s.world, s.site("a")...).crash()
		s.run(3 * soon)
		s.keepsWriting(time.Second)
		restore()
		boots := s.d.boots
		s.d.record, s.d.epoch, s.d.index = record, 0, 0
		clear(s.listings)
		s.until("the desktop boots", restWithin, func() bool { return s.d.boots > boots })
		s.rest()
		s.reboots(func(*node) {})
		s.d.remove()
	})
}
