package fleet

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestRace(t *testing.T) {
	try := func(ctx context.Context, node cluster.Node) (cluster.Node, error) {
		switch node {
		case "silent":
			<-ctx.Done()
			return "", ctx.Err()
		case "down":
			return "", fault.Unavailable("down")
		case "refuses":
			return "", fault.Invalid("no")
		}
		return node, nil
	}
	for _, c := range []struct {
		nodes  []cluster.Node
		hedge  time.Duration
		winner cluster.Node
		code   connect.Code
		took   time.Duration
	}{
		{nodes: []cluster.Node{"down", "down", "up"}, hedge: NoHedge, winner: "up"},
		{nodes: []cluster.Node{"silent", "silent", "up"}, hedge: HedgeAfter, winner: "up", took: 2 * HedgeAfter},
		{nodes: []cluster.Node{"refuses", "up"}, hedge: HedgeAfter, code: connect.CodeInvalidArgument},
		{nodes: []cluster.Node{"down", "down"}, hedge: HedgeAfter, code: connect.CodeUnavailable},
		{nodes: []cluster.Node{"silent", "down"}, hedge: HedgeAfter, code: connect.CodeUnavailable, took: AnswerWithin},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			r := Gather(t.Context(), []cluster.Site{"a"}, AnswerWithin, func(ctx context.Context, _ cluster.Site) (cluster.Node, error) {
				return race(ctx, c.nodes, c.hedge, try)
			})[0]
			require.Equal(t, c.winner, r.Value, c.nodes)
			require.Equal(t, c.took, time.Since(began), c.nodes)
			if c.winner == "" {
				require.Equal(t, c.code, connect.CodeOf(r.Err), c.nodes)
			}
		})
	}
}

func TestUsersCallDoesNotSearchAgainForTheDesktopThatItsTokenOpened(t *testing.T) {
	c := auth.Caller{Found: &directory.Located{Sighting: ledger.Sighting{Name: "ann"}, Node: "b/2"}}
	node, err := new(Fleet).Find(auth.WithCaller(t.Context(), c), "ann")
	require.NoError(t, err)
	require.EqualValues(t, "b/2", node)
	require.Empty(t, c.Found.Name, "a repeat of the call must search")
}

func TestANodesChallengeIsNotLostToAnothersSilence(t *testing.T) {
	_, err := race(t.Context(), []cluster.Node{"a/1", "a/2"}, NoHedge, func(_ context.Context, node cluster.Node) (any, error) {
		if node == "a/1" {
			return nil, fault.Detailed(connect.CodeUnavailable, errors.New("stale"), &apiv1.Challenge{Nonce: 1})
		}
		return nil, fault.Unavailable("silent")
	})
	require.True(t, client.IsChallenge(err))
}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }
