//go:build long || external

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// wideNorth has five nodes at north, and no copying ahead, which would hide a loss.
func wideNorth(t *testing.T) *world {
	sites := threeSites()
	sites[0].Nodes = 5
	w := newWorld(t, testbed.Options{Sites: sites, Loopback: true, FailoverAfter: failoverAfter})
	w.copyAhead(false, north, south)
	return w
}

// bulky boots a dense desktop whose disk is as hard to send as its memory.
func (w *world) bulky() *desktop {
	p := dense(4)
	p.OverlayMiB, p.OverlayMix, p.DiskWriteKiBS = 2, p.MemoryMix, 16
	return w.boot(newName(), p)
}

// memoryAt returns the nodes of a site that have all of a dense desktop's memory on disk.
func (d *desktop) memoryAt(site cluster.Site) []cluster.Node {
	size := int64(d.show().GetMemoryBytes())
	return slices.DeleteFunc(d.Nodes(site), func(node cluster.Node) bool {
		_, bytes := d.shelvedAt(node)
		return bytes < size
	})
}

// mended waits until two nodes at north, other than the given one, have a standby's memory, and returns its keeper.
func (d *desktop) mended(without cluster.Node) (keeper cluster.Node) {
	d.t.Helper()
	d.eventually(func(c *assert.CollectT) {
		keeper = cluster.Node(d.standby(north).GetKeeper())
		holders := slices.DeleteFunc(d.memoryAt(north), func(n cluster.Node) bool { return n == without })
		assert.Len(c, holders, 2)
		assert.Contains(c, holders, keeper)
	})
	return keeper
}

func TestAStandbyOutlastsAnyOneNodeAndIsMendedInsideItsSite(t *testing.T) {
	w := wideNorth(t)
	for name, harm := range map[string]func(w *world, d *desktop, keeper cluster.Node){
		"its keepers lose their disks": func(w *world, d *desktop, keeper cluster.Node) {
			for range 2 {
				w.hit(w.Wipe, keeper)()
				w.whole()
				keeper = d.mended("")
			}
			require.Less(w.t, move(d, north).GetBytesSent(), little)
		},
		"its keeper is dead": func(w *world, d *desktop, keeper cluster.Node) {
			defer w.hit(w.Kill, keeper)()
			require.Less(w.t, move(d, north).GetBytesSent(), little)
		},
		"its keeper's files are gone": func(w *world, d *desktop, keeper cluster.Node) {
			require.NoError(w.t, os.RemoveAll(filepath.Join(w.nodes[keeper].DataDir, "standbys")))
			require.Less(w.t, move(d, north).GetBytesSent(), little)
		},
		"it comes to a node that has none of it": func(w *world, d *desktop, _ cluster.Node) {
			bare := slices.DeleteFunc(w.Nodes(north), func(n cluster.Node) bool { return len(w.list(n, "desktops/"+d.name+".*")) > 0 })
			require.Less(w.t, move(d, bare[0]).GetBytesSent(), little)
		},
	} {
		w.each(name, func(w *world) {
			d := w.bulky()
			d.leave()
			harm(w, d, d.mended(""))
			require.Equal(w.t, 2, d.judge().CutoversCompared)
		})
	}
	w.flawless()
}

func TestDrainsAndRemovalsSendNoStandbyAgain(t *testing.T) {
	w := wideNorth(t)
	away, here := w.bulky(), w.bulky()
	away.leave()
	here.leave()
	move(here, north)
	for _, node := range w.Nodes(north) {
		w.must("node", "drain", string(node))
		w.hit(w.Wipe, node)()
		w.whole()
		w.must("node", "undrain", string(node))
	}
	for range 2 {
		w.retire(away.mended(""))
	}
	require.Less(t, move(away, north).GetBytesSent(), little)
	require.Less(t, move(here, south).GetBytesSent(), little)
	away.judge()
	here.judge()
}

func TestADrainStartsFromTheHeirsCopyOfTheMemory(t *testing.T) {
	w := onLoopback(t)
	w.copyAhead(false, north, south)
	d := w.bulky()
	d.leave()
	d.mended("")
	move(d, north)
	w.eventually(func(c *assert.CollectT) { assert.Equal(c, north, d.host().Site()) }) // its own word may come after the API's
	host := d.host()
	w.on(host).must("node", "drain", string(host))
	drained := decode(w.on(host), new(apiv1.Move), "move", "watch", d.name)
	require.NotEmpty(t, drained.GetToNode())
	require.Less(t, drained.GetBytesSent(), little)
	require.Equal(t, 3, d.judge().CutoversCompared)
}

func TestANodeOverItsQuotaPassesAStandbyOn(t *testing.T) {
	w := wideNorth(t)
	d := w.bulky()
	keeper := d.leave()
	path := config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), keeper)
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "standby_quota = '1MiB'\n%s", w.read(path)), 0o600))
	w.hit(w.KillDaemon, keeper)()
	d.mended(keeper)
	w.eventually(func(c *assert.CollectT) { assert.NotContains(c, d.memoryAt(north), keeper) })
	require.Less(t, move(d, north).GetBytesSent(), little)
	require.Equal(t, 2, d.judge().CutoversCompared)
}
