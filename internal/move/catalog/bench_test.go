package catalog

import (
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

const largeBlocks, realBlocks = 7153 * 2048, 2048

// hollow leaves a hole for all but a layer's first blocks.
type hollow struct{ io.WriterAt }

func (h hollow) WriteAt(p []byte, at int64) (int, error) {
	if at > 0 && at < layer.Offset(largeBlocks) {
		return len(p), nil
	}
	return h.WriterAt.WriteAt(p, at)
}

// listsLarge makes a layer of 60 GB that starts with the content. Its index and sketch are whole, and take 830 MB.
func (e *end) listsLarge(seed byte, content []byte) {
	file, err := os.Create(filepath.Join(e.layers, "new"))
	require.NoError(e.t, err)
	defer file.Close()
	w, hashes := layer.NewWriter(hollow{file}, largeBlocks, page.Absent), make([]page.Hash, realBlocks)
	table, others := noise(seed, mostBuckets*bucketSize/page.Size), noise(^seed, largeBlocks*len(page.Zero)/page.Size)
	for i := range hashes {
		hashes[i] = page.Sum(page.At(content, i))
		for _, a := range codec.AnchorsOf(page.At(content, i)) {
			if at := bucketOf(largeBlocks, a.Hash); at < mostBuckets {
				le.PutUint64(table[at*bucketSize:], uint64(i+1)<<32|uint64(uint32(a.Hash)))
			}
		}
	}
	for first := 0; first < largeBlocks; first += realBlocks {
		require.NoError(e.t, w.Add(page.Number(first), hashes, content))
		for i := range hashes {
			hashes[i] = page.Hash(others[(first+i)*len(page.Zero):])
		}
	}
	name, err := w.Finish()
	require.NoError(e.t, err)
	require.NoError(e.t, os.Rename(file.Name(), image.LayerPath(e.layers, name)))
	require.NoError(e.t, os.WriteFile(sketchPath(e.cfg.Dir, name), table, 0o600))
	e.public[name] = true
}

func resident(b *testing.B) float64 {
	debug.FreeOSMemory()
	self, err := procfs.Self()
	require.NoError(b, err)
	stat, err := self.Stat()
	require.NoError(b, err)
	return float64(stat.ResidentMemory()) / (1 << 20)
}

// BenchmarkTwentyLargeImages needs 17 GB in TMPDIR, and as much RAM.
func BenchmarkTwentyLargeImages(b *testing.B) {
	const images = 20
	e := newEnd(b, DefaultBudget)
	for i := range byte(images) {
		e.listsLarge(i, noise(100+i, realBlocks))
	}
	before, began := resident(b), time.Now()
	e.look(b.Context())
	for _, entry := range *e.entries.Load() {
		require.NoError(b, e.loadSketch(entry))
	}
	start, s := time.Since(began), e.sendsTo(e)
	sent, took := map[string]int{}, map[string]time.Duration{}
	for b.Loop() {
		for i := range byte(images) {
			same := noise(100+i, realBlocks)
			for kind, content := range map[string][]byte{"same": same, "shifted": same[7:], "new": noise(200+i, realBlocks)} {
				began := time.Now()
				sent[kind] += len(s.encode(content))
				took[kind] += time.Since(began)
			}
		}
	}
	pages := b.N * images * realBlocks
	for kind := range sent {
		b.ReportMetric(float64(sent[kind])/float64(pages), "B/"+kind+"-page")
		b.ReportMetric(float64(took[kind])/float64(pages), "ns/"+kind+"-page")
	}
	b.ReportMetric(start.Seconds(), "s-to-start")
	b.ReportMetric(resident(b)-before, "MiB-resident")
	s.Renew() // so that all is still held
}
