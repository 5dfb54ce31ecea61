package vnc

import (
	"flag"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

var recordings = flag.String("recordings", "", "a `pattern` of files, each with all that QEMU sent a viewer of raw 32-bit pixels")

// BenchmarkRecordings reports what each recording costs a viewer after its first picture.
func BenchmarkRecordings(b *testing.B) {
	paths, err := filepath.Glob(*recordings)
	require.NoError(b, err)
	for _, path := range paths {
		b.Run(filepath.Base(path), func(b *testing.B) {
			for b.Loop() {
				recording, err := os.Open(path)
				require.NoError(b, err)
				f := &feed{format: defaultFormat, zrle: true, copies: true, pacer: &pacer{text: rate.NewLimiter(rate.Inf, 0)}, events: make(chan event, 1)}
				r := f.reader(b.Context(), recording)
				var sizes []int
				for err = r.greeting(); err == nil; err = r.message() {
					sizes = append(sizes, cost((<-f.events).tiles))
				}
				require.ErrorIs(b, err, io.EOF)
				total := 0
				for _, size := range sizes[2:] {
					total += size
				}
				b.ReportMetric(float64(total)*8/1e6, "Mbit")
				b.ReportMetric(float64(len(sizes)-2), "frames")
				recording.Close()
			}
		})
	}
}
