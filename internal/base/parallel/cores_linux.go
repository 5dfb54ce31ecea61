package parallel

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func (g *gauge) measure() {
	var allowed unix.CPUSet
	var stat procfs.Stat
	if proc, err := procfs.NewDefaultFS(); err == nil && unix.SchedGetaffinity(0, &allowed) == nil {
		stat, _ = proc.Stat()
	}
	g.cores, g.ours, g.others = runtime.NumCPU(), 0, 0
	for core, now := range stat.CPU {
		was, known := g.times[core]
		if !known {
			continue
		}
		idle := now.Idle + now.Iowait - was.Idle - was.Iowait
		if busy := max(1-idle/time.Since(g.measured).Seconds(), 0); allowed.IsSet(int(core)) {
			g.ours += busy
		} else {
			g.others += busy
		}
	}
	g.measured, g.times, g.confined = time.Now(), stat.CPU, len(stat.CPU) > g.cores
}
