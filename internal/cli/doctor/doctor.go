// Package doctor checks that a machine is fit to be a node, and says how to mend it. It is safe to run beside the daemon.
package doctor

import (
	"context"
	"fmt"
	"iter"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

// A Level says how bad a finding is.
type Level string

// The levels.
const (
	OK   Level = "ok"
	Warn Level = "warn" // the node works, but not as well or as safely as it should
	Fail Level = "FAIL"
)

// A Finding is the outcome of one check.
type Finding struct {
	Check  string
	Level  Level
	Detail string
	Remedy string
}

func fine(check, format string, args ...any) Finding {
	return Finding{Check: check, Level: OK, Detail: fmt.Sprintf(format, args...)}
}

// Examine yields each finding as it is made. A node with no name has not joined a cluster, and only its machine is checked.
func Examine(ctx context.Context, node config.Node) iter.Seq[Finding] {
	return func(yield func(Finding) bool) {
		for _, check := range []func(context.Context, config.Node) []Finding{kernel, cores, emulator, sockets, runDir, syncs, encryption, keysApart, layers, network, timekeeping} {
			for _, f := range check(ctx, node) {
				if ctx.Err() != nil || !yield(f) {
					return
				}
			}
		}
	}
}
