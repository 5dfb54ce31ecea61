package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/revision"
)

// bindWithin is how old a call may be when it is bound. After a longer wait, what was found need not be what was meant.
const bindWithin = 3 * time.Second

// bind binds an order whose sender has not, to its subject as that is when the call comes.
func (s *server) bind(ctx context.Context, q client.Order) error {
	if auth.CallerOf(ctx).Seals(q, "seen") { // as a command does whose release had no such field
		return nil
	}
	began := time.Now()
	if err := client.Bind(ctx, s, q); err != nil {
		return err
	}
	if took := time.Since(began); took > bindWithin {
		return fault.Unavailable("the order's revision took %v to read, so the order was not passed on", took.Round(time.Second))
	}
	return nil
}

// bindUnary refuses an order with the revision of another subject, and binds each that is not for a desktop. Those are bound as they are routed.
func (s *server) bindUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		_, slow := request.Any().(*apiv1.RecoverSiteRequest) // to bind, so its handler does that
		if order, ok := request.Any().(client.Order); ok && !auth.CallerOf(ctx).Fetch {
			err := revision.ErrIfForAnother(order, s.Roster.Sites())
			if err == nil && client.Subject(order) != nil && !slow {
				err = s.bind(ctx, order)
			}
			if err != nil {
				return nil, err
			}
		}
		return next(ctx, request)
	}
}
