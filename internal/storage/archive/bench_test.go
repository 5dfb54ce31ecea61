package archive

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

func filledRig(b *testing.B, pages int) *rig {
	r := newRig(b, vfs.OS, b.TempDir(), pages, 1)
	for first := 0; first < pages; first += 256 {
		blocks := make([]store.Block, 256)
		for i := range blocks {
			blocks[i] = r.block(first + i)
		}
		r.write(blocks...)
		r.tidy()
	}
	require.NoError(b, r.store.Sync())
	return r
}

// BenchmarkDay keeps 24 moments of 256 MiB, with 2% of the pages replaced between each two, ten times over.
func BenchmarkDay(b *testing.B) {
	const pages, changed, moments = 1 << 16, 1 << 16 / 50, 24
	for _, settles := range []bool{false, true} {
		b.Run(fmt.Sprint("settles=", settles), func(b *testing.B) {
			r, most := filledRig(b, pages), int64(0)
			for range moments {
				_, err := r.take(func() {})
				require.NoError(b, err)
				hot := r.rand.Perm(pages)[:changed]
				for i := range 10 * changed {
					r.write(r.block(hot[i%changed]))
					r.tidy()
				}
				if settles {
					require.NoError(b, r.archive.Settle(r.store, false))
				}
				most = max(most, r.space()-r.store.Bytes())
			}
			b.ReportMetric(float64(most>>20), "MiB-kept")
			b.ReportMetric(moments*changed*page.Size>>20, "MiB-changed")
		})
	}
}

// BenchmarkTake keeps two moments of 2 GiB, beside a writer that syncs each page.
func BenchmarkTake(b *testing.B) {
	r := filledRig(b, 1<<19)
	r.store.Tree() // a replica's is always hashed
	block := r.block(0)
	for _, which := range []string{"first", "next"} {
		var longest time.Duration
		var done atomic.Bool
		var writer sync.WaitGroup
		writer.Go(func() {
			for ; !done.Load(); block.Number++ {
				began := time.Now()
				r.write(block)
				require.NoError(b, r.store.Sync())
				longest = max(longest, time.Since(began))
			}
		})
		began := time.Now()
		_, err := r.take(func() {})
		b.ReportMetric(time.Since(began).Seconds()*1000, which+"-ms")
		done.Store(true)
		writer.Wait()
		require.NoError(b, err)
		b.ReportMetric(longest.Seconds()*1000, which+"-longest-write-ms")
	}
}
