package api

import (
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/send"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestABootThatWaitsForRoomIsNoRefusal(t *testing.T) {
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(fault.Coded(new(server).errNotBooted("d", syscall.ENOSPC))))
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
