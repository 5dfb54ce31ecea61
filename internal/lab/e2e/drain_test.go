//go:build long || external

package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

const usage = 2

// waitsFor repeats a drain's command until it names an obstacle.
func (w *world) waitsFor(pattern string, command ...string) {
	w.t.Helper()
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, "waiting: .*"+pattern, w.on(desk).run(append(command, "--detach")...).stdout)
	})
}

// hosted counts a site's desktops by host.
func (w *world) hosted(site cluster.Site) map[cluster.Node]int {
	hosts := map[cluster.Node]int{}
	for _, d := range decode(w.on(desk), new(apiv1.ListDesktopsResponse), "desktop", "list", "--site", string(site)).GetDesktops() {
		hosts[cluster.Node(d.GetHost())]++
	}
	return hosts
}

func TestANodeOfAFullSiteIsDrainedByLiveMoves(t *testing.T) {
	sites := threeSites()
	sites[0].Memory = 6 * mib
	w := newWorld(t, testbed.Options{Sites: sites, Loopback: true})
	d := w.boot("alice", light())
	for i := range 5 {
		w.must("desktop", "create", fmt.Sprint("d", i), "--image", "base", "--site", "north", "--memory", "2MiB", "--workload", "off")
	}
	node := d.host()
	other := w.others(node)[0]
	require.Contains(t, w.fails(usage, "node", "drain", "north"), "SITE/NAME")
	require.Contains(t, w.fails(refused, "node", "remove", string(node), "--yes"), "needs 3 nodes")

	require.Contains(t, w.must("node", "drain", string(node)), "is empty")
	require.NotContains(t, w.hosted(north), node)
	require.Regexp(t, string(node)+" +up, drained", w.must("status"))
	require.Contains(t, w.fails(refused, "move", "alice", string(node)), "is being drained")
	require.Contains(t, w.fails(refused, "move", "alice", string(node), "--dry-run"), "is being drained")
	w.eventually(func(c *assert.CollectT) {
		assert.NotEqualValues(c, node, decode(w.on(desk), new(apiv1.StatusResponse), "status", "--site", "north").GetSites()[0].GetLeader())
	})

	w.waitsFor("no other node .* has 2.0 MiB of memory free", "node", "drain", string(other))
	w.must("node", "undrain", string(node))
	w.must("node", "drain", string(other))
	require.NotContains(t, w.hosted(north), other)
	d.writes()
	d.judge()
	require.Zero(t, d.reboots())
}

func TestASiteDrainOutlivesItsDaemonsAndSaysWhatItWaitsFor(t *testing.T) {
	sites := threeSites()
	sites[1].Memory = mib // too little for alice
	w := newWorld(t, testbed.Options{Sites: sites, Loopback: true})
	d, pinned, stopped := w.boot("alice", light()), w.idle("bob"), w.idle("carol").open(baseImage(baseKey))
	stopped.scribble()
	w.must("desktop", "stop", "carol")
	w.must("desktop", "pin", "bob")
	w.importBase(west)
	w.must("desktop", "create", "dave", "--image", "base", "--site", "west", "--memory", "1MiB", "--workload", "off")

	w.must("moves", "pause", "--site", "north")
	toSouth := []string{"site", "drain", "north", "--to", "south"}
	w.waitsFor("moves are paused", toSouth...)
	for _, node := range w.Nodes(north) {
		w.hit(w.KillDaemon, node)()
		require.NoError(t, w.WaitReady(w.soon()))
	}
	w.must("moves", "resume")
	w.eventually(func(c *assert.CollectT) {
		drains, err := w.api.ListDrains(w.soon(), &apiv1.ListDrainsRequest{Site: "north"})
		require.NoError(c, err)
		require.Regexp(c, "pinned.*: bob.*site south is full.*: alice", fmt.Sprint(drains))
	})
	require.Contains(t, w.fails(refused, "move", "dave", "north"), "site north is being drained")
	require.Contains(t, w.fails(refused, "desktop", "create", "late", "--image", "base", "--site", "north"), "site north is being drained")

	w.must("desktop", "unpin", "bob")
	require.Contains(t, w.must("site", "drain", "north"), "north is empty")
	require.Equal(t, west, d.host().Site())
	require.NotEqualValues(t, north, pinned.show().GetSite())
	stopped.compare()

	w.must("site", "undrain", "north")
	move(d, north)
	d.judge()
	require.Zero(t, d.reboots())
}

func TestARemovedNodeGivesUpAllThatItHeld(t *testing.T) {
	sites := threeSites()
	sites[0].Nodes = 4
	w := newWorld(t, testbed.Options{Sites: sites, Loopback: true})
	node := cluster.Node(decode(w.on(desk), new(apiv1.StatusResponse), "status", "--site", "north").GetSites()[0].GetLeader())
	d, disk, away := w.boot("alice", light()), w.idle("bob").open(baseImage(baseKey)), w.idle("carol").open(baseImage(baseKey))
	disk.scribble()
	away.scribble()
	for _, name := range []string{"alice", "bob", "carol"} {
		w.must("move", name, string(node))
	}
	move(disk.desktop, w.others(node)[0])
	move(away.desktop, south)
	require.Contains(t, w.must("node", "remove", string(node)), "Nothing has changed")
	require.Equal(t, node, d.host())

	w.retire(node)
	status := decode(w.on(desk), new(apiv1.StatusResponse), "status", "--site", "north").GetSites()[0]
	require.Zero(t, status.GetDegradedDesktops())
	for _, n := range status.GetNodes() {
		require.True(t, n.GetVoter(), n.GetName())
	}
	move(away.desktop, north)
	away.compare()
	disk.compare()
	d.judge()
	require.Zero(t, d.reboots())
	require.Contains(t, w.fails(refused, "node", "remove", string(d.host()), "--yes"), "would be left with 2")
}
