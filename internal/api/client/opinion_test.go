package client_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A viewpoint is a node with its own idea of the sites. Each of its answers names it.
type viewpoint struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	name   cluster.Node
	ready  bool
	silent []string
}

func (v viewpoint) Ready() bool { return v.ready }

func (v viewpoint) Status(context.Context, *apiv1.StatusRequest) (*apiv1.StatusResponse, error) {
	own := &apiv1.Site{Name: string(v.name.Site()), Alarms: []string{string(v.name)}}
	if v.ready {
		own.Leader = string(v.name)
	}
	answer := &apiv1.StatusResponse{Sites: []*apiv1.Site{own}}
	for _, site := range v.silent {
		answer.Sites = append(answer.Sites, &apiv1.Site{Name: site, Error: "no answer"})
	}
	return answer, nil
}

func (v viewpoint) ListEvents(context.Context, *apiv1.ListEventsRequest) (*apiv1.ListEventsResponse, error) {
	answer := &apiv1.ListEventsResponse{Events: []*apiv1.Event{{By: string(v.name)}}, UnreachableSites: v.silent}
	if !v.ready {
		answer.StaleSites = []string{string(v.name.Site())}
	}
	return answer, nil
}

func (v viewpoint) ListMoves(context.Context, *apiv1.ListMovesRequest) (*apiv1.ListMovesResponse, error) {
	answer := &apiv1.ListMovesResponse{Moves: []*apiv1.Move{{Id: string(v.name)}}, UnreachableSites: v.silent}
	if !v.ready {
		answer.UnreachableSites = append([]string{string(v.name.Site())}, v.silent...)
	}
	return answer, nil
}

func (v viewpoint) WatchSites(ctx context.Context, _ *apiv1.WatchSitesRequest, stream *connect.ServerStream[apiv1.WatchSitesResponse]) error {
	err := stream.Send(&apiv1.WatchSitesResponse{Node: string(v.name)})
	<-ctx.Done()
	return err
}

func (v viewpoint) WatchMove(_ context.Context, _ *apiv1.WatchMoveRequest, stream *connect.ServerStream[apiv1.WatchMoveResponse]) error {
	if len(v.silent) > 0 {
		err := connect.NewError(connect.CodeUnavailable, errors.New("the desktop's site is silent"))
		err.Meta().Set(client.TryAnotherHeader, "1")
		return err
	}
	return stream.Send(&apiv1.WatchMoveResponse{Move: &apiv1.Move{State: apiv1.MoveState_MOVE_STATE_ARRIVED}})
}

func TestAStreamGoesOnFromANodeThatCannotReachTheDesktop(t *testing.T) {
	nodes := apitest.NewCluster(t)
	nodes.Add("a/1", viewpoint{silent: []string{"b"}})
	nodes.Add("b/1", viewpoint{})
	api := client.New(nodes.Settings)
	defer api.Close()
	_, err := api.FollowMove(t.Context(), "alice", "", nil)
	require.NoError(t, err)
}

func TestAConsoleGoesOnFromANodeWithoutAQuorum(t *testing.T) {
	nodes := apitest.NewCluster(t)
	for _, node := range []viewpoint{{name: "a/1"}, {name: "a/2"}, {name: "a/3", ready: true}} {
		nodes.Add(node.name, node)
	}
	api := client.New(nodes.Settings)
	defer api.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	page := apiv1.NewDriftdeskServiceClient(&http.Client{Transport: api}, "https://relay")
	watch := func(node string) *connect.ServerStreamForClient[apiv1.WatchSitesResponse] {
		stream, err := page.WatchSites(ctx, new(apiv1.WatchSitesRequest))
		require.NoError(t, err)
		require.True(t, stream.Receive(), stream.Err())
		require.Equal(t, node, stream.Msg().GetNode())
		return stream
	}
	first := watch("a/1")
	defer first.Close()
	require.False(t, first.Receive())
	require.NoError(t, ctx.Err())
	require.NoError(t, watch("a/3").Close())
}

func TestAnAnswerWithoutAQuorumStandsOnlyWhereNoNodeHasABetterOne(t *testing.T) {
	for name, c := range map[string]struct {
		nodes         []viewpoint
		status        []string
		events, moves string
	}{
		"one node is cut off": {
			[]viewpoint{{name: "a/1"}, {name: "a/2"}, {name: "a/3", ready: true}}, []string{"a/3"}, "a/3", "a/3"},
		"no node has a quorum": {
			[]viewpoint{{name: "a/1"}, {name: "a/2"}}, []string{"a/1"}, "a/1", "a/1"},
		"a site without one is cut off too": {
			[]viewpoint{{name: "a/1"}, {name: "b/1", ready: true, silent: []string{"a"}}}, []string{"b/1", "a/1"}, "a/1", "b/1"},
		"another site is silent": {
			[]viewpoint{{name: "a/1", ready: true, silent: []string{"b"}}, {name: "a/2", ready: true}}, []string{"a/1"}, "a/1", "a/1"},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := apitest.NewCluster(t)
			for _, node := range c.nodes {
				nodes.Add(node.name, node)
			}
			api := client.New(nodes.Settings)
			defer api.Close()

			status, err := api.Status(t.Context(), new(apiv1.StatusRequest))
			require.NoError(t, err)
			var alarms []string
			for _, site := range status.GetSites() {
				alarms = append(alarms, site.GetAlarms()...)
			}
			require.Equal(t, c.status, alarms)
			events, err := api.ListEvents(t.Context(), new(apiv1.ListEventsRequest))
			require.NoError(t, err)
			require.Equal(t, c.events, events.GetEvents()[0].GetBy())
			moves, err := api.ListMoves(t.Context(), new(apiv1.ListMovesRequest))
			require.NoError(t, err)
			require.Equal(t, c.moves, moves.GetMoves()[0].GetId())
		})
	}
}
