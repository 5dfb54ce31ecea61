package qemu

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
)

// QEMU stops the processors first, and then hands over every request in its disk's queues, each write with its data.
// Nothing can cut that short, so the supervisor looks at those queues before it stops the machine.

const (
	// mostBacklog is about what QEMU hands over in 150 ms.
	mostBacklog = 192 * mib

	// largestRequest is Linux's. QEMU joins neighbours into larger ones.
	largestRequest = 1280 << 10

	queueLength = 256 // QEMU's, for each processor

	// askWithin is how long QEMU has to count its requests. A disk that has had none for as long is idle.
	askWithin = 50 * time.Millisecond
)

// traffic is what the supervisor sees of the disk's queues, which is their first few requests.
type traffic struct {
	inFlight atomic.Int64
	ended    atomic.Int64 // the last request, as a clock.Time
	size     atomic.Int64 // the data that recent requests have brought, on average
}

func (t *traffic) begin(data int) (end func()) {
	t.inFlight.Add(1)
	joined, size := max(data/largestRequest, 1), t.size.Load()
	for range joined {
		size += (int64(data/joined) - size) / 8
	}
	t.size.Store(size) // a request that a race leaves out hardly matters
	return func() {
		t.ended.Store(int64(clock.Now()))
		t.inFlight.Add(-1)
	}
}

func (t *traffic) moving() bool { return clock.Now().Sub(clock.Time(t.ended.Load())) < askWithin }

// stoppable returns guest.ErrDiskBusy if a stop now would be too long for a freeze.
func (v *supervisor) stoppable() error {
	if err := v.uefi.stoppable(); err != nil && v.running {
		return err
	}
	t := &v.disk.traffic
	size := t.size.Load()
	if !v.running || size*queueLength*int64(v.qemu.cpus) <= mostBacklog || t.inFlight.Load() == 0 && !t.moving() {
		return nil
	}
	counted := make(chan int64, 1)
	v.qemu.aside(func() { counted <- v.qemu.requests() })
	select {
	case n := <-counted:
		if n*size > mostBacklog {
			return fmt.Errorf("%w: %d requests of about %s each are in flight", guest.ErrDiskBusy, n, humanize.IBytes(uint64(size)))
		}
	case <-time.After(askWithin):
		if t.moving() { // otherwise QEMU is waiting for a disk that has stalled, and only a stop frees it
			return fmt.Errorf("%w: QEMU is too busy with large writes to count them", guest.ErrDiskBusy)
		}
	}
	return nil
}

// requests counts those that QEMU has taken from its disks' queues and has not answered. A QEMU that cannot tell has none.
func (e *emulator) requests() (count int64) {
	var devices []struct{ Path, Name string }
	_ = e.monitor.Execute("x-query-virtio", nil, &devices)
	for _, device := range devices {
		for queue := 0; device.Name == "virtio-blk" && queue < e.cpus; queue++ {
			var status struct{ Inuse int64 }
			if e.monitor.Execute("x-query-virtio-queue-status", qmp.Args{"path": device.Path, "queue": queue}, &status) != nil {
				break
			}
			count += status.Inuse
		}
	}
	return count
}
