package doctor

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// usualDesktop is the memory that a node should be able to move, if it has room for that.
const usualDesktop = 8 << 30

func cores(_ context.Context, node config.Node) []Finding {
	reach, err := machine.Reach()
	if err != nil {
		return []Finding{{"cores", Warn, fmt.Sprint("cannot measure how much memory they check in a move's pause: ", err), "free some of the machine's memory"}}
	}
	return []Finding{judgeReach(reach, node)}
}

func judgeReach(reach int64, node config.Node) Finding {
	f := fine("cores", "they can check about %s of memory in a move's pause, and a desktop that uses more ", humanize.IBytes(uint64(reach)))
	if node.MoveUnverified {
		f.Detail += "moves unverified"
	} else {
		f.Detail += "cannot move while it runs"
	}
	if reach < min(usualDesktop, int64(node.Memory)) {
		f.Level, f.Remedy = Warn, "give the node more cores, or smaller desktops"
	}
	return f
}
