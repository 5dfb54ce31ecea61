package parallel

import (
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	countEvery = 2 * time.Millisecond

	// The kernel counts a core's busy time in ticks of 10 ms.
	useEvery = 100 * time.Millisecond

	// Cores that are busy for this part of the time may have threads waiting.
	fullAt = 0.9
)

// A load is what is known of the demand for the machine's cores.
type load struct {
	threads      int     // that can run, on any core
	cores        int     // that this process may use
	confined     bool    // the machine has others
	ours, others float64 // how many of each were lately busy
}

// onOurCores returns how many threads want this process's cores. Under a cpuset the kernel does not say, and it errs high.
func (l load) onOurCores() float64 {
	switch {
	case !l.confined:
		return float64(l.threads)
	case l.ours < fullAt*float64(l.cores):
		return min(l.ours, float64(l.threads))
	}
	return float64(l.threads) - l.others
}

// A gauge keeps a load up to date. Whatever it cannot read counts as idle.
type gauge struct {
	mu sync.Mutex
	load
	counted, measured time.Time
	times             map[int64]procfs.CPUStat // as measured
}

var machine gauge

// loadFile stays open, since opening it costs far more than reading it. It is nil if it cannot be opened, and then reads nothing.
var loadFile = sync.OnceValue(func() *os.File {
	f, _ := os.Open("/proc/loadavg")
	return f
})

// crowded reports whether so many other threads, for each of this process's cores, want one.
func crowded(perCore float64) bool {
	g := &machine
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.counted) >= countEvery {
		g.count()
	}
	if g.measured.IsZero() || g.confined && time.Since(g.measured) >= useEvery {
		g.measure()
	}
	return g.onOurCores()-1 >= perCore*float64(g.cores)
}

// Idle reports whether half of the cores have nothing to do, so that work which could be left undone costs nobody anything.
// Tests that share a machine replace it.
var Idle = func() bool { return !crowded(0.5) }

// Busy reports whether over half of the cores have been in use, since about the last call.
func Busy() bool {
	g := &machine
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.measured) >= useEvery {
		g.measure()
	}
	return g.ours > float64(g.cores)/2
}

func (g *gauge) count() {
	var text [128]byte
	n, _ := loadFile().ReadAt(text[:], 0)
	var average float64
	g.counted, g.threads = time.Now(), 0
	_, _ = fmt.Sscanf(string(text[:n]), "%f %f %f %d/", &average, &average, &average, &g.threads)
}
