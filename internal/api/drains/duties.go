package drains

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// askDrained learns what the drained nodes still do for desktops that have left. Holders outlive their daemon, so a node counts until it is gone.
func (s *Drainer) askDrained(ctx context.Context, drain *apiv1.Drain) error {
	var nodes []cluster.Node
	err := s.Ledger.Read(func(state *ledger.State) { nodes = mayHoldFlows(state, drain.GetTarget()) })
	weighDuties(ctx, drain, nodes, func(ctx context.Context, node cluster.Node) (*apiv1.ListDrainsResponse, error) {
		return fleet.AtNode(ctx, s.Fleet, node, fleet.Peer.ListDrains, &apiv1.ListDrainsRequest{ThisNode: true})
	})
	return err
}

func mayHoldFlows(state *ledger.State, target string) (nodes []cluster.Node) {
	for _, node := range slices.Sorted(maps.Keys(state.Nodes)) {
		if health := state.Nodes[node].Health; health >= ledger.Up && health < ledger.Gone && (target == string(node) || target == string(state.Site)) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func weighDuties(ctx context.Context, drain *apiv1.Drain, nodes []cluster.Node, ask func(context.Context, cluster.Node) (*apiv1.ListDrainsResponse, error)) {
	for i, r := range fleet.Gather(ctx, nodes, fleet.HedgeAfter/2, ask) {
		if drain.GetDone() && r.Value.GetVerifying() {
			drain.Done, drain.Obstacles = false, append(drain.Obstacles, fmt.Sprintf("%s is verifying the memory of desktops that have left it", nodes[i]))
		}
		if drain.Flows += r.Value.GetFlows(); r.Err != nil {
			drain.FlowsUnknown = true
			drain.Cautions = append(drain.Cautions, fmt.Sprintf("%s has not said how many of guests' outward flows would end with it", nodes[i]))
		}
	}
	if drain.GetFlows() > 0 {
		drain.Cautions = append(drain.Cautions, fmt.Sprintf("stopping it would end %d of guests' outward flows; a drain with --wait-flows waits for them", drain.GetFlows()))
	}
}
