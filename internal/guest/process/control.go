package process

import (
	"context"
	"sync/atomic"
	"unsafe"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/port"
)

// A Control is one side's hold on what a daemon steers a guest through.
type Control struct {
	*controlPage
	bell bell
}

// A controlPage is mapped by both sides, so what one daemon has stored is there for the next.
// All zeros is paused, with no lease and no epoch. Its layout is part of handoverVersion.
type controlPage struct {
	// Written by the daemon.
	until   atomic.Int64  // the lease, as a clock.Time
	epoch   atomic.Uint64 // a cluster.Epoch
	command atomic.Uint32 // counts resumes and pauses in turn, so it is even while paused
	retired atomic.Uint32 // non-zero for good

	// Written by the guest: the last pause command for which it has stopped, drained its
	// disk requests and saved its state. That is already so of command 0.
	still atomic.Uint32

	requests [requests]struct{ asked, done atomic.Uint32 } // counted by the daemon, and by the guest
}

// A Request is something that a daemon asks of a guest.Emulator, and waits for.
type Request int

// The requests are named for that interface's methods.
const (
	Checkpoint Request = iota
	Restore
	requests
)

func newControl(m *memory.Mapping, b bell) Control {
	return Control{(*controlPage)(unsafe.Pointer(&m.Bytes[0])), b}
}

func paused(command uint32) bool { return command%2 == 0 }

// setPaused issues a command, unless the last one was the same.
func (c Control) setPaused(want bool) {
	for {
		old := c.command.Load()
		if paused(old) == want || c.command.CompareAndSwap(old, old+1) {
			break
		}
	}
	c.bell.ring()
}

// lease wakes the guest only if it may have to stop sooner, or may have stopped.
func (c Control) lease(until clock.Time) {
	if old := clock.Time(c.until.Swap(int64(until))); until < old || old <= clock.Now() {
		c.bell.ring()
	}
}

// A Permit is what the control page said at one instant.
type Permit struct {
	Now, Until clock.Time
	Epoch      cluster.Epoch
	Retired    bool
	command    uint32
}

// Permit reads the page.
func (c Control) Permit() Permit {
	p := Permit{command: c.command.Load(), Until: clock.Time(c.until.Load()), Epoch: cluster.Epoch(c.epoch.Load())}
	p.Retired, p.Now = c.retired.Load() != 0, clock.Now()
	return p
}

// Paused reports whether the last command was a pause.
func (p Permit) Paused() bool { return paused(p.command) }

// Leased reports whether the desktop is this guest's to change.
func (p Permit) Leased() bool { return !p.Retired && p.Epoch != 0 && p.Now < p.Until }

// MayRun reports whether it is leased and not paused.
func (p Permit) MayRun() bool { return !p.Paused() && p.Leased() }

// OwesStill reports whether p is a pause that the guest has yet to answer.
func (c Control) OwesStill(p Permit) bool { return p.Paused() && c.still.Load() != p.command }

// Still answers the pause that p is.
func (c Control) Still(p Permit) {
	c.still.Store(p.command)
	c.bell.ring()
}

// Attend calls do if the daemon is waiting for the request, and answers if that succeeds.
func (c Control) Attend(e Request, do func() error) error {
	asked := c.requests[e].asked.Load()
	if c.requests[e].done.Load() == asked {
		return nil
	}
	if err := do(); err != nil {
		return err
	}
	c.requests[e].done.Store(asked)
	c.bell.ring()
	return nil
}

// Watch calls changed whenever the guest should read the page again, until ctx ends.
func (c Control) Watch(ctx context.Context, changed func()) {
	defer context.AfterFunc(ctx, func() { c.bell.Close() })()
	changed()
	c.bell.listen(changed)
}

// A bell is one end of a pair of sockets, on which each side tells the other to read the page again.
// A ring is dropped only while earlier ones wait to be heard.
//
// A futex in the page would be simpler. But Go 1.26 can miss a thread that enters a system call just as
// the collector stops the world, and then the whole process stands still until the call returns, or for a minute.
type bell struct{ *port.Port }

func (b bell) ring() { b.Send(nil, nil) }

// listen calls rung after each ring, until the bell is closed.
func (b bell) listen(rung func()) {
	for buffer := new([port.BufferSize]byte); ; rung() {
		if _, _, err := b.Receive(buffer); err != nil {
			return
		}
	}
}
