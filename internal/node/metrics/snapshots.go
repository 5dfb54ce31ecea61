package metrics

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func (g gauges) readSnapshots(r *reading, state *ledger.State) {
	u, short := g.Site.Agent.Snapshots().Usage(), state.Nodes[g.Identity.Node()].Shortage
	if time.Since(short.At) > ledger.ThinnedFor {
		short.Dropped = 0
	}
	r.add("snapshots", "The snapshots of which this node has a copy.", float64(u.Snapshots))
	r.add("snapshots_bytes", "What they take beside the node's replicas.", float64(u.Bytes))
	r.add("snapshots_sent_bytes", "What this daemon has sent of snapshots to other sites.", float64(u.Sent))
	r.add("snapshots_thinned", "The copies that it has lately dropped before their time, for lack of space.", float64(short.Dropped))
}
