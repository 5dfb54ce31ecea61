package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/pace"
)

const (
	// The heap may grow by so many percent between collections: as usual while it is small, or a move needs the CPU.
	growthTrimmed = 25
	growthUsual   = 100

	// Moves come in rushes, and each would pay to get back what a trim after the last had given away.
	quietFor = 15 * time.Second

	// A daemon that allocates this part of its live heap in a second, as it does while it copies ahead, would spend a fifth of
	// its time on collections. It gets at least busyRoom between them. So does one that is short of cores,
	// where a collection takes several hundred milliseconds and holds up whatever allocates meanwhile.
	busyPart = 50
	busyRoom = 128 << 20

	trimEvery = 10 * time.Second
	trimAbove = 32 << 20

	// Trimming a large heap takes longer, and may take this part of the time.
	trimPart = 100
)

// trimMemory keeps the daemon small between moves, until ctx ends. A quiet daemon allocates so little
// that the runtime alone would keep the buffers of past transfers for many minutes.
func trimMemory(ctx context.Context, moving func() bool) error {
	heap := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	growth, next, allocated := 0, time.Now(), uint64(0)
	var moved, busied time.Time
	for clock.Sleep(ctx, clock.UntilBeat(time.Second)) == nil {
		metrics.Read(heap)
		live := max(heap[3].Value.Uint64(), trimAbove)
		if moving() {
			moved = time.Now()
		}
		if heap[2].Value.Uint64()-allocated > live/busyPart || pace.Strained() {
			busied = time.Now()
		}
		was := growth
		switch {
		case time.Since(busied) < trimEvery:
			growth = growthUsual * max(1, int(busyRoom/live))
		case time.Since(moved) < quietFor || heap[0].Value.Uint64()+heap[1].Value.Uint64() < trimAbove:
			growth = growthUsual
		default:
			growth = growthTrimmed
		}
		allocated = heap[2].Value.Uint64()
		if growth != was { // setting it stops the world
			debug.SetGCPercent(growth)
		}
		if began := time.Now(); growth == growthTrimmed && began.After(next) {
			debug.FreeOSMemory()
			next = began.Add(max(trimEvery, trimPart*time.Since(began)))
		}
	}
	return nil
}
