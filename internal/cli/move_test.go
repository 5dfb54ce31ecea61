package cli

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func ended(state apiv1.MoveState, reason string) *apiv1.Move {
	return &apiv1.Move{Desktop: "alice", From: "harbor", To: "downtown", State: state, Reason: reason}
}

func TestMoveShowsRoundsAndThenTheArrival(t *testing.T) {
	arrived := ended(apiv1.MoveState_MOVE_STATE_ARRIVED, "")
	arrived.Requested, arrived.Ended = timestamppb.New(time.Unix(100, 0)), timestamppb.New(time.Unix(112, 0))
	arrived.SourceReplicas = []string{"harbor/1"}
	arrived.Round, arrived.BytesSent, arrived.Freeze = 2, 90<<20, durationpb.New(143*time.Millisecond)
	arrived.Source, arrived.Destination = &apiv1.Checksums{Memory: "aa", Disk: "bb"}, &apiv1.Checksums{Memory: "aa", Disk: "bb"}
	fakeCluster(t, &fakeNode{move: []*apiv1.Move{
		{State: apiv1.MoveState_MOVE_STATE_COPYING, Round: 1, BytesLeft: 80 << 20, DirtyBytesPerSecond: 1 << 20, ForecastFreeze: durationpb.New(7 * time.Second)},
		{State: apiv1.MoveState_MOVE_STATE_CUTOVER},
		arrived,
	}}, &fakeNode{})
	require.Equal(t, outcome{0, `alice moved from harbor to downtown in 12s
freeze                 143 ms
sent                   90 MiB
rounds                 2
memory at source       aa
memory at destination  aa
disk at source         bb
disk at destination    bb
checksums              match
`, "round 1: 80 MiB left, dirty 1.0 MiB/s, forecast freeze 7s\ncutover\n"}, invoke(t.Context(), "move alice downtown"))
	require.Contains(t, succeed(t, "move watch alice --json"), `"freeze": "0.143s"`)
	require.Equal(t, outcome{exitRefused, "", "driftdesk: too late: alice has arrived at downtown\n"}, invoke(t.Context(), "move cancel alice"))
}

func TestMovesThatDoNotArrive(t *testing.T) {
	for move, want := range map[*apiv1.Move]outcome{
		ended(apiv1.MoveState_MOVE_STATE_SKIPPED, ""):          {0, "alice is already at downtown\n", ""},
		ended(apiv1.MoveState_MOVE_STATE_REFUSED, "too dirty"): {exitRefused, "", "driftdesk: move of alice to downtown refused: too dirty\n"},
		ended(apiv1.MoveState_MOVE_STATE_SUPERSEDED, ""):       {exitFailed, "", "driftdesk: move of alice to downtown superseded\n"},
	} {
		fakeCluster(t, &fakeNode{move: []*apiv1.Move{move}}, &fakeNode{})
		require.Equal(t, want, invoke(t.Context(), "move alice downtown"))
	}
}

func TestDetachAndCancel(t *testing.T) {
	node := &fakeNode{move: []*apiv1.Move{ended(apiv1.MoveState_MOVE_STATE_CANCELLED, "")}}
	fakeCluster(t, node, &fakeNode{})
	require.Equal(t, "move m1 of alice to downtown is waiting\n", succeed(t, "move alice downtown --id m1 --detach"))
	require.Equal(t, "move of alice to downtown cancelled\n", succeed(t, "move cancel alice --id m1"))
	require.Equal(t, "m1", node.request().(*apiv1.CancelMoveRequest).GetId())
	require.Contains(t, succeed(t, "move --detach -- cancel downtown"), "of cancel to downtown")
}

func TestAnInterruptLeavesTheMoveAlone(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	node := &fakeNode{watching: interrupt}
	fakeCluster(t, node, &fakeNode{})
	o := invoke(ctx, "move alice downtown --id m1")
	require.Equal(t, exitInterrupted, o.code)
	require.Contains(t, o.stderr, "driftdesk move cancel alice --id m1\n")
	require.IsType(t, &apiv1.RequestMoveRequest{}, node.request())
}

func (*fakeNode) GetFullHash(context.Context, *apiv1.GetFullHashRequest) (*apiv1.GetFullHashResponse, error) {
	return &apiv1.GetFullHashResponse{Memory: "aa"}, nil
}
