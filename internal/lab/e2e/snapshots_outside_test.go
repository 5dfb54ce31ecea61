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

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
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

// hog returns a desktop that can fill most of its nodes' disks, and what writes to its first bytes.
func hog(t *testing.T, schedule config.Snapshots) (m *mirror, fill func(bytes int) error) {
	options := shaped(100)
	options.OwnDisks, options.DiskBytes, options.Snapshots = true, 512*mib, schedule
	w := newWorld(t, options)
	w.api = w.at("north/1")
	d := w.idle("hog")
	w.must("desktop", "stop", "hog")
	w.must("desktop", "set", "hog", "--disk", fmt.Sprint(hogSize/mib, "MiB"))
	m = d.open(make([]byte, hogSize))
	return m, func(bytes int) (err error) {
		for off := 0; off < bytes && err == nil; off += mib {
			_, _ = rand.Read(m.want[off:][:mib])
			err = m.device.WriteAt(w.soon(), m.want[off:][:mib], int64(off))
		}
		return err
	}
}

const hogSize = 352 * mib

func TestSnapshotsMakeRoomForWritesUnderAnAlarm(t *testing.T) {
	m, fill := hog(t, config.Snapshots{Every: config.Duration(2 * time.Second), Hourly: 100})
	for range 4 {
		require.NoError(t, fill(32*mib))
		filled := time.Now()
		m.eventually(func(c *assert.CollectT) {
			require.True(c, slices.ContainsFunc(m.snapshots(c), func(s *apiv1.Snapshot) bool { return s.GetTaken().AsTime().After(filled) }))
		})
	}
	require.NoError(t, fill(hogSize)) // which does not fit beside them
	m.alarm(north, `has dropped \d+ of its copies of snapshots`)
	m.alarm(north, m.show().GetHost()+" is short of disk space")
	require.Contains(t, m.fails(refused, "snapshot", "take", "hog", "more"), "short of disk space")
	m.compare()
}

func TestNamedSnapshotsOutlastAFullDiskAndDeletingThemEndsIt(t *testing.T) {
	m, fill := hog(t, config.Snapshots{})
	var first []byte
	for i := range 5 {
		require.NoError(t, fill(32*mib))
		if m.must("snapshot", "take", "hog", fmt.Sprint("s", i)); i == 0 {
			first = slices.Clone(m.want)
		}
	}
	filled := make(chan error, 1)
	go func() { filled <- fill(288 * mib) }() // which fits beside one of them
	m.alarm(north, "wait for room")
	require.Len(t, m.snapshots(t), 5)
	for i := 1; i < 5; i++ {
		m.must("snapshot", "delete", "hog", fmt.Sprint("s", i))
	}
	require.NoError(t, <-filled)
	m.compare()
	m.readsAs("s0", first)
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
	w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")

	create := []string{"desktop", "create", "ann", "--image", "base", "--site", "west", "--memory", "1MiB", "--workload", "off"}
	require.Contains(t, w.fails(refused, create...), "has snapshots at north")
	require.Contains(t, w.must("desktop", "recover", "ann"), "snapshot clone ann last NEW")
	lost := decode(w.on(desk), new(apiv1.Recoveries), "desktop", "recover", "ann").GetRecoveries()[0].GetLost()
	lost.Snapshot = nil // as if its holders had not answered
	_, err := w.api.RecoverDesktop(w.soon(), &apiv1.RecoverDesktopRequest{Desktop: lost, Discard: true})
	require.ErrorContains(t, err, "that the plan did not show")
	w.must("desktop", "recover", "ann", "--discard", "--yes", "--any-plan")
	w.must(create...)
	w.eventually(func(c *assert.CollectT) {
		assert.Subset(c, slices.Concat(w.Nodes(south), w.Nodes(west)), w.having("ann"))
	})
}

func TestASleeperWakesBeforeItsSaveCostsASnapshot(t *testing.T) {
	w := onSmallDisks(t, 3)
	d := w.boot("ann", light())
	w.must("desktop", "sleep", "ann")
	w.crowd(keptFree+8*mib, w.Nodes(north)...)
	d.isAwake()
	require.Contains(t, w.must("events", "--subject", "ann"), "needs the disk space of its saved memory")
	require.Contains(t, w.fails(refused, "desktop", "sleep", "ann"), "no room")
	require.Zero(t, d.reboots())
}
