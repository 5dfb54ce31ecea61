package qemu

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/process"
)

// fenceEvery bounds a sleep, since Go's timers do not count a suspend, and others may wake a process that was stopped.
const fenceEvery = 20 * time.Millisecond

// A fence keeps QEMU from running without a lease. It uses a signal, because the monitor may be waiting for the disk.
type fence struct {
	control process.Control
	changed nudger
	armed   atomic.Bool // the machine may be running
}

func (f *fence) hold(ctx context.Context, qemu *os.Process) error {
	backstop, err := startBackstop(qemu)
	if err != nil {
		return fmt.Errorf("start the fence's backstop: %w", err)
	}
	defer backstop.Close()
	var told clock.Time
	for stopped := false; ctx.Err() == nil; {
		wait, by := fenceEvery, clock.Time(0)
		if f.armed.Load() {
			by = f.control.Permit().Until.Add(backstopGrace)
		}
		if by != told {
			told, _ = by, binary.Write(backstop, binary.BigEndian, by) // without a backstop, the fence still holds
		}
		// A signal fails only once QEMU has ended.
		switch p := f.control.Permit(); {
		case p.Leased():
			wait = min(wait, p.Until.Sub(p.Now))
			fallthrough
		case !f.armed.Load():
			if stopped {
				_ = qemu.Signal(syscall.SIGCONT)
			}
			stopped = false
		default:
			_, stopped = qemu.Signal(syscall.SIGSTOP), true
		}
		f.changed.wait(ctx, wait)
	}
	return nil
}
