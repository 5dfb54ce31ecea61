package testbed

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

type process struct {
	pid     int
	stopped bool
}

// descendants lists the processes below this one, parents first. In a PID
// namespace /proc holds no others, so it takes microseconds for each.
func descendants() ([]process, error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, err
	}
	children := map[int][]process{}
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		// The line is "PID (NAME) STATE PARENT ...". A process that has just gone has none.
		stat, _ := os.ReadFile("/proc/" + entry.Name() + "/stat")
		if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) >= 2 {
			parent, _ := strconv.Atoi(string(fields[1]))
			children[parent] = append(children[parent], process{pid, fields[0][0] == 'T'})
		}
	}
	found := children[os.Getpid()]
	for i := 0; i < len(found); i++ {
		found = append(found, children[found[i].pid]...)
	}
	return found, nil
}

// stopDescendants stops every process below this one, even one forked
// meanwhile. It returns those that were not stopped already.
func stopDescendants() (stopped []int, err error) {
	seen := map[int]bool{}
	for {
		processes, err := descendants()
		before := len(seen)
		for _, p := range processes {
			if !seen[p.pid] && !p.stopped {
				signalEach(unix.SIGSTOP, p.pid)
				stopped = append(stopped, p.pid)
			}
			seen[p.pid] = true
		}
		if err != nil || len(seen) == before {
			StopProcesses(stopped...)
			return stopped, err
		}
	}
}

// signalEach signals descendants of this process, which can fail only for one that has gone.
func signalEach(signal unix.Signal, pids ...int) {
	for _, pid := range pids {
		_ = unix.Kill(pid, signal)
	}
}

// StopProcesses sends SIGSTOP, and returns once it has taken effect. It passes over those that have gone.
// Each thread gets the signal. Otherwise one would, and the others would run on while that one waits for a core or a disk.
func StopProcesses(pids ...int) {
	runnable := func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State == "R"
	}
	for _, pid := range pids {
		for {
			threads, _ := procfs.AllThreads(pid) // none, if it has gone
			for _, thread := range threads {
				_ = unix.Tgkill(pid, thread.PID, unix.SIGSTOP) // each time, in case another process has let it go on
			}
			threads, _ = procfs.AllThreads(pid)
			if !slices.ContainsFunc(threads, runnable) {
				break
			}
			time.Sleep(100 * time.Microsecond)
		}
	}
}
