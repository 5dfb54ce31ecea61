package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"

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
	// its time on collections. It gets at least busyRoom between them.
	busyPart = 50
	busyRoom = 128 << 20

	// On a machine that is short of cores, a collection takes half a second, and desktops' disk requests wait for most of that.
	// The daemon then gets up to strainedRoom, within a part of the node's memory and a part of what is available beyond keptFree.
	strainedRoom       = 1 << 30
	nodePart           = 32
	freePart, keptFree = 8, 8 << 30

	trimEvery = 10 * time.Second
	trimAbove = 32 << 20

	// Trimming a large heap takes longer, and may take this part of the time.
	trimPart = 100
)

// trimMemory keeps the daemon small between moves, until ctx ends. A quiet daemon allocates so little
// that the runtime alone would keep the buffers of past transfers for many minutes.
func trimMemory(ctx context.Context, memory uint64, moving func() bool) error {
	heap := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	growth, next, allocated := 0, time.Now(), uint64(0)
	var moved, busied, strained time.Time
	for clock.Sleep(ctx, time.Second) == nil {
		metrics.Read(heap)
		live := max(heap[3].Value.Uint64(), trimAbove)
		if moving() {
			moved = time.Now()
		}
		if heap[2].Value.Uint64()-allocated > live/busyPart {
			busied = time.Now()
		}
		if pace.Strained() {
			strained = time.Now()
		}
		was := growth
		switch {
		case time.Since(strained) < trimEvery:
			growth = growthUsual * max(1, int(roomUnderStrain(memory, available())/live))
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

// roomUnderStrain goes in steps of busyRoom, so that it seldom changes.
func roomUnderStrain(memory, available uint64) uint64 {
	room := min(strainedRoom, memory/nodePart, (max(available, keptFree)-keptFree)/freePart)
	return max(room/busyRoom, 1) * busyRoom
}

// available returns the bytes of the machine's memory that could be used without swapping, or zero if it cannot tell.
func available() uint64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	info, err := proc.Meminfo()
	if err != nil || info.MemAvailableBytes == nil {
		return 0
	}
	return *info.MemAvailableBytes
}
