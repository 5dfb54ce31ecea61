package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// The disk has not changed, so nothing but the restore speaks against the save.
func TestASaveThatHasBeenUsedDoesNotWakeAfterAnAnnouncedRestore(t *testing.T) {
	for name, sites := range map[string][]int{"among three sites": {3, 3, 3}, "at the only site": {3}} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: sites, failoverAfter: shortFailover}, *plays, func(s stage) {
				s.d.idle = true
				s.sleeps()
				s.rest()
				snapshots := s.snapshots()
				s.d.wake()
				s.runsOn("a", soon)
				s.command("a", ledger.SetPower{Name: s.d.name})
				s.rest()
				s.doubtful = true
				s.powersUp("a", func(n *node) { fromAnnounced(n, snapshots[n]) })
				s.d.idle = false
				s.until("it boots", restWithin, func() bool { return s.d.boots == 2 })
			})
		})
	}
}

func TestAnOffsiteCopyStopsCountingOnlyIfItsSiteHasGoneBack(t *testing.T) {
	for name, restored := range map[string]bool{"a restore": true, "a power cut": false} {
		t.Run(name, func(t *testing.T) {
			playPast(t, realDays, []int{3, 3}, func(s stage) {
				before := map[*node]*memfs.FS{}
				for _, n := range s.site("b") {
					before[n] = n.backup()
				}
				s.renews()
				heal := s.silence("b")
				s.powerCut("b", func(n *node) {
					if restored {
						fromAnnounced(n, before[n])
					}
				})
				clear(s.listings)
				s.run(soon)
				heal()
				s.run(2 * soon)
				require.Equal(s, restored, s.record("a/1").Offsite.Site == "")
				require.Empty(s, s.state("b").Relapses.Owed)
				s.renews()
			})
		})
	}
}
