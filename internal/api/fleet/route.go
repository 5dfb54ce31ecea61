package fleet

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
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const (
	// maxHops allows for a site, then a host, and then two moves during the call.
	maxHops = 4

	// SettleWithin is how long a call waits for a cutover to close, or for a name to be granted.
	SettleWithin = 10 * time.Second
)

// A Peer is another node's API.
type Peer = apiv1.DriftdeskServiceClient

// A method is one of a peer's unary methods, such as peer.GetDesktop.
type method[Request, Response any] func(Peer, context.Context, Request) (Response, error)

// Pass makes one call to another node on the caller's behalf, with any further headers set to "1".
func (f *Fleet) Pass(ctx context.Context, node cluster.Node, call func(context.Context, Peer) error, flags ...string) error {
	c := auth.CallerOf(ctx)
	if len(c.Via) >= maxHops {
		return fault.Unavailable("the call went through %s without reaching a node that could answer it", prose.Enumerate(c.Via))
	}
	contact, ok := f.Roster.Contact(node)
	if !ok || f.Roster.Removed(node) {
		return fault.Unavailable("node %s is not in the roster of %s", node, f.Self)
	}
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader()[auth.ViaHeader] = append(field.Texts(c.Via), string(f.Self))
	for _, flag := range flags {
		info.RequestHeader().Set(flag, "1")
	}
	return call(c.OnBehalf(ctx, f.Peers, node, contact.API))
}

// Find returns the node that answers for a desktop. A user's call has just searched for it, and does not again.
func (f *Fleet) Find(ctx context.Context, name string) (cluster.Node, error) {
	if found := auth.CallerOf(ctx).Found; found.Name == name {
		found.Name = ""
		return found.Node, nil
	}
	return loop.Await(ctx, f.Site.Real, func(done func(cluster.Node, error)) { f.Site.Agent.Directory().Find(name, done) })
}

// Locate returns the latest that the sites know of a name.
func (f *Fleet) Locate(ctx context.Context, name string) (directory.Located, error) {
	return loop.Await(ctx, f.Site.Real, func(done func(directory.Located, error)) { f.Site.Agent.Directory().Vouch(name, pki.TokenID{}, done) })
}

// Route calls here if this node answers for the desktop, and otherwise there with the node that does.
// If here fails with ledger.ErrNotHere or ledger.ErrBusy, it waits for the record to change and starts again.
func (f *Fleet) Route(ctx context.Context, name string, here func() error, there func(context.Context, Peer) error) error {
	if err := field.CheckName("desktop", name); err != nil {
		return err
	}
	var giveUp time.Time
	for {
		node, err := f.Find(ctx, name)
		if err != nil {
			return err
		}
		if node != f.Self {
			return f.Pass(ctx, node, there)
		}
		changed := f.Site.Watch(name)
		if err = here(); !errors.Is(err, ledger.ErrNotHere) && !errors.Is(err, ledger.ErrBusy) {
			return err
		}
		if giveUp.IsZero() {
			giveUp = time.Now().Add(SettleWithin)
		} else if time.Now().After(giveUp) {
			return err
		}
		if err := clock.Pause(ctx, local.LookEvery, changed); err != nil {
			return err
		}
	}
}

// AtDesktop is Route for a unary call. It binds an order before it passes that on.
func AtDesktop[Request interface{ GetName() string }, Response any](ctx context.Context, f *Fleet,
	call method[Request, Response], request Request, here func() (Response, error),
) (response Response, err error) {
	if order, ok := any(request).(client.DesktopOrder); ok && client.Subject(order) == nil {
		if err := f.Bind(ctx, order); err != nil {
			return response, err
		}
	}
	err = f.Route(ctx, request.GetName(), func() (err error) {
		response, err = here()
		return err
	}, func(ctx context.Context, p Peer) (err error) {
		response, err = call(p, ctx, request)
		return err
	})
	return response, err
}

// AtNode is Pass for a unary call.
func AtNode[Request, Response any](ctx context.Context, f *Fleet, node cluster.Node,
	call method[Request, Response], request Request, flags ...string,
) (response Response, err error) {
	err = f.Pass(ctx, node, func(ctx context.Context, p Peer) (err error) {
		response, err = call(p, ctx, request)
		return err
	}, flags...)
	return response, err
}
