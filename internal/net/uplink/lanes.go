package uplink

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const mostLanes = 8

// shortFlow is the time in which the link could carry the rest of a short flow. Nobody waits for a copy ahead, so its bar is higher.
var shortFlow = [classes]time.Duration{Move: time.Second, Ahead: 4 * time.Second}

func (e *entry) short(total int64) bool { return duration(e.Bytes, total) < shortFlow[e.Class] }

// lanes says how many of a class's short flows should send at once.
//
// A flow takes a few round trips to reach its rate, and another to hand it over. One at a time, short flows would leave the
// link idle for a third of the time, and a queue of them would grow. In a lane, each wastes only that lane's share.
type lanes struct {
	ready [classes]int64  // flows that could use a share
	held  map[route]int64 // and those that their other end has offered nothing
}

type route struct {
	class Class
	peer  cluster.Site
}

func newLanes(flows []*entry, total int64) lanes {
	l := lanes{held: map[route]int64{}}
	for _, e := range flows {
		switch {
		case e.Done || !e.short(total):
		case e.use() >= total/smallestShare:
			l.ready[e.Class]++
		case e.Limit == 0:
			l.held[route{e.Class, e.Peer}]++
		}
	}
	return l
}

// of returns half of the queue that a flow is in. That includes the flows that wait on its own route, since both ends may be holding them for it.
func (l lanes) of(e *entry) int64 {
	return min(max((l.ready[e.Class]+l.held[route{e.Class, e.Peer}])/2, 1), mostLanes)
}
