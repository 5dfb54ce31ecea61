package drains

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// weighAside keeps a removal from being done while its node has disks set aside, since their alarm would go with it.
func weighAside(state *ledger.State, node cluster.Node, drain *apiv1.Drain) {
	switch aside := recovery.AsideOn(state, node); {
	case node == ledger.WholeSite:
		drain.Cautions = append(drain.Cautions, aside...)
	case len(aside) > 0 && drain.GetRemoving():
		if drain.Done, drain.Obstacles = false, aside; state.Nodes[node].Health != ledger.Up {
			drain.Obstacles = append(drain.Obstacles, fmt.Sprintf("start %s for that, or give them up with 'driftdesk site declare-lost %[1]s'", node))
		}
	}
}
