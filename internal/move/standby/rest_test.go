package standby

import (
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

func TestACopyAtRestHoldsNoCacheAndNoHashesOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pages = 1 << 15
		heap := func() int {
			synctest.Wait()
			var stats runtime.MemStats
			for range 3 { // which empties the pools
				runtime.GC()
			}
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc)
		}
		slow := vfs.AroundSyncs(memfs.New(), func(sync func() error) error { // so that pages come while others are stored
			time.Sleep(time.Millisecond)
			return sync()
		})
		m := emptyMemory(pages, func() (*store.Store, error) { return store.Open(slow, "/copy", pages) }, slog.Default())
		defer m.abandon()
		machines := hashtree.New(pages)
		var blocks []store.Block
		for n := range page.Number(pages) {
			machines.Set(n, page.Zero)
			blocks = append(blocks, store.Block{Number: n, Hash: page.Zero})
		}
		for batch := range slices.Chunk(blocks, leastCached) {
			m.change(batch, nil, time.Now())
			synctest.Wait()
		}
		time.Sleep(2 * quiet)
		m.given = m.Tree()
		before := heap()
		require.Zero(t, cap(m.fresh.pages))
		m.Share(machines)
		require.Less(t, heap(), before-pages*len(page.Zero)/2)
		require.Equal(t, machines.Root(), m.Tree().Root())
	})
}
