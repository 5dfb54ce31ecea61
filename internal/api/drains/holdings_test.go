package drains

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/inventory"
)

func TestEveryKindThatMayBeALastCopyIsWeighed(t *testing.T) {
	weighers := new(Drainer).weighers()
	for _, kind := range inventory.Kinds {
		require.Equal(t, kind.Sole, weighers[kind] != nil, kind.Name)
	}
	drain := &apiv1.Drain{Done: true}
	weighKinds(t.Context(), drain, nil)
	require.False(t, drain.GetDone())
	require.Len(t, drain.GetObstacles(), len(weighers))
}

func TestASitesDrainWaitsForWhatOthersLackAndNamesWhatTheyMay(t *testing.T) {
	type nodes = []cluster.Node
	ours, others := nodes{"a/1", "a/2", "a/3"}, nodes{"b/1", "b/2", "b/3", "c/1"}
	for name, c := range map[string]struct {
		holders, damaged, silent, older nodes
		drained                         nodes
		scheduled, hostless             bool
		waits, caution                  string
	}{
		"two others have it":       {holders: nodes{"b/1", "c/1"}},
		"one other has it":         {holders: nodes{"b/1"}, waits: "being copied.*ann@kept"},
		"a copy is damaged":        {holders: nodes{"b/1", "b/2"}, damaged: nodes{"b/2"}, waits: "ann@kept"},
		"the others are drained":   {holders: others, drained: nodes{"b/2"}, waits: "ann@kept"},
		"a third site is drained":  {holders: others, drained: nodes{"c/1"}},
		"it is scheduled":          {scheduled: true, caution: "scheduled snapshots.*ann"},
		"a third site is silent":   {silent: nodes{"c/1"}, waits: "ann@kept"},
		"a peer is silent":         {silent: nodes{"b/3"}, waits: "ann@kept"},
		"its site is silent":       {silent: others[:3], caution: "since b cannot say.*ann@kept"},
		"its site is not upgraded": {older: nodes{"b/3"}, caution: "since b cannot say.*ann@kept"},
		"its desktop is lost":      {hostless: true, waits: "desktop recover.*ann@kept"},
		"a node here is silent":    {holders: others, silent: nodes{"a/2"}, waits: "have not said.*a/2"},
		"a node here is down":      {holders: others, silent: nodes{"a/3"}, caution: "have not said.*a/3"},
	} {
		drain, _ := weighHoldings(t.Context(), ours, ours[:2], others, func(_ context.Context, node cluster.Node, _ *apiv1.ListHoldingsRequest) (*apiv1.ListHoldingsResponse, error) {
			answer := &apiv1.ListHoldingsResponse{Drained: slices.Contains(c.drained, node)}
			switch {
			case slices.Contains(c.silent, node):
				return nil, errors.New("no answer")
			case slices.Contains(c.older, node):
				return nil, connect.NewError(connect.CodeUnimplemented, nil)
			case node.Site() == "a" || slices.Contains(c.holders, node):
				item := &apiv1.Holdings_Item{Id: 7, Name: "kept", Lasting: !c.scheduled, Damaged: slices.Contains(c.damaged, node)}
				answer.Holdings = []*apiv1.Holdings{{Desktop: "ann", DesktopId: "1", Items: []*apiv1.Holdings_Item{item}}}
			}
			if node == "b/1" && !c.hostless {
				answer.HostedIds = []string{"1"}
			}
			return answer, nil
		})
		require.Equal(t, c.waits == "", drain.GetDone(), name)
		require.Regexp(t, c.waits, strings.Join(drain.GetObstacles(), "\n"), name)
		require.Equal(t, c.caution == "", len(drain.GetCautions()) == 0, name)
		require.Regexp(t, c.caution, strings.Join(drain.GetCautions(), "\n"), name)
	}
}
