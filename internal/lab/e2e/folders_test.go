//go:build long || external

package e2e

import (
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/page"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/node"
)

func twoSites(t *testing.T) *world {
	return newWorld(t, testbed.Options{Sites: []testbed.Site{{Name: north, Nodes: 3}, {Name: west, Nodes: 3}}, Loopback: true})
}

func TestADaemonRefusesFoldersThatAreNotItsOwn(t *testing.T) {
	w := twoSites(t)
	alice := w.idle("alice")
	before := alice.show()
	host := w.nodes[cluster.Node(before.GetHost())]
	refused := func(change func(*config.Node), why string) {
		t.Helper()
		cfg := w.nodes[desk]
		cfg.DataDir, cfg.RunDir = t.TempDir(), t.TempDir()
		change(&cfg)
		require.ErrorContains(t, node.Run(w.soon(), cfg, slog.New(slog.DiscardHandler), nil), why)
	}
	refused(func(cfg *config.Node) { cfg.RunDir = host.RunDir }, "each node needs a run_dir of its own")

	restart := w.hit(w.StopDaemon, host.Name)
	refused(func(cfg *config.Node) { cfg.RunDir = host.RunDir }, "holds the desktops of node "+string(host.Name))
	refused(func(cfg *config.Node) { cfg.DataDir = host.DataDir }, "is the data folder of node "+string(host.Name))
	require.NoError(t, os.Remove(filepath.Join(host.DataDir, "owner"))) // as an earlier release left it
	refused(func(cfg *config.Node) { cfg.DataDir = host.DataDir }, "its ledger does not have "+string(desk))
	restart()
	w.whole()
	require.Equal(t, before.GetEpoch(), alice.show().GetEpoch())
}

func TestDisksAreSavedFromASiteThatHasLostEveryLedger(t *testing.T) {
	w := twoSites(t)
	disk := w.idle("alice").open(baseImage(baseKey))
	disk.scribble()
	disk.compare()
	host := w.nodes[cluster.Node(disk.show().GetHost())]
	w.eventually(func(c *assert.CollectT) {
		labels, _ := filepath.Glob(filepath.Join(host.DataDir, "desktops", "alice.*", "label"))
		assert.Len(c, labels, 1)
	})
	restart := w.hit(w.StopDaemon, w.Nodes(north)...)
	for _, name := range w.Nodes(north) {
		require.NoError(t, os.Remove(filepath.Join(w.nodes[name].DataDir, "ledger")))
	}
	restart()
	w.alarm(north, "has lost its ledger.*site recover")
	require.Contains(t, w.must("site", "recover", "north/1", "--yes", "--any-plan"), "an empty one starts")
	w.alarm(north, string(host.Name)+" has set aside .*node export.*: alice")

	drain, err := w.at("north/1").StartDrain(w.soon(), &apiv1.StartDrainRequest{Target: string(north)})
	require.NoError(t, err)
	require.Contains(t, strings.Join(drain.GetDrain().GetCautions(), "\n"), "has set aside disks")
	w.must("site", "undrain", string(north))

	folders, err := filepath.Glob(filepath.Join(host.DataDir, "aside", "alice.*"))
	require.NoError(t, err)
	require.Len(t, folders, 1)
	file := filepath.Join(w.dir, "alice.raw")
	said := w.must("node", "export", folders[0], file)
	require.NotContains(t, said, "damaged")
	require.Regexp(t, `position is [1-9]\d*\.\d+\.[1-9]`, said)
	require.Equal(t, disk.want, w.read(file))

	moved := filepath.Join(t.TempDir(), "a", "b")
	require.NoError(t, os.CopyFS(moved, os.DirFS(folders[0])))
	require.Contains(t, w.on(desk).run("node", "export", moved, file+"2").stderr, "--layers")
	w.must("node", "export", moved, file+"2", "--layers", host.LayersDir())
	require.Equal(t, disk.want, w.read(file+"2"))
	base := filepath.Join(w.dir, "base.raw")
	w.must("node", "export", moved, file+"4", "--image", base)
	require.Equal(t, disk.want, w.read(file+"4"))
	require.Contains(t, w.on(desk).run("node", "export", moved, file+"5", "--image", file).stderr, "is not that layer")
	require.NoFileExists(t, file+"5")
	require.NoError(t, os.Remove(filepath.Join(moved, "label")))
	short := w.write("short.raw", w.read(base)[:page.Size]) // as if the disk had been grown from that
	grown := []string{"node", "export", moved, file + "6", "--image", short, "--format", "raw", "--unchecked"}
	require.Contains(t, w.on(desk).run(grown...).stderr, "give its size with --size")
	require.Contains(t, w.must(append(grown, "--size", strconv.Itoa(len(disk.want)))...), "could not be checked")
	require.Len(t, w.read(file+"6"), len(disk.want))
	require.Contains(t, w.on(desk).run("node", "export", moved, file+"3", "--image", base).stderr, "--unchecked")
	w.must("node", "export", moved, file+"3", "--image", base, "--unchecked")
	require.Equal(t, disk.want, w.read(file+"3"))

	for _, name := range w.Nodes(north) {
		require.NoError(t, os.RemoveAll(filepath.Join(w.nodes[name].DataDir, "aside")))
	}
	w.whole()
}

func TestADesktopThatCameAfterARunFolderWasEmptiedOutlivesItsDaemon(t *testing.T) {
	w := twoSites(t)
	witness := filepath.Join(w.nodes[desk].RunDir, "witness")
	w.eventually(func(c *assert.CollectT) { assert.FileExists(c, witness) })
	before := w.read(witness)
	for _, name := range []string{"marks", "witness"} {
		require.NoError(t, os.RemoveAll(filepath.Join(w.nodes[desk].RunDir, name)))
	}
	w.eventually(func(c *assert.CollectT) { assert.FileExists(c, witness) })
	d := w.idle("alice")
	w.must("move", d.name, string(desk))
	w.hit(w.KillDaemon, desk)()
	w.eventually(func(c *assert.CollectT) { assert.Contains(c, w.log(desk), "adopted=1") })
	w.whole()
	require.Equal(t, before, w.read(witness))
	require.Regexp(t, "alice +running +west +"+string(desk), w.must("desktop", "list"))
}

func TestNoDesktopRebootsWithItsDaemonAfterARunFolderWasEmptied(t *testing.T) {
	w := onLoopback(t)
	before, after := w.boot("before", light()), w.boot("after", light())
	host := before.host()
	move(after, south)
	run := w.nodes[host].RunDir
	for _, name := range []string{"guests", "marks", "generation", "owner", "debug", "witness"} {
		w.eventually(func(c *assert.CollectT) { assert.NoError(c, os.RemoveAll(filepath.Join(run, name))) }) // which fails if it is refilled meanwhile
	}
	w.eventually(func(c *assert.CollectT) {
		for _, name := range []string{"witness", "generation", "owner", "debug"} {
			assert.FileExists(c, filepath.Join(run, name))
		}
		marks, _ := filepath.Glob(filepath.Join(run, "marks", "before*"))
		assert.Len(c, marks, 1)
	})
	move(after, host)
	marks, _ := filepath.Glob(filepath.Join(run, "marks", "after*"))
	require.Len(t, marks, 1, "without its mark, it reboots if a peer has a write that its host had yet to store")
	w.hit(w.KillDaemon, host)()
	before.writes()
	after.writes()
	require.Zero(t, before.reboots()+after.reboots())
	before.judge()
	after.judge()
}

func TestANodeComesBackFromAPlannedRebootWhileAnotherIsDown(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	peers := w.others(d.host())
	w.hit(w.Kill, peers[0])
	w.eventually(func(c *assert.CollectT) { // in that node's own ledger
		status, err := w.Client(peers[1]).Status(t.Context(), &apiv1.StatusRequest{Site: string(north)})
		require.NoError(c, err)
		assert.Contains(c, strings.Join(status.GetSites()[0].GetAlarms(), "\n"), peers[0]+" is silent")
	})
	start := w.hit(w.StopDaemon, peers[1])
	require.NoError(t, os.Remove(filepath.Join(w.nodes[peers[1]].RunDir, "witness"))) // as a reboot does
	start()
	d.writes()
	move(d, south)
	require.Zero(t, d.reboots())
}
