package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func (f *fakeNode) nextDrain() *apiv1.Drain {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.drain[0]
	f.drain = f.drain[min(1, len(f.drain)-1):]
	return next
}

func (f *fakeNode) StartDrain(context.Context, *apiv1.StartDrainRequest) (*apiv1.StartDrainResponse, error) {
	return &apiv1.StartDrainResponse{Drain: f.nextDrain()}, nil
}

func (f *fakeNode) ListDrains(context.Context, *apiv1.ListDrainsRequest) (*apiv1.ListDrainsResponse, error) {
	return &apiv1.ListDrainsResponse{Drains: []*apiv1.Drain{f.nextDrain()}}, nil
}

func (*fakeNode) ExpelNode(context.Context, *apiv1.ExpelNodeRequest) (*apiv1.ExpelNodeResponse, error) {
	return new(apiv1.ExpelNodeResponse), nil
}

func TestARemovalWaitsForFlowsIfAskedAndSaysHowManyItEnds(t *testing.T) {
	const removed = "harbor/n4 has been removed\n"
	emptied := func(flows uint32, unknown bool) *apiv1.Drain {
		return &apiv1.Drain{Target: "harbor/n4", Removing: true, Done: true, Flows: flows, FlowsUnknown: unknown}
	}
	remove := func(flags string, states ...*apiv1.Drain) string {
		node := &fakeNode{drain: states}
		fakeCluster(t, node, node)
		return succeed(t, "node remove harbor/n4 --yes "+flags)
	}
	require.Equal(t, removed+"that ends 3 of guests' outward flows\n", remove("", emptied(3, false)))
	require.Equal(t, removed+"that ends 3 of guests' outward flows\n", remove("--wait-flows 1ns", emptied(3, false)))
	require.Equal(t, removed, remove("--wait-flows 1h", emptied(0, true), emptied(3, false), emptied(0, false)))
}
