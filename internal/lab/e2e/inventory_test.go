//go:build long || external

package e2e

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/tunnel"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/inventory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestEveryEntryOfADataFolderHasAKindAndAnErasureReachesEach(t *testing.T) {
	w := twoSites(t)
	disk := baseImage(baseKey)
	imported := secret(disk, 7)
	w.must("desktop", "import", "alice", w.write("alice.raw", disk), "--on", "base", "--site", "north", "--memory", "1MiB", "--workload", "off")
	m := w.desktop("alice").open(disk)
	written := m.writeSecret(9)
	w.must("snapshot", "take", "alice", "kept")
	m.device.Close()
	move(m.desktop, west)
	w.must("desktop", "sleep", "alice")

	restart, data := w.hit(w.StopDaemon, "north/3"), w.nodes["north/3"].DataDir
	for _, folder := range []string{"restoring/desktops/alice.1", "aside/" + filepath.Base(m.album("north/1")) + "@unlisted-1-1"} {
		require.NoError(t, os.MkdirAll(filepath.Join(data, folder), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(data, folder, "1.seg"), written, 0o600))
	}
	found := map[*inventory.Kind]bool{}
	for _, node := range w.Nodes("") {
		for _, entry := range w.list(node, "") {
			kind := inventory.Of(filepath.Base(entry))
			require.NotNil(t, kind, "no kind claims %s", entry)
			found[kind] = true
		}
	}
	for _, kind := range inventory.Kinds {
		require.True(t, found[kind] || !kind.Personal, "the test must make %s", kind.Name)
	}
	restart()
	w.eventually(func(c *assert.CollectT) { assert.NoDirExists(c, inventory.Unpacking.In(data)) })

	w.must("desktop", "delete", "alice", "--keep", "0")
	w.waitsOn()
	require.Empty(t, w.having("alice", written, imported))
}

func TestASitesDrainWaitsUntilAnotherHasItsNamedSnapshots(t *testing.T) {
	w := twoSites(t)
	w.copyAhead(false, north, west)
	m := w.idle("alice").open(baseImage(baseKey))
	m.scribble()
	w.must("snapshot", "take", "alice", "kept")
	kept := slices.Clone(m.want)
	m.scribble()
	w.must("site", "drain", "north")
	w.on("north/1").must("snapshot", "clone", "alice", "kept", "copy")
	require.EqualValues(t, west, w.desktop("copy").show().GetSite())
	w.api = w.at("west/1")
	w.hit(w.Kill, w.Nodes(north)...)
	w.on("west/1").must("site", "declare-lost", "north", "--switched-off", "--yes", "--any-plan")
	m.readsAs("kept", kept)
}

func TestADrainedSitesCopyStillCountsAndGrowsOld(t *testing.T) {
	w := twoSites(t)
	w.must("offsite", "goal", "10s")
	m := w.idle("alice").open(baseImage(baseKey))
	w.must("site", "drain", "north")
	m.scribble()
	w.alarm(west, "off-site cop.*alice")
	require.Contains(t, w.log(cluster.Node(m.show().GetHost())), "will not keep a standby")
	require.EqualValues(t, north, m.show().GetOffsite().GetSite())
}

func TestALostDesktopsPlanNamesTheNodesThatDidNotAnswer(t *testing.T) {
	w := onLoopback(t)
	w.stranded("alice")
	w.hit(w.KillDaemon, w.Nodes(south)...)
	w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")
	w.hit(w.KillDaemon, "north/3")
	w.eventually(func(c *assert.CollectT) {
		assert.Contains(c, w.on(desk).run("desktop", "recover", "alice").stdout, "may have a later checkpoint or snapshot on north/3, which did not answer")
	})
}

func TestADesktopWhoseDiskIsServedIsNotPutToSleep(t *testing.T) {
	w := twoSites(t)
	m := w.idle("alice").open(baseImage(baseKey))
	m.scribble()
	require.Contains(t, w.fails(refused, "desktop", "sleep", "alice"), "its disk is served")
	m.scribble()
	m.compare()
}

func TestAClientThatComesBackToItsDiskWakesADesktopThatWasOrderedToSleep(t *testing.T) {
	w := twoSites(t)
	w.idle("alice")
	q := &apiv1.OpenDiskRequest{Name: "alice"}
	require.NoError(t, client.Bind(w.soon(), w.api, q))
	w.must("desktop", "sleep", "alice")
	_, err := w.api.Disk(w.soon(), "alice")
	require.ErrorContains(t, err, "is asleep", "a new client wakes nothing")
	q.Bookmark = ledger.Bookmark{}.String()
	device, err := nbd.Connect(w.soon(), func(ctx context.Context) (net.Conn, error) { return tunnel.Dial(ctx, w.api, q, func(string) {}) }, "")
	require.NoError(t, err)
	device.Close()
}

func TestANodeIsEmptiedAndRemovedWhileAnotherSiteIsSilent(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: []testbed.Site{{Name: north, Nodes: 4}, {Name: west, Nodes: 3}}, Loopback: true})
	away, waiting := w.idle("away"), w.idle("waiting")
	away.open(baseImage(baseKey)).scribble()
	w.must("snapshot", "take", "away", "kept")
	move(away, west)
	away.historyIsSafe()
	holders := away.snapshots(t)[0].GetNodes()
	leaving := cluster.Node(holders[slices.IndexFunc(holders, func(n string) bool { return n != "north/1" })])
	here := w.on("north/1")
	here.must("move", "waiting", string(leaving))

	w.api = w.at("north/1")
	w.hit(w.Kill, w.Nodes(west)...)
	here.must("move", "waiting", "west", "--detach")
	w.eventually(func(c *assert.CollectT) { // the signer, which would lock it out, is at west
		answer, err := w.api.StartDrain(w.soon(), &apiv1.StartDrainRequest{Target: string(leaving), Removing: true})
		require.NoError(c, err)
		assert.True(c, answer.GetDrain().GetDone(), "%v", answer)
	})
	moves := waiting.show().GetMoves()
	require.True(t, slices.ContainsFunc(moves, func(m *apiv1.Move) bool { return strings.HasPrefix(m.GetId(), "after-") && m.GetTo() == "west" }), "%v", moves)
}

func TestSnapshotsThatNoSiteClaimsAreListedUntilTheyAreRemoved(t *testing.T) {
	w := twoSites(t)
	w.copyAhead(false, north, west)
	w.idle("alice").open(baseImage(baseKey)).scribble()
	w.must("snapshot", "take", "alice", "kept")
	restart := w.hit(w.Kill, w.Nodes("")...)
	for _, node := range w.Nodes("") {
		require.NoError(t, os.Remove(filepath.Join(w.nodes[node].DataDir, "ledger")))
	}
	restart()
	for _, site := range []cluster.Site{north, west} {
		w.alarm(site, "has lost its ledger")
		w.must("site", "recover", string(site)+"/1", "--yes", "--any-plan")
	}
	w.alarm(north, "has snapshots of desktops that no site has.*/snapshots/alice")
	for _, node := range w.Nodes(north) {
		require.NoError(t, os.RemoveAll(inventory.Snapshots.In(w.nodes[node].DataDir)))
	}
	w.eventually(func(c *assert.CollectT) { assert.NotContains(c, w.on(desk).run("status").stdout, "snapshots") })
}

func TestAnOffsiteCopyCountsOnlyOnceTwoNodesHaveItsLayers(t *testing.T) {
	w := twoSites(t)
	w.copyAhead(false, north)
	disk := baseImage(baseKey)
	secret(disk, 7)
	w.must("desktop", "import", "alice", w.write("alice.raw", disk), "--on", "base", "--site", "north", "--memory", "1MiB", "--workload", "off")
	d := w.desktop("alice")
	layers := d.show().GetLayers()
	private, unblock := layers[len(layers)-1], map[cluster.Node]func(){}
	for _, node := range w.Nodes(west) {
		unblock[node] = w.blockLayer(private, []cluster.Node{node})
	}
	w.must("offsite", "goal", "10s")
	w.copyAhead(true, north)
	var keeper cluster.Node
	w.eventually(func(c *assert.CollectT) {
		standbys := decode(w.on(desk), new(apiv1.ListStandbysResponse), "desktop", "standbys", "alice").GetStandbys()
		require.Len(c, standbys, 1)
		keeper = cluster.Node(standbys[0].GetKeeper())
		require.NotEmpty(c, keeper)
	})
	unblock[keeper]()
	delete(unblock, keeper)
	w.eventually(func(c *assert.CollectT) {
		assert.True(c, slices.ContainsFunc(w.Nodes(""), func(n cluster.Node) bool { return strings.Contains(w.log(n), "only one node of site west") }))
	})
	require.Empty(t, d.show().GetOffsite().GetSite())

	for _, undo := range unblock {
		undo()
	}
	w.offsite(north, time.Now())
	require.GreaterOrEqual(t, len(slices.DeleteFunc(w.holders(private), func(n cluster.Node) bool { return n.Site() != west })), inventory.SafeCopies)
}

func TestASharedImageCannotBeMadeToGoWithOneDesktop(t *testing.T) {
	w := twoSites(t)
	_, err := w.api.CreateDesktop(w.soon(), &apiv1.CreateDesktopRequest{Name: "alice", Site: "north", Image: "base", PrivateImage: true, MemoryBytes: mib})
	require.ErrorContains(t, err, "image base is shared")
}
