package process

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/port"
)

// A Control is one side's hold on what a daemon steers a guest through.
type Control struct {
	*controlPage
	bell bell
}

// A controlPage is mapped by both sides, so what one daemon has stored is there for the next.
// All zeros is paused, with no lease and no epoch. Its layout is part of handoverVersion, but for fields
// at its end, which a process of an earlier release leaves as zeros.
type controlPage struct {
	// Written by the daemon.
	until   atomic.Int64  // the lease, as a clock.Time
	epoch   atomic.Uint64 // a cluster.Epoch
	command atomic.Uint32 // counts resumes and pauses in turn, so it is even while paused
	retired atomic.Uint32 // non-zero for good

	// Written by the guest: the last pause command for which it has stopped, drained its
	// disk requests and saved its state. That is already so of command 0.
	still atomic.Uint32

	requests [maxRequests]struct{ asked, done atomic.Uint32 } // counted by the daemon, and by the guest

	// Written by the guest.
	knows   atomic.Uint32 // how many kinds of request
	off     atomic.Uint32 // non-zero for good
	unsaved atomic.Uint32 // the last pause command for which it has stopped, but could not save its state
	why     [512]byte     // that was, padded with zeros; written before unsaved or putOff
	putOff  atomic.Uint32 // the last request for a checkpoint for which it has not stopped
	stop    atomic.Int64  // how long the last checkpoint took, as a time.Duration
	warmed  atomic.Int64  // when an arriving guest had got going, as a clock.Time
	warmUp  atomic.Int64  // how long that is expected to take, as a time.Duration

	// Written by the daemon, and read only by daemons.
	noted atomic.Uint64 // the pause command for which note holds, and below it the note's length
	note  [512]byte
	vitals
}

// A Request is something that a daemon asks of a guest.Emulator, and waits for.
type Request int

// The requests are named for that interface's methods.
const (
	Checkpoint Request = iota
	Restore
	PressPowerButton
	Answer
	Wake
	requests

	maxRequests = 8
)

// takes reports whether the guest's release has the request.
func (c Control) takes(e Request) bool { return e <= Restore || uint32(e) < c.knows.Load() }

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

// setNote keeps nothing of a note that is too long.
func (c Control) setNote(note []byte) {
	if c.noted.Store(0); copy(c.note[:], note) == len(note) {
		c.noted.Store(uint64(c.command.Load())<<32 | uint64(len(note)))
	}
}

func (c Control) getNote() []byte {
	noted := c.noted.Load()
	if command, length := uint32(noted>>32), uint32(noted); length > 0 && length <= uint32(len(c.note)) && paused(command) && command == c.command.Load() {
		return bytes.Clone(c.note[:length])
	}
	return nil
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
func (c Control) OwesStill(p Permit) bool {
	return p.Paused() && c.still.Load() != p.command && c.unsaved.Load() != p.command
}

// Still answers the pause that p is.
func (c Control) Still(p Permit) {
	c.still.Store(p.command)
	c.bell.ring()
}

// Unsaved answers the pause that p is, for a guest whose memory lacks some of its state. After guest.ErrDiskBusy it has not stopped either.
func (c Control) Unsaved(p Permit, why error) {
	c.explain(why)
	c.unsaved.Store(p.command)
	c.bell.ring()
}

func (c Control) explain(why error) { clear(c.why[copy(c.why[:], why.Error()):]) }

// explanation returns the guest's last reason for not saving its state.
func (c Control) explanation() error {
	why := string(bytes.TrimRight(c.why[:], "\x00"))
	if rest, busy := strings.CutPrefix(why, guest.ErrDiskBusy.Error()); busy {
		return fmt.Errorf("%w%s", guest.ErrDiskBusy, rest)
	}
	return fmt.Errorf("%w: %s", ErrUnsaved, why)
}

// answer reports whether the guest has answered a pause, and why it is not still if it has said so.
func (c Control) answer(command uint32) (bool, error) {
	if c.still.Load() == command {
		return true, nil
	}
	if c.unsaved.Load() == command {
		return true, c.explanation()
	}
	if c.off.Load() != 0 {
		return true, guest.ErrPoweredOff
	}
	return false, nil
}

// PowerOff says that the guest has shut itself down, and will never run again.
func (c Control) PowerOff() {
	c.off.Store(1)
	c.bell.ring()
}

// Stopped says how long a checkpoint has taken.
func (c Control) Stopped(length time.Duration) { c.stop.Store(int64(length)) }

// Expect says how long a guest that has been restored is likely to take to get going.
func (c Control) Expect(warmUp time.Duration) { c.warmUp.Store(int64(warmUp)) }

// Warmed says when an arriving guest had got going. The first call counts.
func (c Control) Warmed(at clock.Time) {
	c.warmed.CompareAndSwap(0, int64(at))
	c.bell.ring()
}

// WarmedAt returns that time, or zero.
func (c Control) WarmedAt() clock.Time { return clock.Time(c.warmed.Load()) }

// Attend calls do if the daemon is waiting for the request, and answers if that succeeds or puts a checkpoint off.
func (c Control) Attend(e Request, do func() error) error {
	asked := c.requests[e].asked.Load()
	if c.requests[e].done.Load() == asked {
		return nil
	}
	if err := do(); errors.Is(err, guest.ErrDiskBusy) {
		c.explain(err)
		c.putOff.Store(asked)
	} else if err != nil {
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
