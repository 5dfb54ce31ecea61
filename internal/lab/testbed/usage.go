package testbed

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Usage is what a node's daemon takes from the machine. Its desktops are processes of their own, and do not count.
type Usage struct {
	CPU       time.Duration // since the daemon started
	AnonBytes int64         // resident now
}

// Usage returns zeros while the node has no daemon.
func (c *Cluster) Usage(name cluster.Node) (Usage, error) {
	n := c.byName[name]
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.supervisor == nil {
		return Usage{}, nil
	}
	return n.supervisor.Call(order{Action: measure})
}

// usageOf measures a child that has not been reaped.
func usageOf(pid int) (u Usage, err error) {
	const scheduledTime = 2 // CPUCLOCK_SCHED, as clock_getcpuclockid(3) would add it
	var cpu unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|scheduledTime), &cpu); err != nil {
		return u, fmt.Errorf("read the CPU time of process %d: %w", pid, err)
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if _, line, alive := bytes.Cut(status, []byte("RssAnon:")); alive {
		_, err = fmt.Sscan(string(line), &u.AnonBytes)
	}
	return Usage{CPU: time.Duration(cpu.Nano()), AnonBytes: u.AnonBytes << 10}, err
}
