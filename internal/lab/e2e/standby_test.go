//go:build long || external

package e2e

import (
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// little is more than a move sends to a standby that is up to date, and far less than a dense desktop's memory.
const little = uint64(mib)

// dense has a memory that no encoding can shrink, and leaves it alone.
func dense(memoryMiB float64) workload.Profile {
	p := light()
	p.MemoryMiB, p.MemoryMix, p.DirtyMiBS, p.DiskWriteKiBS = memoryMiB, workload.Mix{Random: 100}, 0, 64
	return p
}

func (w *world) copyAhead(on bool, sites ...cluster.Site) {
	for _, site := range sites {
		require.Regexp(w.t, "copy ahead +"+strconv.FormatBool(on), w.must("site", "uplink", string(site), "--copy-ahead="+strconv.FormatBool(on)))
	}
}

// shelvedAt returns the files in which a node keeps the desktop's memory, and their size.
func (d *desktop) shelvedAt(node cluster.Node) (files []string, bytes int64) {
	found, _ := filepath.Glob(filepath.Join(d.nodes[node].DataDir, "standbys", d.name+".*", "*"))
	for _, path := range found {
		if info, err := os.Stat(path); err == nil {
			files, bytes = append(files, path), bytes+info.Size()
		}
	}
	return files, bytes
}

// shelved returns those files of all the nodes of a site.
func (d *desktop) shelved(site cluster.Site) (files []string) {
	for _, node := range d.Nodes(site) {
		found, _ := d.shelvedAt(node)
		files = append(files, found...)
	}
	return files
}

// standsBy waits until a site has all of a dense desktop's memory on disk.
func (d *desktop) standsBy(site cluster.Site) {
	d.t.Helper()
	d.eventually(func(c *assert.CollectT) { assert.NotEmpty(c, d.memoryAt(site)) })
}

// leave takes a dense desktop to south, and returns the node that keeps its standby at north.
func (d *desktop) leave() (keeper cluster.Node) {
	d.t.Helper()
	keeper = d.host()
	require.Greater(d.t, move(d, south).GetBytesSent(), d.show().GetMemoryBytes()*9/10)
	d.standsBy(north)
	d.await("hash its cutover", func() bool { return !d.history.Hashing() }) // before any fault ends the process that it left
	return keeper
}

func TestADesktopLeavesAStandbyAndItsReturnSendsLittle(t *testing.T) {
	w := onLoopback(t)
	w.copyAhead(false, north, south)
	d := w.boot("alice", dense(8))
	keeper := d.leave()
	require.Equal(t, []string{"north"}, d.show().GetLikelySites())
	require.Less(t, move(d, north).GetBytesSent(), little)
	require.Equal(t, keeper, d.host())
	require.Less(t, move(d, south).GetBytesSent(), little)
	require.Equal(t, 3, d.judge().CutoversCompared)
}

func TestPrepareCopiesAheadUnlessEitherSiteForbidsIt(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", dense(8))
	require.Contains(t, w.fails(refused, "prepare", "bob", "south"), "bob")
	require.Contains(t, w.on(desk).run("prepare", "alice", "nowhere").stderr, "nowhere")
	nothingAt := func(site cluster.Site) {
		require.Never(t, func() bool { return len(w.stored(site, d.name)) > 0 }, 1500*time.Millisecond, 5*poll)
	}
	w.copyAhead(false, north)
	w.must("prepare", "alice", "south")
	nothingAt(south)
	w.copyAhead(false, south)
	w.copyAhead(true, north)
	nothingAt(south)
	w.copyAhead(true, south)
	d.standsBy(south)
	require.Len(t, d.runs(), 1, "it was never paused")
	require.Less(t, move(d, south).GetBytesSent(), little)

	w.copyAhead(false, west)
	w.must("prepare", "alice", "west")
	nothingAt(west)
	move(d, west) // the switch holds up no move
	require.Equal(t, 2, d.judge().CutoversCompared)
}

func TestAStandbyOutlivesItsNodeAndDamageCostsOnlyTime(t *testing.T) {
	w := onLoopback(t)
	w.copyAhead(false, north, south)
	for name, c := range map[string]struct {
		harm func(w *world, path string)
		most uint64 // that the return may send
	}{
		"a restart":     {func(*world, string) {}, little},
		"a rotten page": {func(w *world, path string) { w.flip(path, len(w.read(path))/8) }, little},
		"a bad header":  {func(w *world, path string) { w.flip(path, 1) }, 4*mib + little},
		"a lost folder": {func(w *world, path string) { require.NoError(w.t, os.RemoveAll(filepath.Dir(path))) }, 4*mib + little},
	} {
		w.each(name, func(w *world) {
			d := w.boot(newName(), dense(4))
			d.leave()
			d.mended("")
			holders := d.memoryAt(north)
			restart := w.hit(w.Kill, holders...)
			for _, node := range holders { // either would make up for the other
				files, _ := d.shelvedAt(node)
				c.harm(w, files[0])
			}
			restart()
			w.whole()
			require.Less(w.t, move(d, north).GetBytesSent(), c.most)
			require.Equal(w.t, 2, d.judge().CutoversCompared)
		})
	}
}

func TestALargeStandbyIsLoadedBeforeItsReturnAndGoesWithItsDesktop(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, LogLevel: slog.LevelDebug})
	p := light()
	p.MemoryMiB, p.MemoryMix = 512, workload.Mix{Zero: 99, Base: 0.5, Text: 0.5}
	d := w.boot("alice", p)
	loadedAfterLeaving := func(from, to cluster.Site) (held []string) {
		left := w.guests(from)
		move(d, to)
		w.eventually(func(c *assert.CollectT) {
			held = w.guests(from)
			assert.Len(c, held, 1)
			assert.NotEqual(c, left, held)
		})
		return held
	}
	first := d.host()
	held := loadedAfterLeaving(north, south)
	d.writes()
	loadedAfterLeaving(south, north)
	require.Equal(t, held, w.guests(north), "it runs in the process that was loaded ahead")
	require.Regexp(t, `"loaded a standby" desktop=alice pages=1\d{3} poured=1\d{3} `, w.log(first), "most of whose 1,350 pages came from the memory that it had left")
	require.Equal(t, 2, d.judge().CutoversCompared)
	w.flawless()

	w.must("desktop", "delete", "alice")
	w.eventually(func(c *assert.CollectT) { assert.Empty(c, w.guests("")) })
}

// flawless fails the test if a receiver rebuilt anything wrongly, even though it noticed.
func (w *world) flawless() {
	for _, node := range w.Nodes("") {
		require.NotRegexp(w.t, "do not match|checksums differ|malformed|cannot audit", w.log(node))
	}
}

func TestPagesGoThroughDataZerosAndDataWhileTheyAreSent(t *testing.T) {
	w := onLoopback(t)
	p := dense(4)
	p.DirtyMiBS, p.HotMiB, p.HotPercent, p.Zipf = 4, 0.125, 98, 0
	p.RewritePercent, p.RewriteMix = 50, workload.Mix{Zero: 50, Base: 10, OwnDisk: 10, Text: 10, Random: 20}
	d, disk := w.boot("alice", p), w.idle("bob").open(baseImage(baseKey))
	for _, site := range []cluster.Site{south, north, west, south, north} {
		d.writes()
		move(d, site)
		disk.scribble()
		move(disk.desktop, site)
		disk.compare()
	}
	require.Equal(t, 5, d.judge().CutoversCompared)
	w.flawless()
}

// fill writes noise over a range.
func (m *mirror) fill(off, length int64) {
	_, _ = m.source.Read(m.want[off:][:length])
	require.NoError(m.t, m.device.WriteAt(m.soon(), m.want[off:][:length], off))
}

func TestZerosReplaceAStandbysOldData(t *testing.T) {
	w := onLoopback(t)
	w.copyAhead(false, north, south)
	d, disk := w.boot("alice", dense(4)), w.idle("bob").open(baseImage(baseKey))
	disk.fill(baseBytes/2, baseBytes)
	d.leave()
	move(disk.desktop, south)

	wipe := dense(4)
	wipe.DirtyMiBS, wipe.HotPercent, wipe.RewritePercent, wipe.RewriteMix = 64, 0, 100, workload.Mix{Zero: 100}
	require.NoError(t, w.observer.SetProfile(d.name, wipe))
	clear(disk.want[:2*baseBytes])
	require.NoError(t, disk.device.Zero(w.soon(), 0, 2*baseBytes))
	d.writes()
	d.writes()
	require.Less(t, move(d, north).GetBytesSent(), little)
	require.Less(t, move(disk.desktop, north).GetBytesSent(), little)
	disk.compare()
	require.Equal(t, 2, d.judge().CutoversCompared)
	w.flawless()
}
