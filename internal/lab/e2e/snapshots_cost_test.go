//go:build long || external

package e2e

import (
	"crypto/rand"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

var historyMiB = flag.Int("history-mib", 0, "the overlay with which to measure what snapshots cost a writer")

func TestMeasureWhatSnapshotsCostAWriter(t *testing.T) {
	if *historyMiB == 0 {
		t.Skip("it is a measurement, which -history-mib asks for")
	}
	w := newWorld(t, testbed.Options{Sites: []testbed.Site{{Name: north, Nodes: 3}, {Name: west, Nodes: 3}}, Loopback: true})
	w.must("site", "uplink", "north", "--copy-ahead=false")
	w.api = w.at("north/1")
	d := w.idle("ann")
	w.must("desktop", "stop", "ann")
	w.must("desktop", "set", "ann", "--disk", fmt.Sprint(*historyMiB, "MiB"))
	m, chunk := d.open(nil), make([]byte, mib)
	fill := func(stride int) {
		for at := 0; at < *historyMiB; at += stride {
			_, _ = rand.Read(chunk)
			require.NoError(t, m.device.WriteAt(t.Context(), chunk, int64(at)*mib))
		}
	}
	beside := func(what string, work func()) {
		var done atomic.Bool
		var writer sync.WaitGroup
		var longest time.Duration
		writes := 0
		writer.Go(func() {
			for block := make([]byte, page.Size); !done.Load(); writes++ {
				_, _ = rand.Read(block)
				began := time.Now()
				assert.NoError(t, m.device.WriteAt(t.Context(), block, int64(writes%1000)*page.Size))
				longest = max(longest, time.Since(began))
			}
		})
		began := time.Now()
		work()
		took := time.Since(began)
		time.Sleep(5*time.Second - took) // in which the last peer copies it
		done.Store(true)
		writer.Wait()
		t.Logf("%s took %v, and the longest of %d writes %v", what, took, writes, longest)
	}
	fill(1)
	beside("nothing", func() {})
	beside("the first snapshot", func() { w.must("snapshot", "take", "ann", "first") })
	fill(10)
	beside("the next", func() { w.must("snapshot", "take", "ann", "next") })
	began := time.Now()
	w.must("snapshot", "rollback", "ann", "first")
	t.Logf("rolling a tenth back took %v", time.Since(began))
}
