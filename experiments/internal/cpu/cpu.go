// Package cpu times work on a machine that may be busy.
package cpu

import (
	"log"
	"time"

	"golang.org/x/sys/unix"
)

// Time returns what the calling thread has used, which a busy machine disturbs less than the time that passes.
func Time() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
		log.Fatal(err)
	}
	return time.Duration(now.Nano())
}
