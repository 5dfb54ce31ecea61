package uplink

import (
	"maps"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A flow's demands come by way of its receiver until it has heard a grant. If they go on doing so, it cannot hear this node,
// as when both have lost their WAN. Its grants then go back the same way too.
const unheardAfter, passerKept = 500 * time.Millisecond, 30 * time.Second

// passers are the nodes that have passed on flows' latest demands.
type passers map[policy.FlowID]passer

type passer struct {
	node        cluster.Node
	first, last clock.Time
}

func (ps passers) note(now clock.Time, from cluster.Node, d policy.Demand) {
	p, known := ps[d.Flow]
	if from == d.Flow.Node || d.Done {
		delete(ps, d.Flow)
		return
	}
	if !known {
		p.first = now
		maps.DeleteFunc(ps, func(_ policy.FlowID, p passer) bool { return now.Sub(p.last) > passerKept })
	}
	p.node, p.last = from, now
	ps[d.Flow] = p
}

// of returns the node through which a flow's grants should go as well, if any.
func (ps passers) of(flow policy.FlowID) cluster.Node {
	if p := ps[flow]; p.last.Sub(p.first) >= unheardAfter {
		return p.node
	}
	return ""
}
