package qemu

import (
	"context"
	"encoding/binary"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/process"
)

const (
	// fenceEvery bounds a sleep, since Go's timers do not count a suspend, and others may wake a process that was stopped.
	fenceEvery = 20 * time.Millisecond

	// stopAhead is how long before the lease ends QEMU is stopped, so that a signal which is late on a busy node is still in time.
	stopAhead = 200 * time.Millisecond
)

// A fence keeps QEMU from running without a lease. It uses a signal, because the monitor may be waiting for the disk.
type fence struct {
	control process.Control
	changed nudger

	mu       sync.Mutex // guards the rest
	armed    bool       // the machine may be running
	backstop io.Writer
	told     clock.Time
}

// arm says whether the machine may be running. The backstop has been told by the time it returns.
func (f *fence) arm(armed bool) {
	f.mu.Lock()
	f.armed = armed
	f.mu.Unlock()
	f.deadline()
	f.changed.nudge()
}

// deadline returns when QEMU must be stopped, or zero for never, and passes that on to the backstop.
func (f *fence) deadline() (by clock.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if p := f.control.Permit(); f.armed && p.Retired {
		by = 1
	} else if f.armed {
		by = max(p.Until.Add(-stopAhead), 1)
	}
	if by != f.told {
		f.told, _ = by, binary.Write(f.backstop, binary.BigEndian, by) // without a backstop, the fence still holds
	}
	return by
}

func (f *fence) hold(ctx context.Context, qemu *os.Process) {
	for b := (brake{qemu: qemu}); ctx.Err() == nil; {
		f.changed.wait(ctx, min(b.apply(f.deadline()), fenceEvery))
	}
}

// A brake stops QEMU, and undoes only its own stops.
type brake struct {
	qemu    *os.Process
	stopped bool
}

// apply acts on a deadline, and returns when to do so again. A signal fails only once QEMU has ended.
func (b *brake) apply(by clock.Time) time.Duration {
	left := by.Sub(clock.Now())
	if by == 0 {
		left = time.Hour
	}
	if left <= 0 {
		_, b.stopped = b.qemu.Signal(syscall.SIGSTOP), true
		return fenceEvery
	}
	if b.stopped {
		_, b.stopped = b.qemu.Signal(syscall.SIGCONT), false
	}
	return left
}
