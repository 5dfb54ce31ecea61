package api

import (
	"context"
	"errors"
	"syscall"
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
	"github.com/driftdesk/driftdesk/internal/move/send"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestABootThatWaitsForRoomIsNoRefusal(t *testing.T) {
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(fault.Coded(new(server).errNotBooted("d", syscall.ENOSPC))))
}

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
		{nodes: []cluster.Node{"down", "down", "up"}, hedge: noHedge, winner: "up"},
		{nodes: []cluster.Node{"silent", "silent", "up"}, hedge: hedgeAfter, winner: "up", took: 2 * hedgeAfter},
		{nodes: []cluster.Node{"refuses", "up"}, hedge: hedgeAfter, code: connect.CodeInvalidArgument},
		{nodes: []cluster.Node{"down", "down"}, hedge: hedgeAfter, code: connect.CodeUnavailable},
		{nodes: []cluster.Node{"silent", "down"}, hedge: hedgeAfter, code: connect.CodeUnavailable, took: answerWithin},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			r := gather(t.Context(), []cluster.Site{"a"}, answerWithin, func(ctx context.Context, _ cluster.Site) (cluster.Node, error) {
				return race(ctx, c.nodes, c.hedge, try)
			})[0]
			require.Equal(t, c.winner, r.value, c.nodes)
			require.Equal(t, c.took, time.Since(began), c.nodes)
			if c.winner == "" {
				require.Equal(t, c.code, connect.CodeOf(r.err), c.nodes)
			}
		})
	}
}

var one, two, three = cluster.Member{Node: "a/1", Incarnation: 1}, cluster.Member{Node: "a/2", Incarnation: 1}, cluster.Member{Node: "a/3", Incarnation: 1}

func resident() *ledger.Desktop {
	return &ledger.Desktop{Name: "d", Presence: ledger.Resident, Host: two, Replicas: []cluster.Member{one, two, three}}
}

func TestAMoveShowsOnlyItsOwnProgress(t *testing.T) {
	v, m := view{Desktop: resident(), hostLive: true}, &ledger.Move{ID: "new"}
	progress := send.Progress{MoveID: "old", Stage: send.Copying, Round: 3, Destination: []cluster.Node{"b/2", "b/1"}}
	got := v.describeMove(m, progress)
	require.Equal(t, apiv1.MoveState_MOVE_STATE_WAITING, got.GetState())
	require.Zero(t, got.GetRound())
	require.Equal(t, []string{"a/2", "a/1", "a/3"}, got.GetSourceReplicas())

	progress.MoveID, v.Attempt = "new", &ledger.Attempt{To: "b/2"}
	got = v.describeMove(m, progress)
	require.Equal(t, apiv1.MoveState_MOVE_STATE_CUTOVER, got.GetState())
	require.Equal(t, []string{"b/2", "b/1"}, got.GetDestinationReplicas())

	m.Outcome, m.Report = ledger.Arrived, ledger.Report{Rounds: 4, ToReplicas: []cluster.Node{"b/2", "b/3"}}
	got = v.describeMove(m, progress)
	require.Equal(t, apiv1.MoveState_MOVE_STATE_ARRIVED, got.GetState())
	require.EqualValues(t, 4, got.GetRound())
	require.Equal(t, []string{"b/2", "b/3"}, got.GetDestinationReplicas())
}

func TestUsersCallDoesNotSearchAgainForTheDesktopThatItsTokenOpened(t *testing.T) {
	c := auth.Caller{Found: &directory.Located{Sighting: ledger.Sighting{Name: "ann"}, Node: "b/2"}}
	node, err := new(server).find(auth.WithCaller(t.Context(), c), "ann")
	require.NoError(t, err)
	require.EqualValues(t, "b/2", node)
	require.Empty(t, c.Found.Name, "a repeat of the call must search")
}

func TestANodesChallengeIsNotLostToAnothersSilence(t *testing.T) {
	_, err := race(t.Context(), []cluster.Node{"a/1", "a/2"}, noHedge, func(_ context.Context, node cluster.Node) (any, error) {
		if node == "a/1" {
			return nil, fault.Detailed(connect.CodeUnavailable, errors.New("stale"), &apiv1.Challenge{Nonce: 1})
		}
		return nil, fault.Unavailable("silent")
	})
	require.True(t, client.IsChallenge(err))
}
