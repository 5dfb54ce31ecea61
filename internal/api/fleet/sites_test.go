package fleet

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestANodesRefusalDoesNotSpeakForOneWhoseAnswerWasLost(t *testing.T) {
	ends := func(first error) connect.Code {
		_, err := raceOrder(t.Context(), []cluster.Node{"a/1", "a/2"}, NoHedge, func(_ context.Context, node cluster.Node) (int, error) {
			if node == "a/1" {
				return 0, first
			}
			return 0, connect.NewError(connect.CodeNotFound, errors.New("no such image"))
		})
		return connect.CodeOf(err)
	}
	require.Equal(t, connect.CodeUnavailable, ends(connect.NewError(connect.CodeUnavailable, errors.New("lost the connection"))))
	require.Equal(t, connect.CodeNotFound, ends(connect.NewWireError(connect.CodeUnavailable, errors.New("no quorum"))))
}
