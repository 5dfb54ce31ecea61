//go:build long || external

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// edit restarts a node with a line added to its file.
func (f *fleet) edit(node cluster.Node, line string) {
	path := f.machine(node).path("node.toml")
	f.stop(node)
	require.NoError(f.t, os.WriteFile(path, append(f.read(path), line+"\n"...), 0o600))
	f.start(node)
}

// prints waits until a command that is given to one node succeeds with a pattern in its output.
func (f *fleet) prints(at cluster.Node, pattern string, args ...string) {
	f.t.Helper()
	client := f.through(at, f.admin)
	f.eventually(func(c *assert.CollectT) {
		o := f.as(client, args...)
		require.Zero(c, o.code, o.stderr)
		require.Regexp(c, pattern, o.stdout)
	})
}

func TestSettingsAreSetOnceAndReachNodesAndSitesThatComeLater(t *testing.T) {
	f := newFleet(t)
	f.add("north/2", "north/3")
	f.settled("north/3", 3)
	require.Regexp(t, `site_lease +7d +default +all`, f.expect(0, "settings"))

	f.edit("north/2", `keep_deleted = "30d"`)
	f.prints("north/1", `keep_deleted +30d +nodes' files +all`, "settings")
	f.edit("north/3", `keep_deleted = "1d"`)
	f.prints("north/1", `ALARM.*keep_deleted = 30d.*north/3`, "status")
	set := f.expect(0, "settings", "set", "keep_deleted", "0s")
	require.Regexp(t, `keep_deleted +0s +admin, for the cluster +all`, set)
	require.Contains(t, set, "keep_deleted = 1d is ignored in the file of north/3")
	f.settled("north/1", 3)

	f.add("south/1", "south/2", "south/3")
	f.settled("south/1", 6)
	f.prints("south/2", `keep_deleted +0s +admin, for the cluster +all`, "settings")
	f.expect(0, "image", "import", f.write("base.raw", baseImage(baseKey)), "--name", "base", "--site", "south")
	f.expect(0, "desktop", "create", "pat", "--image", "base", "--site", "south", "--memory", "16MiB", "--workload", "off")
	f.expect(0, "desktop", "delete", "pat")
	f.expect(refused, "desktop", "restore", "pat")

	viewer := filepath.Join(f.dir, "viewer.toml")
	f.expect(0, "operator", "issue", "vic", "--role", "viewer", "--out", viewer)
	require.Zero(t, f.as(viewer, "settings").code)
	require.Equal(t, refused, f.as(viewer, "settings", "set", "on_time", "1h").code)
	require.Contains(t, f.expect(2, "settings", "set", "site_lease", "1h", "--site", "south"), "for the whole cluster")
	require.Contains(t, f.expect(0, "settings", "set", "site_lease", "1h"), "Leases of 7d have been granted")

	f.stop("south/1", "south/2", "south/3")
	require.Contains(t, f.expect(unreachable, "settings", "set", "guest_allow", "none", "--site", "south"), "the order is recorded")
	require.Contains(t, f.expect(refused, "settings", "set", "site_lease", "2h"), "only while most sites answer")
	for _, node := range []cluster.Node{"south/1", "south/2", "south/3"} {
		f.start(node)
	}
	f.prints("south/3", `guest_allow +public +default +north\nguest_allow +none +admin, for the site +south`, "settings")
	f.prints("south/3", `admin +settings.set +south +guest_allow = none`, "events", "--site", "south")
	require.Regexp(t, `guest_allow +public +default +south`, f.expect(0, "settings", "unset", "guest_allow", "--site", "south"))
}
