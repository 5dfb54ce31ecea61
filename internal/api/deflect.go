package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
)

// deflect sends the caller on to another node if a call has come to nothing, and this node has no quorum by its end.
// The guard does so only for a node that had none at the start, and only for calls that always need one.
func (s *server) deflect(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		failed := connect.CodeOf(fault.Coded(err)) == connect.CodeUnavailable
		if err == nil && auth.NeedsQuorum(request.Spec().Procedure) {
			list, isList := response.Any().(interface{ GetUnreachableSites() []string })
			_, isOrder := request.Any().(client.Order)
			failed = isList && !isOrder && slices.Contains(list.GetUnreachableSites(), string(s.self.Site()))
		}
		if !failed {
			return response, err
		}
		cut := s.local.Current()
		if cut == nil {
			return response, err
		}
		return nil, fault.TryAnother(connect.NewError(connect.CodeUnavailable, errors.New(client.Message(cmp.Or(err, cut)))))
	}
}
