//go:build external

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// goneFrom waits until a site has neither the desktop's disk nor its memory.
func (d *desktop) goneFrom(site cluster.Site) {
	d.t.Helper()
	d.eventually(func(c *assert.CollectT) {
		files := d.shelved(site)
		assert.Empty(c, append(files, d.stored(site, d.name)...))
	})
}

func TestStandbysGoWithTheirDesktopEvenWhereNobodyHeardAtFirst(t *testing.T) {
	w := newWorld(t, shaped(100))
	d := w.boot("alice", dense(4))
	keeper := d.host()
	w.must("prepare", "alice", "south")
	d.standsBy(south)
	move(d, west)
	d.standsBy(north)

	restart, reconnect := w.hit(w.Kill, keeper), w.isolate(south)
	w.must("desktop", "delete", "alice", "--keep", "0")
	d.goneFrom(west)
	require.Len(t, w.stored(south, "alice"), 3)
	restart()
	d.goneFrom(north)
	listed := w.on(desk).run("desktop", "deleted")
	require.Equal(t, unreachable, listed.code)
	require.Regexp(t, `alice +(north, )?south `, listed.stdout)
	reconnect()
	w.waitsOn()
	require.Empty(t, w.having("alice"))
}

func TestStandbysAreEvictedByWorthAndNoMoveIsRefusedForIt(t *testing.T) {
	w := onLoopback(t)
	for _, node := range w.Nodes(south) {
		path := config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), node)
		require.NoError(t, os.WriteFile(path, slices.Concat([]byte("standby_quota = '5MiB'\n"), w.read(path)), 0o600))
	}
	w.hit(w.Kill, w.Nodes(south)...)()
	w.whole()
	withData := func(name string) *mirror {
		m := w.idle(name).open(baseImage(baseKey))
		m.fill(baseBytes, 3*mib)
		return m
	}
	likely, hinted, late := withData("alice"), withData("bob"), withData("carol")
	move(likely.desktop, south)
	move(likely.desktop, north)
	require.Len(t, w.stored(south, "alice"), 3)
	w.must("prepare", "bob", "south")
	likely.goneFrom(south)
	require.Len(t, w.stored(south, "bob"), 3)

	w.must("prepare", "carol", "south")
	w.eventually(func(c *assert.CollectT) {
		assert.Contains(c, w.log(cluster.Node(late.show().GetHost())), "no room within its quota")
	})
	require.Empty(t, w.stored(south, "carol"))
	require.Less(t, move(hinted.desktop, south).GetBytesSent(), little)
	for _, m := range []*mirror{late, likely} {
		move(m.desktop, south)
		m.compare()
	}
}

func TestCopyingAheadGetsPastADeadNode(t *testing.T) {
	w := onLoopback(t)
	w.hit(w.Kill, "south/3")
	var desktops []*desktop
	for range 10 { // each first tries a node at random
		d := w.idle(newName())
		w.must("prepare", d.name, "south")
		desktops = append(desktops, d)
	}
	for _, d := range desktops {
		w.eventually(func(c *assert.CollectT) { assert.Len(c, w.stored(south, d.name), 2) })
	}
}

func TestNothingOnTheWireGrowsWithUnchangedMemory(t *testing.T) {
	const pages = 512 * mib / page.Size
	w := newWorld(t, shaped(slowMbit))
	w.copyAhead(false, north, south)
	p := dense(512)
	p.MemoryMix, p.DiskWriteKiBS = workload.Mix{Base: 100}, 16
	d := w.boot("alice", p)
	move(d, south)
	for _, site := range []cluster.Site{north, south} {
		before := w.carried(south)
		move(d, site)
		require.Less(t, w.carried(south)-before, int64(4*pages), "an eighth of a hash for each page, both ways and headers included")
		w.hit(w.KillDaemon, d.host())() // so that the next sender knows nothing of the standby
		w.whole()
	}
	require.Equal(t, 3, d.judge().CutoversCompared)
}

func TestAnInterruptedTransferResumesWhereItStopped(t *testing.T) {
	const size = 12 * mib
	w := newWorld(t, shaped(slowMbit))
	w.copyAhead(false, north, south)
	for name, interrupt := range map[string]func(*desktop){
		"cancelled":        func(d *desktop) { d.must("move", "cancel", d.name) },
		"superseded":       func(d *desktop) { request(d, south) },
		"sender restarted": func(d *desktop) { d.hit(d.KillDaemon, d.host())() },
	} {
		w.each(name, func(w *world) {
			d := w.boot(newName(), dense(size/mib))
			before := w.carried(south)
			request(d, south)
			w.eventually(func(c *assert.CollectT) { assert.Greater(c, w.carried(south)-before, int64(size*2/3)) })
			interrupt(d)
			require.Less(w.t, move(d, south).GetBytesSent(), uint64(size*2/3))
			require.Less(w.t, w.carried(south)-before, int64(size*3/2))
			d.judge()
		})
	}
}

func TestReplicasAreCompactedDuringMoves(t *testing.T) {
	w := newWorld(t, shaped(slowMbit))
	disk := w.idle("alice").open(baseImage(baseKey))
	for _, site := range []cluster.Site{south, north} {
		disk.fill(0, 12*mib)
		oldest, err := filepath.Glob(filepath.Join(w.nodes[cluster.Node(disk.show().GetHost())].DataDir, "desktops", "alice.*", "disk", "*"))
		require.NoError(t, err)
		var moved atomic.Bool
		var writer sync.WaitGroup
		release := disk.hold()
		id := request(disk.desktop, site)
		writer.Go(func() { // the same bytes again leave garbage, and nothing more to send
			for off := 0; !moved.Load() && t.Context().Err() == nil; off = (off + mib/4) % (12 * mib) {
				assert.NoError(t, disk.device.WriteAt(t.Context(), disk.want[off:][:mib/4], int64(off)))
			}
		})
		t.Cleanup(writer.Wait)
		w.eventually(func(c *assert.CollectT) { assert.NoFileExists(c, oldest[0]) })
		release()
		disk.ends(id, arrived)
		moved.Store(true)
		writer.Wait()
		disk.compare()
	}
	w.flawless()
}
