package drains

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestADrainCountsItsFlowsOrSaysThatItCannot(t *testing.T) {
	state := &ledger.State{Site: "a", Nodes: map[cluster.Node]ledger.Node{
		"a/1": {Health: ledger.Up}, "a/2": {Health: ledger.Sick}, "a/3": {Health: ledger.Down}, "a/4": {Health: ledger.Gone},
	}}
	weigh := func(target string) *apiv1.Drain {
		drain := &apiv1.Drain{Target: target}
		weighDuties(t.Context(), drain, mayHoldFlows(state, target), func(_ context.Context, node cluster.Node) (*apiv1.ListDrainsResponse, error) {
			if flows, answers := map[cluster.Node]uint32{"a/1": 2, "a/2": 5}[node]; answers {
				return &apiv1.ListDrainsResponse{Flows: flows}, nil
			}
			return nil, errors.New("no daemon")
		})
		return drain
	}
	for target, want := range map[string]struct {
		flows   uint32
		unknown bool
		says    string
	}{
		"a/1": {2, false, `^\[stopping it would end 2 of`},
		"a/2": {5, false, `^\[stopping it would end 5 of`},
		"a/3": {0, true, `^\[a/3 has not said how many`},
		"a/4": {0, false, `^\[\]$`},
		"a":   {7, true, `^\[a/3 has not said how many.* would end 7 of`},
	} {
		drain := weigh(target)
		require.Equal(t, want.flows, drain.GetFlows(), target)
		require.Equal(t, want.unknown, drain.GetFlowsUnknown(), target)
		require.Regexp(t, want.says, drain.GetCautions(), target)
	}
}

func TestADrainIsNotDoneWhileAMoveIsBeingVerified(t *testing.T) {
	drain := &apiv1.Drain{Target: "a", Done: true}
	weighDuties(t.Context(), drain, []cluster.Node{"a/1", "a/2"}, func(_ context.Context, node cluster.Node) (*apiv1.ListDrainsResponse, error) {
		return &apiv1.ListDrainsResponse{Verifying: node == "a/2"}, nil
	})
	require.False(t, drain.GetDone())
	require.Regexp(t, `a/2 is verifying`, drain.GetObstacles())
}
