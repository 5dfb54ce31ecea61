package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"
)

// addressHeader is added to each response on arrival, to say where it came from.
const addressHeader = "Driftdesk-Address"

// A streamRanker heeds TryAnotherHeader in a stream's error, which comes after the response's headers.
type streamRanker struct{ transport *Transport }

func (streamRanker) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (streamRanker) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

func (r streamRanker) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		return rankedStream{next(ctx, spec), r.transport}
	}
}

type rankedStream struct {
	connect.StreamingClientConn
	transport *Transport
}

func (s rankedStream) Receive(message any) error {
	err := s.StreamingClientConn.Receive(message)
	if answer, ok := errors.AsType[*connect.Error](err); ok && connect.IsWireError(err) && answer.Meta().Get(TryAnotherHeader) != "" {
		s.transport.rankLast(answer.Meta().Get(addressHeader))
	}
	return err
}
