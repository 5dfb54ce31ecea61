//go:build long || external

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestASiteThatIsRestoredWithItsKeysFromBeforeAnyOtherFindsTheOthers(t *testing.T) {
	f, first := newFleet(t), []cluster.Node{"north/1", "north/2", "north/3"}
	f.add(first[1:]...)
	f.settled("north/3", 3)
	f.expect(0, "image", "import", f.write("base.raw", baseImage(baseKey)), "--name", "base")
	f.expect(0, "desktop", "create", "alice", "--image", "base", "--memory", "1MiB", "--workload", "off", "--site", "north", "--user", "alice")
	token := filepath.Join(f.dir, "alice.toml")
	f.expect(0, "token", "issue", "alice", "--out", token)
	defer f.as(f.admin, "desktop", "delete", "alice") // since it would outlive its daemon
	whileStopped := func(change func(home string)) {
		f.stop(first...)
		for _, node := range first {
			change(f.machine(node).home)
			f.start(node)
		}
	}
	whileStopped(func(home string) { require.NoError(t, exec.Command("cp", "-a", home, home+".old").Run()) })
	f.add("south/1", "south/2", "south/3")
	f.settled("south/1", 6)
	f.expect(0, "move", "alice", "south")

	whileStopped(func(home string) {
		require.NoError(t, os.RemoveAll(home))
		require.NoError(t, os.Rename(home+".old", home))
	})
	var found string
	f.eventually(func(c *assert.CollectT) {
		found = f.as(f.admin, "status").stdout
		assert.Regexp(c, `site north has these desktops too.*(only this|neither) site's can be used.*: alice|has set aside`, found)
	})
	if strings.Contains(found, "desktops too") { // the copy booted before the roster came, so it may have writes that the other lacks
		f.expect(0, "desktop", "choose", "alice", "south")
	}
	f.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, `has set aside .*alice \(at south\)`, f.as(f.admin, "status").stdout)
	})
	require.NotContains(t, f.expect(0, "desktop", "list", "--site", "north"), "alice")
	if strings.Contains(found, "neither site's") { // each heard of the other before either was held, and a held copy goes on a lease after its twin has gone (N6)
		f.eventually(func(c *assert.CollectT) {
			assert.Regexp(c, "alice +running", f.as(f.admin, "desktop", "list", "--site", "south").stdout)
			assert.NotContains(c, f.as(f.admin, "status").stdout, "ALARM south")
		})
	}
	require.Regexp(t, "alice +running", f.expect(0, "desktop", "list", "--site", "south"))
	f.expect(0, "site", "confirm", "north", "--restored")
	require.Zero(t, f.as(f.through("south/1", token), "desktop", "show", "alice").code)
}
