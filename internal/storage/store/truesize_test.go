package store

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// An overlay of 5 GiB on a disk of 60, in runs of 256 KiB that were written 16 KiB at a time.
const (
	diskPages   = 60 << 18
	runPages    = 64
	overlayRuns = 5 << 18 / runPages
	writePages  = 4
)

// BenchmarkTrueSize needs 8 GiB in TMPDIR, and for its hundred replicas 16 GiB of memory. Run it with -benchtime 1x.
func BenchmarkTrueSize(b *testing.B) {
	dir, random := b.TempDir(), rand.New(rand.NewPCG(1, 1))
	open := func(b *testing.B) *Store {
		s, err := Open(vfs.OS, dir, diskPages)
		require.NoError(b, err)
		return s
	}
	runs, s := random.Perm(diskPages/runPages - 1)[:overlayRuns], open(b)
	blocks := func(run, from, count int) (blocks []Block) {
		for i := from; i < from+count; i++ {
			hash := page.Hash{1, byte(random.Uint32()), byte(random.Uint32())}
			blocks = append(blocks, Block{page.Number(runs[run]*runPages + runPages/10 + i), hash, contents[rawContent]})
		}
		return blocks
	}
	for i := 0; i < overlayRuns*runPages; i += writePages {
		put(b, s, blocks(i/runPages, i%runPages, writePages)...)
	}
	require.NoError(b, s.Sync())
	require.NoError(b, s.Close())

	b.Run("open cold", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			evict(b, dir)
			b.StartTimer()
			s := open(b)
			s.Tree()
			require.NoError(b, s.Close())
		}
	})
	b.Run("open a hundred", func(b *testing.B) {
		for b.Loop() {
			before, stores := heap(), make([]*Store, 100)
			var openers errgroup.Group
			for i := range stores {
				openers.Go(func() (err error) {
					if stores[i], err = Open(vfs.OS, dir, diskPages); err == nil { // they share the folder, and none writes
						stores[i].Tree()
					}
					return err
				})
			}
			require.NoError(b, openers.Wait())
			b.ReportMetric(float64(heap()-before)/float64(len(stores))/(1<<20), "MiB-each")
			for _, s := range stores {
				require.NoError(b, s.Close())
			}
		}
	})

	s = open(b)
	defer s.Close()
	hot := func(from, count int) []Block { return blocks(10*random.IntN(overlayRuns/10), from, count) }
	small := func() []Block { return hot(random.IntN(runPages), 1) }
	b.Run("write", func(b *testing.B) { timeWrites(b, s, small) })
	for before := int64(0); s.Bytes() > before; { // until compaction has begun
		before = s.Bytes()
		put(b, s, hot(0, runPages)...)
	}
	b.Run("write with compaction", func(b *testing.B) { timeWrites(b, s, small) })
}

// timeWrites syncs 50,000 Appends one at a time, and tidies beside them as a replica does.
func timeWrites(b *testing.B, s *Store, next func() []Block) {
	var tidier sync.WaitGroup
	defer tidier.Wait()
	due := make(chan struct{}, 1)
	defer close(due)
	tidier.Go(func() {
		for range due {
			for more := true; more; {
				var err error
				more, err = s.Tidy()
				assert.NoError(b, err)
			}
		}
	})
	var waits []time.Duration
	for b.Loop() {
		for range 50_000 {
			start := time.Now()
			require.NoError(b, s.Append(next(), stampOf(1)))
			require.NoError(b, s.Sync())
			if waits = append(waits, time.Since(start)); s.Untidy() && len(due) == 0 {
				due <- struct{}{}
			}
		}
	}
	slices.Sort(waits)
	for name, rank := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p99.9-µs": 0.999, "max-µs": 1} {
		b.ReportMetric(float64(waits[int(rank*float64(len(waits)-1))].Microseconds()), name)
	}
}

func heap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// evict drops a folder's synced files from the page cache.
func evict(b *testing.B, dir string) {
	names, err := vfs.OS.List(dir)
	require.NoError(b, err)
	for _, name := range names {
		f, err := os.Open(filepath.Join(dir, name))
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, f.Close())
	}
}
