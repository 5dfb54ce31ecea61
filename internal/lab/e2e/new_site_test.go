//go:build long || external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestADesktopThatHadBeenAtALostSiteWaitsForANewOneWithoutAPause(t *testing.T) {
	f := newFleet(t)
	lost := []cluster.Node{"south/1", "south/2", "south/3"}
	f.add("north/2", "north/3")
	f.settled("north/3", 3)
	f.add(lost...)
	f.settled("south/1", 6)
	f.expect(0, "image", "import", f.write("base.raw", baseImage(baseKey)), "--name", "base", "--site", "north")
	f.expect(0, "desktop", "create", "anns", "--image", "base", "--memory", "1MiB", "--workload", "off", "--site", "north")
	defer f.as(f.admin, "desktop", "delete", "anns") // since it would outlive its daemon
	f.expect(0, "move", "anns", "south")
	f.expect(0, "move", "anns", "north")
	f.stop(lost...)
	f.expect(0, "site", "declare-lost", "south", "--yes", "--any-plan")
	for _, node := range lost {
		f.expel(node)
	}
	require.NotContains(t, f.expect(0, "desktop", "standbys", "anns"), "south")

	for _, node := range []cluster.Node{"west/1", "west/2", "west/3"} {
		f.expect(0, f.joining(node, f.expect(0, "invite", string(node)))...)
		f.start(node)
	}
	const why = "hears neither from most sites"
	f.eventually(func(c *assert.CollectT) {
		require.Contains(c, f.as(f.admin, "events", "--site", "west").stdout, "site.lose")
		assert.Contains(c, f.as(f.admin, "move", "anns", "west", "--dry-run").stdout, why)
	})
	f.expect(0, "move", "anns", "west", "--detach")
	f.eventually(func(c *assert.CollectT) { assert.Contains(c, f.as(f.admin, "move", "list").stdout, why) })
	require.NotContains(t, f.expect(0, "move", "list"), "abandoned")

	f.expect(0, "site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")
	f.expect(0, "move", "watch", "anns")
}
