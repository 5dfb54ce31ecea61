//go:build long || external

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// saves stops the nodes to copy their folders, and returns what puts those copies back.
func (f *fleet) saves(label string, nodes ...cluster.Node) (restore func(...cluster.Node)) {
	whileStopped := func(nodes []cluster.Node, change func(home string)) {
		f.stop(nodes...)
		for _, node := range nodes {
			change(f.machine(node).home)
			f.start(node)
		}
	}
	whileStopped(nodes, func(home string) { require.NoError(f.t, exec.Command("cp", "-a", home, home+label).Run()) })
	return func(nodes ...cluster.Node) {
		whileStopped(nodes, func(home string) {
			require.NoError(f.t, os.RemoveAll(home))
			require.NoError(f.t, os.Rename(home+label, home))
		})
	}
}

func TestAnOperatorChoosesBetweenTheCopiesThatTwoRestoresHaveLeft(t *testing.T) {
	f := newFleet(t)
	all := []cluster.Node{"north/1", "north/2", "north/3", "south/1", "south/2", "south/3"}
	f.add(all[1:]...)
	f.settled("south/1", 6)
	f.admin = f.through("north/1", f.admin)
	f.expect(0, "image", "import", f.write("base.raw", baseImage(baseKey)), "--name", "base", "--site", "north")
	f.expect(0, "desktop", "create", "alice", "--image", "base", "--memory", "1MiB", "--workload", "off", "--site", "north", "--user", "ann")
	f.expect(0, "desktop", "stop", "alice")
	before := f.saves(".before", all...)
	f.settled("south/1", 6)
	f.expect(0, "move", "alice", "south")
	after := f.saves(".after", all[3:]...)
	before(all...)
	f.answersForAdmin(all...) // since no site remembers who had been revoked
	f.eventually(func(c *assert.CollectT) { assert.Zero(c, f.as(f.admin, "desktop", "start", "alice").code) })
	f.expect(0, "desktop", "choose", "alice", "north")
	f.expect(0, "desktop", "assign", "alice", "--user", "bob", "--keep-memory")
	require.Contains(t, f.as(f.admin, "desktop", "choose", "alice", "south").stderr, "does not have it")

	after(all[3:]...)
	f.answersForAdmin(all[3:]...)
	f.eventually(func(c *assert.CollectT) {
		alarms := f.as(f.admin, "status").stdout
		assert.Regexp(c, "site south has these desktops too.*only this site's can be used.*desktop choose.*: alice", alarms)
		assert.Regexp(c, "site north has these desktops too.*only that site's can be used.*desktop choose.*: alice", alarms)
	})
	require.Regexp(t, "running.* north/", f.expect(0, "desktop", "list", "--site", "north"))
	require.Contains(t, f.expect(0, "desktop", "choose", "alice", "south"), "alice goes on at south")
	require.Contains(t, f.as(f.admin, "desktop", "choose", "alice", "south").stderr, "alice has no user")
	require.Regexp(t, "stopped.* south/", f.expect(0, "desktop", "list"))
	require.NotContains(t, f.expect(0, "desktop", "list", "--site", "north"), "alice")
	f.eventually(func(c *assert.CollectT) {
		aside, _ := filepath.Glob(filepath.Join(f.machine("north/1").home, "*", "aside", "alice.*@stale-*"))
		assert.Len(c, aside, 1)
		assert.NotContains(c, f.as(f.admin, "status").stdout, "has these desktops too")
	})
	f.expect(0, "desktop", "export", "alice", filepath.Join(f.dir, "alice.raw"))
}
