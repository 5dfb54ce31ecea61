//go:build !linux

package parallel

import (
	"runtime"
	"time"
)

// measure finds the cores idle, since only Linux is asked about them.
func (g *gauge) measure() { g.cores, g.measured = runtime.NumCPU(), time.Now() }
