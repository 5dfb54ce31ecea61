package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestWitnessesThatAreRestoredTooLetNoStaleCopyBoot(t *testing.T) {
	showsOn(t, fourSites, "restored-site-runs-stale-copy", "runs beside", func(s stage, witnessesToo bool) {
		s.doubtful = true
		disks := map[*node]*memfs.FS{}
		for _, n := range s.nodes {
			disks[n] = n.fs.Snapshot()
			disks[n].Crash(s.rand)
		}
		putBack := func(n *node) { n.fs = disks[n] }
		s.asks("b")
		s.runsOn("b", soon)
		s.run(time.Second)
		defer s.net.sever(func(from, to *node) bool { return (from.site == "b") != (to.site == "b") })()
		if witnessesToo {
			s.powerCut("c", putBack)
			s.powerCut("d", putBack)
		}
		s.powerCut("a", putBack)
		s.run(4 * soon)
	})
}

func TestASnapshotThatIsBehindASilentSitesCheckpointDoesNotBoot(t *testing.T) {
	const claim = "the disk boots behind its checkpoint"
	showsOn(t, withStandbys, "site-restore-goes-back", claim, func(s stage, silent bool) {
		snapshots, disk, boots := s.snapshots(), s.d.disk.clone(), s.d.boots
		s.keepsWriting(time.Second)
		s.checkpoints()
		if silent {
			defer s.silence("b")()
		}
		s.powersUp("a", func(n *node) { n.fs, s.d.disk = snapshots[n], disk })
		if s.run(4 * soon); s.d.boots > boots {
			s.failf(claim)
		}
		s.d.remove()
	})
}

func TestASnapshotOfTheOnlySiteRevivesNoToken(t *testing.T) {
	const claim = "the revoked token opens the desktop"
	showsOn(t, config{sites: []int{3}, failoverAfter: shortFailover}, "only-site-restore-revives-tokens", claim, func(s stage, wholeDisks bool) {
		token, backUp := s.issueAtA(), s.backups
		if s.run(time.Second); wholeDisks {
			backUp = s.snapshots
		}
		backups, disk := backUp(), s.d.disk.clone()
		s.command("a", ledger.Revoke{Revocations: []ledger.Revocation{{Token: token}}})
		s.run(time.Second)
		require.False(s, s.opens(token))
		s.goesBack(func(n *node) { n.fs, s.d.disk = backups[n], disk })
		if s.opens(token) {
			s.failf(claim)
		}
	})
}
