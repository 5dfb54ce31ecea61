//go:build external

package e2e

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestTheConsoleTakesASnapshotAndRollsBack(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: []testbed.Site{{Name: north, Nodes: 3}, {Name: west, Nodes: 3}}, Loopback: true})
	m := w.idle("ann").open(baseImage(baseKey))
	m.scribble()
	first := slices.Clone(m.want)
	b := w.openConsole(startChromium(t), w.relay(w.on(desk).command(t.Context(), "console"))())
	b.shows("sites", "2 of 2")
	b.visit("#desktop?name=ann")
	b.has("#snapshots", "none yet")
	b.press("#take", kb.Enter)
	b.press("#snapshot", "first"+kb.Enter)
	b.has("#toast", "Took ann@first")
	b.has("#snapshots", "first.*named.*north")
	m.scribble()
	b.press("#snapshots button", kb.Enter)
	b.has("#dialog", "power is cut")
	b.press("#confirm", kb.Enter)
	b.has("#toast", "To undo that, roll back to undo-")
	b.has("#snapshots", "undo-")
	b.screenshot("snapshots")
	m.reopen(first)
}

func TestSnapshotsMakeRoomForWritesUnderAnAlarm(t *testing.T) {
	const size = 352 * mib
	options := shaped(100)
	options.OwnDisks, options.DiskBytes = true, 512*mib
	w := newWorld(t, options)
	w.api = w.at("north/1")
	d := w.idle("hog")
	w.must("desktop", "stop", "hog")
	w.must("desktop", "set", "hog", "--disk", "352MiB")
	m := d.open(make([]byte, size))
	fill := func(bytes int) {
		for off := 0; off < bytes; off += mib {
			_, _ = rand.Read(m.want[off:][:mib])
			require.NoError(t, m.device.WriteAt(w.soon(), m.want[off:][:mib], int64(off)))
		}
	}
	for i := range 4 {
		fill(32 * mib)
		w.must("snapshot", "take", "hog", fmt.Sprint("s", i))
	}
	fill(size) // which does not fit beside them
	w.alarm(north, "has dropped . of its copies of snapshots")
	w.alarm(north, d.show().GetHost()+" is short of disk space")
	require.Contains(t, w.fails(refused, "snapshot", "take", "hog", "more"), "short of disk space")
	m.compare()
}

func TestALostDesktopsSnapshotsKeepItsNameUntilTheyAreDiscarded(t *testing.T) {
	w := onSmallDisks(t, 3)
	w.api = w.at("west/1")
	d := w.idle("ann")
	move(d, south)
	d.checkpointed(north, time.Time{})
	w.must("snapshot", "take", "ann", "last")
	d.historyIsSafe()
	w.crowd(keptFree-4*mib, w.Nodes(north)...)
	w.eventually(func(c *assert.CollectT) { assert.Empty(c, d.show().GetOffsite().GetSite()) })
	w.must("image", "push", "base", "--site", "west")
	w.hit(w.Kill, w.Nodes(south)...)
	w.must("site", "declare-lost", "south", "--yes")

	create := []string{"desktop", "create", "ann", "--image", "base", "--site", "west", "--memory", "1MiB", "--workload", "off"}
	require.Contains(t, w.fails(refused, create...), "has snapshots at north")
	w.must("desktop", "recover", "ann", "--discard", "--yes")
	w.must(create...)
	w.eventually(func(c *assert.CollectT) {
		assert.Subset(c, slices.Concat(w.Nodes(south), w.Nodes(west)), w.having("ann"))
	})
}
