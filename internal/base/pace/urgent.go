package pace

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// urgentNice gives a thread nine times the weight of an ordinary one.
const urgentNice = -10

// usualNice is what the process was started with.
var usualNice = nice()

// urgent leaves half of the cores to desktops and to the control plane, however many moves are ending.
var urgent = make(chan struct{}, max(runtime.NumCPU()/2, 1))

// lastUrgent is when Urgent was last called.
var lastUrgent atomic.Pointer[time.Time]

// rushLasts spans the gaps between a node's moves in a rush.
const rushLasts = 10 * time.Second

// InRush reports whether moves have lately been ending at this node.
func InRush() bool {
	last := lastUrgent.Load()
	return last != nil && time.Since(*last) < rushLasts
}

// Urgent has the kernel prefer the calling goroutine to ordinary threads, until it calls end. That is for the steps around a freeze:
// a desktop goes on writing while they wait for a core, so each wait makes the next step larger. It takes CAP_SYS_NICE or an RLIMIT_NICE.
func Urgent() (end func()) {
	lastUrgent.Store(new(time.Now()))
	select {
	case urgent <- struct{}{}:
	default:
		return func() {}
	}
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, min(usualNice, urgentNice))
	return func() {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, usualNice)
		runtime.UnlockOSThread()
		<-urgent
	}
}

// nice returns the calling thread's value. On Linux each has its own, which the system call gives as 20 less that.
func nice() int {
	weight, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // it cannot fail for the caller
	return 20 - weight
}
