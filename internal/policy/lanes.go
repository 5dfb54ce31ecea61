package policy

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

var shortFlow = [classes]time.Duration{MoveClass: shortMove, AheadClass: shortRefresh}

func (e *entry) short(total int64) bool { return e.Bytes < carried(total, shortFlow[e.Class]) }

// lanes says how many of a class's short flows should send at once.
//
// A flow takes a few round trips to reach its rate, and another to hand it over. One at a time, short flows would leave the
// link idle for a third of the time, and a queue of them would grow. In a lane, each wastes only that lane's share.
type lanes struct {
	able  int64                         // transfers, of any size, that could use a share
	ready [classes]int64                // the short ones among them
	held  [classes]counts[cluster.Site] // and the short ones that their other end has offered nothing

	sessions counts[cluster.Node] // that the able ones would take
	atOnce   int64                // the able ones that their nodes have a session for
}

// count goes only as far down a list as makes a difference.
func (l *lanes) count(flows []*entry, total int64) {
	for _, e := range flows {
		able := e.Class >= MoveClass && e.use() >= total/smallestSharePart
		if able {
			l.able++
		}
		if able && takeSession(&l.sessions, e) {
			l.atOnce++
		}
		switch {
		case !e.short(total):
		case able:
			l.ready[e.Class]++
		case e.Limit == 0:
			l.held[e.Class].add(e.Peer)
		}
		if l.ready[e.Class] >= 2*mostLanes && l.atOnce >= mostLanes {
			return
		}
	}
}

// of returns half of the queue that a flow is in. That includes the flows that wait on its own route, since both ends may be holding them for it.
// There are a few lanes as soon as any other transfer could use the rest of the link, and on a crowded link one for each.
// There are never more than can send at once, which on busy nodes is few.
func (l *lanes) of(e *entry, crowded bool) int64 {
	held := l.held[e.Class].of(e.Peer)
	lanes := (l.ready[e.Class] + held) / 2
	if crowded {
		lanes = max(lanes, l.able)
	}
	return max(min(max(lanes, min(l.able, leastLanes)), l.atOnce+held, mostLanes), 1)
}
