package standby

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// BenchmarkMendAtTrueSize passes 8 GiB, of which half holds a KiB of entropy a page, to an empty heir. It then passes a change to 1% of it.
func BenchmarkMendAtTrueSize(b *testing.B) {
	const pages, batch = 8 << 30 / page.Size, 1024
	img, source := testImage(b), rand.NewChaCha8([32]byte{})
	open := func(dir string) *Memory {
		s, err := store.Open(vfs.OS, dir, pages)
		require.NoError(b, err)
		m := storedMemory(s, discard)
		m.image.Store(img)
		return m
	}
	write := func(m *Memory, stride int) {
		numbers, hashes, content := make([]page.Number, batch), make([]page.Hash, batch), make([]byte, batch*page.Size)
		for n := 0; n+batch*stride <= pages; n += batch * stride {
			for i := range batch {
				_, _ = source.Read(page.At(content, i)[:1024])
				numbers[i], hashes[i] = page.Number(n+i*stride), page.Sum(page.At(content, i))
			}
			m.Put(numbers, hashes, content, time.Now())
		}
	}
	for b.Loop() {
		leader, dir := open(b.TempDir()), b.TempDir()
		for _, step := range []struct {
			stride int
			unit   string
		}{{2, "s/whole"}, {100, "s/change"}} {
			write(leader, step.stride)
			began := time.Now()
			heir := open(dir)
			require.NoError(b, copyTo(heir, leader, pages))
			require.NoError(b, heir.close())
			b.ReportMetric(time.Since(began).Seconds(), step.unit)
			b.ReportMetric(float64(heir.store.Load().Bytes())/1e9, "GB")
		}
		require.NoError(b, leader.close())
	}
}
