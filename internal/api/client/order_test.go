package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
)

// A changing node has a new revision for each look, and fails every other stop.
type changing struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	looks, stops atomic.Int32
	seen         chan string
}

func (n *changing) GetDesktop(context.Context, *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error) {
	return &apiv1.GetDesktopResponse{Revision: fmt.Sprint("r", n.looks.Add(1))}, nil
}

func (n *changing) StopDesktop(_ context.Context, q *apiv1.StopDesktopRequest) (*apiv1.StopDesktopResponse, error) {
	if n.seen <- q.GetSeen(); n.stops.Add(1)%2 == 1 {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
	}
	return new(apiv1.StopDesktopResponse), nil
}

func TestAnOrdersRepeatsCarryWhatItFirstSaw(t *testing.T) {
	c, node := apitest.NewCluster(t), &changing{seen: make(chan string, 2)}
	c.Add("a/n1", node)
	api := client.New(c.Settings)
	defer api.Close()
	stop := &apiv1.StopDesktopRequest{Name: "alice"}
	for _, step := range []struct {
		q    *apiv1.StopDesktopRequest
		want string
	}{{stop, "r1"}, {stop, "r2"}, {&apiv1.StopDesktopRequest{Name: "alice", Seen: "mine"}, "mine"}} {
		_, err := api.StopDesktop(t.Context(), step.q)
		require.NoError(t, err)
		require.Equal(t, []string{step.want, step.want}, []string{<-node.seen, <-node.seen})
	}
}
