package machine

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
)

// A fragile emulator ends if it is stopped with some twenty requests unanswered. The daemon sees at most sixteen of them.
const (
	manyRequests = 8
	crowdedFor   = time.Second // after it had so many
)

// Emulator returns nil for a nil machine, and for a guest whose memory always holds all its state.
func (m *Machine) Emulator() (e guest.Emulator) {
	if m != nil {
		e, _ = m.Guest.(guest.Emulator)
	}
	return e
}

// Stoppable returns guest.ErrDiskBusy if a pause or a checkpoint now could end the guest's process. The machine may be nil.
func (m *Machine) Stoppable() error {
	if e := m.Emulator(); e == nil || !e.Fragile() || !m.requests.crowded() {
		return nil
	}
	return fmt.Errorf("%w: %w, and would not outlive a stop with many requests in flight", guest.ErrDiskBusy, guest.ErrOldProcess)
}

// requests counts a guest's disk requests.
type requests struct {
	inFlight atomic.Int64
	many     atomic.Int64 // when there were last manyRequests, as a clock.Time
}

func (r *requests) crowded() bool {
	return r.inFlight.Load() >= manyRequests || clock.Now().Sub(clock.Time(r.many.Load())) < crowdedFor
}

func (r *requests) count(request func() error) error {
	r.inFlight.Add(1)
	err := request()
	if r.inFlight.Add(-1) >= manyRequests-1 {
		r.many.Store(int64(clock.Now()))
	}
	return err
}

// watched returns the guest's disk as it is to be served. The machine may be nil.
func (m *Machine) watched(device nbd.Device) nbd.Device {
	if e := m.Emulator(); e == nil || !e.Fragile() {
		return device
	}
	return countedDevice{device, &m.requests}
}

type countedDevice struct {
	nbd.Device
	requests *requests
}

func (d countedDevice) ReadAt(ctx context.Context, p []byte, off int64) error {
	return d.requests.count(func() error { return d.Device.ReadAt(ctx, p, off) })
}

func (d countedDevice) WriteAt(ctx context.Context, p []byte, off int64) error {
	return d.requests.count(func() error { return d.Device.WriteAt(ctx, p, off) })
}

func (d countedDevice) Zero(ctx context.Context, off, length int64) error {
	return d.requests.count(func() error { return d.Device.Zero(ctx, off, length) })
}
