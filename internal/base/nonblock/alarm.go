package nonblock

import (
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// An Alarm wakes one goroutine at a set time, or when another rings it. That takes one thread's wake-up,
// where a time.Timer or a channel takes several. It is exact, whatever the process's timer slack.
type Alarm struct {
	timer *os.File
	raw   syscall.RawConn
	rung  atomic.Bool

	// These are the waiter's.
	until clock.Time
	look  func(fd uintptr) bool // due, bound once so that a Wait allocates nothing
}

// NewAlarm returns an alarm, which must be closed.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{timer: os.NewFile(uintptr(fd), "alarm")}
	a.look = a.due
	a.raw, err = a.timer.SyscallConn()
	return a, err
}

// Wait returns at the given time, or once there has been a Ring since it last returned. It fails only after Close.
func (a *Alarm) Wait(until clock.Time) error {
	a.until = until
	return a.raw.Read(a.look)
}

// due reports whether the wait is over, and otherwise sets the timer.
func (a *Alarm) due(fd uintptr) bool {
	if a.rung.Swap(false) || clock.Now() >= a.until {
		return true
	}
	set(fd, a.until)
	return a.rung.Swap(false) // that may have undone a Ring's setting
}

// Ring ends the current Wait, or else the next. Any goroutine may call it.
func (a *Alarm) Ring() {
	const longAgo = 1 // zero would turn the timer off
	if !a.rung.Swap(true) {
		_ = a.raw.Control(func(fd uintptr) { set(fd, longAgo) })
	}
}

// Close ends any Wait.
func (a *Alarm) Close() error { return a.timer.Close() }

// set also forgets an earlier expiry, so the timer is never read.
func set(fd uintptr, at clock.Time) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&spec)), 0, 0, 0) // any time from 0 on is valid
}
