package shaper

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A port keeps its Go processor through all its system calls. If the runtime heard of them, its monitor
// would take the processors of sleeping ports, and poll every 20 µs after each time, at real-time priority.

// longestSleep bounds how long a port can keep the runtime waiting, should that ever stop the world.
const longestSleep = time.Second

// sleep waits for the time to pass, or for a watched descriptor. A signal ends it early.
func sleep(watched []unix.PollFd, wait time.Duration) error {
	timeout := unix.NsecToTimespec(int64(wait))
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(watched))), uintptr(len(watched)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	if errno != 0 && errno != unix.EINTR {
		return errno
	}
	return nil
}
