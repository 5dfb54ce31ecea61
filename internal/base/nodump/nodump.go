// Package nodump keeps users' memory and disks out of core dumps.
package nodump

import (
	"os"

	"golang.org/x/sys/unix"
)

// Enforce binds this process and every program that it starts, and leaves them open to their owner's ptrace, which dirty tracking needs.
//
// A limit of one byte stops dumps to a file and to a program, which a limit of zero does not. The filter
// leaves all memory out of any other: one to a socket, or one under a hard limit of zero.
func Enforce() {
	_ = unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{Cur: 1, Max: 1}) // it fails only under that hard limit
	_ = os.WriteFile("/proc/self/coredump_filter", []byte("0"), 0)     // a kernel that makes no dumps lacks the file
}
