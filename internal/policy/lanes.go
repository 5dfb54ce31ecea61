package policy

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

var shortFlow = [classes]time.Duration{MoveClass: time.Duration(kShortM * 1e9), AheadClass: time.Duration(kShortA * 1e9)}

func (e *entry) short(total int64) bool { return e.Bytes < carried(total, shortFlow[e.Class]) }

// lanes says how many of a class's short flows should send at once.
//
// A flow takes a few round trips to reach its rate, and another to hand it over. One at a time, short flows would leave the
// link idle for a third of the time, and a queue of them would grow. In a lane, each wastes only that lane's share.
type lanes struct {
	least int64
	ready [classes]int64                // flows that could use a share
	held  [classes]counts[cluster.Site] // and those that their other end has offered nothing
}

// newLanes counts only as far down each list as makes a difference.
func newLanes(total int64, lists ...[]*entry) (l lanes) {
	l.least = 1
	others := 0
	defer func() {
		if others > 1 {
			l.least = int64(kMinLanes)
		}
	}()
	for _, flows := range lists {
		for _, e := range flows {
			if e.Class >= MoveClass && e.use() >= total/smallestSharePart {
				others++
			}
			switch {
			case !e.short(total):
			case e.use() >= total/smallestSharePart:
				l.ready[e.Class]++
			case e.Limit == 0:
				l.held[e.Class].add(e.Peer)
			}
			if l.ready[e.Class] >= 2*mostLanes {
				break
			}
		}
	}
	return l
}

// of returns half of the queue that a flow is in. That includes the flows that wait on its own route, since both ends may be holding them for it.
func (l *lanes) of(e *entry) int64 {
	return min(max((l.ready[e.Class]+l.held[e.Class].of(e.Peer))/2, l.least), mostLanes)
}
