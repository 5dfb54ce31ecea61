//go:build long || external

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

func TestASiteThatIsRestoredFromABackupDefersToTheOthers(t *testing.T) {
	w := twoSites(t)
	leaver := w.idle("leaver").open(baseImage(baseKey))
	visitor := w.idle("visitor").open(baseImage(baseKey))
	w.idle("erased")
	move(visitor.desktop, west)
	for _, node := range w.Nodes(north) {
		require.NoError(t, w.Snapshot(node))
	}
	move(leaver.desktop, west)
	leaver.scribble()
	visitor.scribble()
	move(visitor.desktop, north)
	w.must("desktop", "delete", "erased", "--keep", "0")
	w.eventually(func(c *assert.CollectT) {
		kept, _ := filepath.Glob(filepath.Join(w.nodes[desk].DataDir, "desktops", "visitor.*", "checkpoints", "*", "manifest"))
		assert.NotEmpty(c, kept)
	})
	w.whole()

	w.hit(w.Rollback, w.Nodes(north)...)()
	w.alarm(north, `has set aside .*leaver \(at west\)`)
	w.alarm(west, "desktop recover.*visitor")
	require.NotRegexp(t, "leaver|erased", w.must("desktop", "list", "--site", "north"))
	leaver.compare()
	require.Contains(t, w.fails(refused, "desktop", "create", "visitor", "--image", "base", "--site", "north", "--memory", "1MiB"), "desktop recover visitor")
	require.Regexp(t, "visitor +running", w.must("desktop", "recover", "visitor", "--yes", "--any-plan"))
	visitor.open(visitor.want).compare()
}

func TestAMoveThatWaitsForARestartedSitesReviewSaysSo(t *testing.T) {
	w := onLoopback(t)
	sites := ledger.State{Directory: ledger.Directory{Sites: []cluster.Site{north, south, west}}}
	name := newName()
	for !slices.Contains(sites.Registrars(name), south) {
		name = newName()
	}
	d := w.idle(name)
	w.whole()
	comeBack := w.restartBeside(south, w.Nodes(north)...)
	w.eventually(func(c *assert.CollectT) {
		got := w.on(desk).run("move", name, string(west), "--dry-run")
		assert.Contains(c, got.stdout+got.stderr, "to confirm that it still owns the desktop")
	})
	comeBack()
	move(d, west)
}

func TestAnOperatorBootsARestartedSitesDesktopsWhileAnotherIsOff(t *testing.T) {
	w := onLoopback(t)
	d := w.idle(newName())
	w.whole()
	comeBack := w.restartBeside(south, w.Nodes(north)...)
	w.alarm(north, "site recover north --not-restored")
	w.listed("waits for south to confirm")
	troubled, err := w.api.SearchDesktops(w.soon(), &apiv1.SearchDesktopsRequest{Site: "north", Filter: apiv1.DesktopFilter_DESKTOP_FILTER_TROUBLED})
	require.NoError(t, err)
	require.Len(t, troubled.GetDesktops(), 1)
	require.Contains(t, troubled.GetDesktops()[0].GetTrouble(), "site recover north --not-restored")
	require.Contains(t, w.must("site", "recover", "north", "--not-restored"), "though the site has not heard from south since it restarted")
	w.hit(w.Kill, w.Nodes(north)...)()
	w.alarm(north, "site recover north --not-restored")
	require.Contains(t, w.fails(refused, "site", "recover", "north", "--not-restored", "--yes"), "gives up more", "the plan was of another restart")
	w.must("site", "recover", "north", "--not-restored", "--yes")
	w.listed("running")
	require.Contains(t, w.on(desk).run("move", d.name, string(west), "--dry-run").stdout, "waits for south to confirm")
	comeBack()
	w.must("move", d.name, string(west))
}

func TestEveryNodeListsADesktopThatStandsStillForAReviewAsHeld(t *testing.T) {
	w := onLoopback(t)
	host := cluster.Node(w.idle(newName()).show().GetHost())
	w.whole()
	w.restartBeside(south, slices.DeleteFunc(slices.Clone(w.Nodes(north)), func(n cluster.Node) bool { return n == host })...)
	w.alarm(north, "these stand still")
	w.alarm(north, "most of the site's voters have restarted together")
	for _, node := range w.Nodes(north) {
		w.eventually(func(c *assert.CollectT) {
			assert.Regexp(c, "held .*waits for south", w.on(node).run("desktop", "list", "--site", "north", "--retry-for", "0s").stdout)
		})
	}
}

// restartBeside reboots nodes as a site goes off. They go first, so that theirs cannot have made the third site its only witness.
func (w *world) restartBeside(off cluster.Site, nodes ...cluster.Node) (comeBack heal) {
	restart := w.hit(w.Kill, nodes...)
	comeBack = w.hit(w.Kill, w.Nodes(off)...)
	restart()
	return comeBack
}

// listed waits until the list of north's desktops has the text.
func (w *world) listed(text string) {
	w.eventually(func(c *assert.CollectT) {
		assert.Contains(c, w.on(desk).run("desktop", "list", "--site", "north", "--retry-for", "0s").stdout, text)
	})
}

func TestASiteThatIsRestoredWithinOneEpochReplacesNoLaterCheckpoint(t *testing.T) {
	w := twoSites(t)
	alice := w.idle("alice").open(baseImage(baseKey))
	w.whole()
	for _, node := range w.Nodes(north) {
		require.NoError(t, w.Snapshot(node))
	}
	alice.scribble()
	written := time.Now()
	w.must("prepare", "alice", string(west))
	alice.checkpointed(west, written)

	w.hit(w.Rollback, w.Nodes(north)...)()
	w.listed("site west has a later checkpoint")
	w.alarm(north, "desktop start.*alice")
	w.alarm(west, "has set aside copies of disks that may be later.*alice")
	w.must("desktop", "start", "alice")
	w.must("move", "alice", string(west))
	var folders []string
	for _, node := range w.Nodes(west) {
		found, _ := filepath.Glob(filepath.Join(w.nodes[node].DataDir, "aside", "alice.*"))
		folders = append(folders, found...)
	}
	require.NotEmpty(t, folders)
	said := w.must("node", "export", folders[0], filepath.Join(w.dir, "alice.raw"))
	require.Contains(t, said, "it is a checkpoint, of the disk as it was at")
	require.NotContains(t, said, "position", "which is the standby's own")
}

func TestADiscardErasesNoDiskThatIsSetAside(t *testing.T) {
	w := twoSites(t)
	alice := w.idle("alice")
	written := time.Now()
	w.must("prepare", "alice", string(west))
	alice.checkpointed(west, written)
	boot := w.hit(w.Kill, w.Nodes(north)...)
	for _, node := range w.Nodes(north) {
		require.NoError(t, os.Remove(site.LedgerPath(w.nodes[node].DataDir)))
	}
	boot()
	w.eventually(func(c *assert.CollectT) {
		assert.Contains(c, w.on(w.Nodes(north)[0]).run("site", "recover", "north", "--retry-for", "0s").stdout, "north/1, north/2 and north/3 have no ledger")
	})
	w.must("site", "recover", "north", "--yes", "--any-plan")
	w.eventually(func(c *assert.CollectT) {
		assert.Contains(c, w.on(desk).run("desktop", "recover", "alice").stdout, "set aside on north/1, north/2, north/3")
	})
	require.Contains(t, w.on(desk).run("desktop", "recover", "alice", "--discard", "--yes", "--any-plan").stdout, "may be its latest")

	for _, node := range w.Nodes(north) {
		folders := w.list(node, "aside")
		require.Len(t, folders, 1)
		require.NoError(t, os.RemoveAll(folders[0]))
	}
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, "alice +discarded", w.on(desk).run("desktop", "recover", "alice", "--discard", "--yes", "--any-plan").stdout)
	})
}

func TestADesktopWhoseResizeARestoreHasUndoneStillMovesToItsStandby(t *testing.T) {
	w := onLoopback(t)
	d := w.idle(newName())
	alice := d.open(baseImage(baseKey))
	copyAhead := func() {
		alice.scribble()
		written := time.Now()
		w.must("site", "uplink", "north", "--copy-ahead")
		w.must("prepare", d.name, string(south))
		alice.checkpointed(south, written)
	}
	copyAhead()
	w.whole()
	for _, node := range w.Nodes(north) {
		require.NoError(t, w.Snapshot(node))
	}
	w.must("site", "uplink", "north", "--copy-ahead=false") // or the hint could level the standby before the writes end, and its next checkpoint would be a minute later
	w.must("desktop", "stop", d.name)
	w.must("desktop", "set", d.name, "--memory", "24MiB")
	w.must("desktop", "start", d.name)
	alice = d.open(alice.want)
	copyAhead()

	comeBack := w.hit(w.KillDaemon, w.Nodes(south)...)
	w.hit(w.Rollback, w.Nodes(north)...)()
	w.listed("waits for south to confirm")
	comeBack()
	w.listed("site south has a later checkpoint")
	w.must("desktop", "start", d.name)
	w.must("move", d.name, string(south))
}
