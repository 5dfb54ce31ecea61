package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	// maxHops allows for a site, then a host, and then two moves during the call.
	maxHops = 4

	// settleWithin is how long a call waits for a cutover to close, or for a name to be granted.
	settleWithin = 10 * time.Second
)

// A peer is another node's API.
type peer = apiv1.DriftdeskServiceClient

// A method is one of a peer's unary methods, such as peer.GetDesktop.
type method[Request, Response any] func(peer, context.Context, Request) (Response, error)

// pass makes one call to another node on the caller's behalf, with any further headers set to "1".
func (s *server) pass(ctx context.Context, node cluster.Node, call func(context.Context, peer) error, flags ...string) error {
	c := auth.CallerOf(ctx)
	if len(c.Via) >= maxHops {
		return fault.Unavailable("the call went through %s without reaching a node that could answer it", prose.Enumerate(c.Via))
	}
	contact, ok := s.Roster.Contact(node)
	if !ok || s.Roster.Removed(node) {
		return fault.Unavailable("node %s is not in the roster of %s", node, s.self)
	}
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader()[auth.ViaHeader] = append(field.Texts(c.Via), string(s.self))
	for _, flag := range flags {
		info.RequestHeader().Set(flag, "1")
	}
	return call(c.OnBehalf(ctx, s.peers, node, contact.API))
}

// find returns the node that answers for a desktop. A user's call has just searched for it, and does not again.
func (s *server) find(ctx context.Context, name string) (cluster.Node, error) {
	if found := auth.CallerOf(ctx).Found; found.Name == name {
		found.Name = ""
		return found.Node, nil
	}
	return loop.Await(ctx, s.Site.Real, func(done func(cluster.Node, error)) { s.Site.Agent.Directory().Find(name, done) })
}

// route calls here if this node answers for the desktop, and otherwise there with the node that does.
// If here fails with ledger.ErrNotHere or ledger.ErrBusy, route waits for the record to change and starts again.
func (s *server) route(ctx context.Context, name string, here func() error, there func(context.Context, peer) error) error {
	if err := field.CheckName("desktop", name); err != nil {
		return err
	}
	var giveUp time.Time
	for {
		node, err := s.find(ctx, name)
		if err != nil {
			return err
		}
		if node != s.self {
			return s.pass(ctx, node, there)
		}
		changed := s.Site.Watch(name)
		if err = here(); !errors.Is(err, ledger.ErrNotHere) && !errors.Is(err, ledger.ErrBusy) {
			return err
		}
		if giveUp.IsZero() {
			giveUp = time.Now().Add(settleWithin)
		} else if time.Now().After(giveUp) {
			return err
		}
		if err := clock.Pause(ctx, local.LookEvery, changed); err != nil {
			return err
		}
	}
}

// atDesktop is route for a unary call. It binds an order before it passes that on.
func atDesktop[Request interface{ GetName() string }, Response any](ctx context.Context, s *server,
	call method[Request, Response], request Request, here func() (Response, error),
) (response Response, err error) {
	if order, ok := any(request).(client.DesktopOrder); ok && client.Subject(order) == nil {
		if err := s.bind(ctx, order); err != nil {
			return response, err
		}
	}
	err = s.route(ctx, request.GetName(), func() (err error) {
		response, err = here()
		return err
	}, func(ctx context.Context, p peer) (err error) {
		response, err = call(p, ctx, request)
		return err
	})
	return response, err
}

// atNode is pass for a unary call.
func atNode[Request, Response any](ctx context.Context, s *server, node cluster.Node,
	call method[Request, Response], request Request, flags ...string,
) (response Response, err error) {
	err = s.pass(ctx, node, func(ctx context.Context, p peer) (err error) {
		response, err = call(p, ctx, request)
		return err
	}, flags...)
	return response, err
}
