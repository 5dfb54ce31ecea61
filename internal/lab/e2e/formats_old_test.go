//go:build long || external

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

// A node that never starts on this release holds its site's ledger in a version that no running node speaks.
func TestAnOldLedgerIsUpgradedOnceItsDeadNodeIsLost(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"5ede9da", "cf2d4c0", "044f7a6"} {
		t.Run(release, func(t *testing.T) {
			const dead = "north/3"
			w, boot := unarchive(t, filepath.Join(storedDir, release+".zip"), dead)
			for _, site := range boot {
				site()
			}
			version := func(t require.TestingT, site cluster.Site) int {
				status, err := w.Client(w.Nodes(site)[0]).Status(w.soon(), &apiv1.StatusRequest{Site: string(site)})
				require.NoError(t, err)
				return int(status.GetSites()[0].GetProtocol())
			}
			w.eventually(func(c *assert.CollectT) {
				require.Equal(c, []int{wan.Version, wan.Version}, []int{version(c, south), version(c, west)})
				assert.Contains(c, w.on(desk).run("site", "recover", "north/1", "--retry-for", "0s").stdout, dead+" may return later")
			})
			const says = "only replays and upgrades.*start this release on " + dead
			require.Regexp(t, says, w.must("site", "recover", "north/1", "--yes", "--any-plan")) // which restores the quorum
			require.Less(t, version(t, north), ledger.OldestServed)
			w.alarm(north, says)
			require.Regexp(t, says, w.on("north/1").run("desktop", "stop", "alice", "--retry-for", "0s").stderr)

			w.must("site", "declare-lost", dead, "--yes", "--any-plan")
			d := w.desktop("alice")
			w.eventually(func(c *assert.CollectT) {
				assert.Equal(c, wan.Version, version(c, north))
				assert.Equal(c, apiv1.DesktopState_DESKTOP_STATE_RUNNING, d.show().GetState())
			})
			_, content := storedDisk()
			d.open(content).compare()
		})
	}
}
