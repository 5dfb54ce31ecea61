// Package clock reads the clock that leases are counted on, and waits for time to pass.
package clock

import (
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Time is an instant on this machine's CLOCK_BOOTTIME. Unlike a time.Time it
// means the same in every process, counts a suspend, and is never stepped.
type Time int64

// Now returns the current instant.
func Now() Time {
	var ts unix.Timespec
	// The call never blocks. One that the Go runtime hears of wakes its monitor thread, which costs far more than the call.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic(errno) // only for a clock that the kernel lacks, and this one dates from Linux 2.6
	}
	return Time(ts.Nano())
}

// Boot returns the machine's boot ID. Instants can be compared only while it stays the same.
func Boot() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id)), err
}

// Add returns the instant d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }
