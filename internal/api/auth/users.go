package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/lobby"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/lifetime"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const (
	// Anyone can make something that looks like a user's token, so such a request is small, and must come within lobby.ProveWithin.
	maxUserRequest = 4 << 10

	// A token that a desktop does not list is looked for once more, since the node that answered may have
	// been behind. It is refused at a fixed time, which says nothing of whether or where the desktop exists.
	lookAgainAfter = 300 * time.Millisecond

	// RefuseAfter is that time.
	RefuseAfter = time.Second

	// maxChecks is how many tokens one address may have under check. A good one soon leaves, so this limits only the rate of bad ones.
	maxChecks = 32
)

// userAuth is what [Guard.Users] returns.
type userAuth struct {
	admit func(ctx context.Context, desktop string) error

	mu       sync.Mutex
	checking map[string]int // by address
}

func newUserAuth(admit func(ctx context.Context, desktop string) error) *userAuth {
	return &userAuth{admit: admit, checking: map[string]int{}}
}

func (d *userAuth) count(address string, change int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.checking[address] += change; d.checking[address] == 0 {
		delete(d.checking, address)
	}
	return d.checking[address]
}

func (d *userAuth) check(ctx context.Context, request any) error {
	c := CallerOf(ctx)
	if _, searches := request.(*apiv1.ListOwnDesktopsRequest); searches || !c.IsUser() { // a search's answer is its check
		return nil
	}
	named, ok := request.(interface{ GetName() string })
	if !ok {
		return fault.Errorf(connect.CodePermissionDenied, "a user's call must name a desktop")
	}
	defer d.count(c.Address, -1)
	if d.count(c.Address, 1) > maxChecks {
		return fault.Unavailable("too many tokens from %s are being checked", c.Address)
	}
	ctx, end := lifetime.Outlast(ctx) // the check ends within seconds, and hanging up must not free its place
	defer end()
	return d.admit(ctx, named.GetName())
}

func (d *userAuth) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := d.check(ctx, request.Any()); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

func (d *userAuth) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, checkedStream{conn, func(request any) error { return d.check(ctx, request) }})
	}
}

func (*userAuth) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type checkedStream struct {
	connect.StreamingHandlerConn
	check func(request any) error
}

func (c checkedStream) Receive(request any) error {
	if err := c.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	return c.check(request)
}

// admitUser returns nil if the caller's token opens the desktop. Another user's desktop is refused just as one that does not exist.
func (g *Guard) admitUser(ctx context.Context, name string) error {
	if err := field.CheckName("desktop", name); err != nil {
		return err
	}
	id, began := CallerOf(ctx).ID, time.Now()
	for _, until := range []time.Duration{lookAgainAfter, RefuseAfter} {
		if err := g.CheckToken(ctx, "", 0); err != nil {
			return err
		}
		found, err := loop.Await(ctx, g.Site.Real, func(done func(directory.Located, error)) { g.Site.Agent.Directory().Vouch(name, id, done) })
		switch {
		case errors.Is(err, directory.ErrKeptOut):
			return cmp.Or(lobby.Prove(ctx, id), error(fault.Detailed(connect.CodeUnavailable, err, new(apiv1.KeptOut))))
		case errors.Is(err, directory.ErrUnreachable), errors.Is(err, directory.ErrRecoverable): // its user waits for it to be recovered
			return fault.TryAnother(connect.NewError(connect.CodeUnavailable, fmt.Errorf("the sites that could know of desktop %s cannot be reached", name)))
		case err != nil && !errors.Is(err, directory.ErrNotFound):
			return err
		case found.Standing == ledger.Welcome:
			*CallerOf(ctx).Found = found
			return lobby.Prove(ctx, id)
		case found.Standing == ledger.Banned:
			return pki.ErrRevoked
		}
		if err := clock.Sleep(ctx, until-time.Since(began)); err != nil {
			return err
		}
	}
	return fault.Errorf(connect.CodePermissionDenied, "this token opens no desktop named %s", name)
}

// CheckToken says why the caller's token has ended, if this node can tell. With no desktop, it goes by the token alone, and is never undecided.
func (g *Guard) CheckToken(ctx context.Context, desktop string, asker uint64) (err error) {
	g.Site.Do(func() { err = g.Site.Agent.Access().CheckToken(desktop, CallerOf(ctx).ID, asker) })
	return err
}

// Users returns what lets no handler see a user's request until the token has been checked against the desktop that it names.
func (g *Guard) Users() connect.Interceptor { return newUserAuth(g.admitUser) }
