package clock

import (
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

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
