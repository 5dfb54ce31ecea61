package standin

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
)

var memoryMiB = flag.Int64("memory-mib", 256, "the memory of the benchmarks' desktops")

// BenchmarkMove passes a desktop with the default profile from process to process.
func BenchmarkMove(b *testing.B) {
	r := observed(b, process.TrackKernel, *memoryMiB*mib, "")
	require.NoError(b, r.observer.SetFine("d", true))
	totals := map[string]float64{}
	since := func(name string, from, to clock.Time) { totals[name] += to.Sub(from).Seconds() * 1000 }
	source, epoch := r.create("first"), cluster.Epoch(1)
	run(source, epoch)
	started := r.next(source, probe.Started)
	b.ReportMetric(float64(r.next(source, probe.Ready).At.Sub(started.At)/time.Millisecond), "boot-ms")
	for range b.N {
		epoch++
		at := clock.Now()
		destination := r.create(fmt.Sprint(epoch))
		since("create-ms", at, clock.Now())

		at = clock.Now()
		r.pause(source)
		since("pause-ms", at, clock.Now())
		data, err := source.Memory().Data()
		require.NoError(b, err)
		content := make([]byte, 4096)
		for _, n := range data {
			require.NoError(b, source.Memory().Read(n, content))
			require.NoError(b, destination.Memory().Write(n, content))
		}
		r.copyDisk(source, destination)

		at = clock.Now()
		run(destination, epoch)
		source.Retire()
		started = r.next(destination, probe.Started)
		since("resume-ms", at, started.At)
		since("hash-ms", started.At, r.next(destination, probe.Arrived).At)
		progress := r.next(destination, probe.Beat).Progress
		totals["speed-%"] += 100 * float64(progress.Done-started.Progress.Done) / float64(progress.Scheduled-started.Progress.Scheduled)
		<-source.Done()
		require.NoError(b, source.Close())
		source = destination
	}
	for name, total := range totals {
		b.ReportMetric(total/float64(b.N), name)
	}
}
