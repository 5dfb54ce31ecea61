package node

import (
	"os"
	"path/filepath"
)

// timerSlack is how late, in nanoseconds, the kernel may wake the daemon's threads. Go's own timers are only good to a millisecond.
const timerSlack = "500000"

// coarsenTimers keeps the Go runtime's monitor thread from waking every 20 µs, as it does for as long as anything
// waits for a disk. Later threads and processes inherit that. Only root may do it, so the service's unit has systemd do the same.
func coarsenTimers() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = os.WriteFile(filepath.Join("/proc", thread.Name(), "timerslack_ns"), []byte(timerSlack), 0) // a refusal costs only processor time
	}
}
