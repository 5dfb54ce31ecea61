//go:build external

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// A QEMU that is missing is known at once. One that is there and does not start is found out by the first desktop that needs it.
func TestVirtualMachinesGoToTheNodesWhoseQEMUStarts(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, FailoverAfter: failoverAfter})
	program := func(node cluster.Node) string {
		return filepath.Join(w.dir, "qemu-"+string(node.Site())+filepath.Base(string(node)))
	}
	install := func(script string, nodes ...cluster.Node) {
		for _, node := range nodes {
			// A shell writes it, since a file that this process has open for writing cannot be run while another test forks.
			require.True(t, w.tool("sh", "-c", `printf '#!/bin/sh\n%s\n' "$1" >"$0.new" && chmod +x "$0.new" && mv "$0.new" "$0"`, program(node), script))
		}
	}
	const works, broken = "exec " + emulator + ` "$@"`, "echo unsupported machine type >&2; exit 1"
	install(broken, "north/2", "south/1", "south/2")
	install(works, "north/3", "south/3")
	for _, node := range append(w.Nodes(north), w.Nodes(south)...) {
		path := config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), node)
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "qemu = %q\n%s", program(node), w.read(path)), 0o600))
		w.restart(node)
	}
	w.whole()
	d := w.desktop("ann")
	runsOn := func(node cluster.Node) {
		t.Helper()
		w.eventually(func(c *assert.CollectT) {
			assert.EqualValues(c, node, d.show().GetHost())
			assert.Regexp(c, "running", w.must("desktop", "show", d.name))
			assert.NotEmpty(c, w.qemusOn(node))
		})
	}
	create := func(name string) []string {
		return []string{"desktop", "create", name, "--image", "base", "--guest", "qemu", "--cpus", "1", "--memory", "96MiB", "--site", "north"}
	}

	w.on("north/3").must(create(d.name)...) // which lands on north/1 or north/2 first
	runsOn("north/3")
	w.on("north/1").must(create("bob")...)
	w.must("desktop", "delete", "bob")

	require.Contains(t, w.must("move", d.name, "south", "--dry-run"), "south/3")
	require.Contains(t, w.fails(refused, "move", d.name, "south/1"), "unsupported machine type")
	w.must("move", d.name, "south")
	runsOn("south/3")
	w.alarm(south, "no other node could run these if their host failed")

	install(works, "south/2")
	w.must("node", "drain", "south/3")
	runsOn("south/2")
	w.must("node", "undrain", "south/3")
	w.whole()
	revive := w.hit(w.Kill, "south/2")
	runsOn("south/3")
	revive()
	w.whole() // or the start below could find south/2 still gone, and rightly be refused

	w.must("desktop", "stop", d.name, "--force")
	require.NoError(t, os.Remove(program("south/3")))
	w.must("desktop", "start", d.name)
	runsOn("south/2")

	require.NoError(t, os.Remove(program("north/3")))
	require.Contains(t, w.on("north/2").fails(refused, create("cy")...), "the emulator does not start")
}
