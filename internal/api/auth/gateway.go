package auth

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/host/gateway"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// Identify is gateway.Config.Identify: it passes whoever may call ListGateways.
func Identify(trust *pki.Trust, token string) (pki.TokenID, error) {
	c, err := identify(trust, token)
	if needed := rights[apiv1.DriftdeskServiceListGatewaysProcedure].role; err == nil && !c.IsUser() && !c.Role.Allows(needed) {
		err = fmt.Errorf("connecting needs the role %s, and %s has the role %s", needed, c.Name, c.Role)
	}
	return c.ID, err
}

// AdmitUser is gateway.Config.Admit for a user's token.
func AdmitUser(ctx context.Context, handle *site.Handle, self cluster.Node, id pki.TokenID, desktop string) (cluster.Node, error) {
	var found directory.Located
	g := &Guard{Config: Config{RosterCheck: RosterCheck{Site: handle}}, self: self}
	err := g.admitUser(WithCaller(ctx, Caller{ID: id, Found: &found}), desktop)
	if connect.CodeOf(err) == connect.CodeUnavailable || errors.Is(err, loop.ErrStopped) || ctx.Err() != nil {
		err = gateway.ErrUndecided
	}
	return found.Node, err
}
