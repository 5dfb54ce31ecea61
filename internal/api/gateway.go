package api

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/host/gateway"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func (s *server) ListGateways(ctx context.Context, q *apiv1.ListGatewaysRequest) (*apiv1.ListGatewaysResponse, error) {
	if err := field.CheckName("desktop", q.GetName()); err != nil {
		return nil, err
	}
	if _, err := s.find(ctx, q.GetName()); err != nil {
		return nil, err
	}
	answer := new(apiv1.ListGatewaysResponse)
	for _, site := range s.sites() {
		for _, node := range s.Roster.Nodes(site) {
			contact, _ := s.Roster.Contact(node)
			answer.Gateways = append(answer.Gateways, &apiv1.Gateway{Node: string(node), Address: contact.API, Key: contact.DatagramKey[:]})
		}
	}
	return answer, nil
}

// Identify is gateway.Config.Identify: it passes whoever may call ListGateways.
func Identify(trust *pki.Trust, token string) (pki.TokenID, error) {
	c, err := identify(trust, token)
	if needed := rights[apiv1.DriftdeskServiceListGatewaysProcedure].role; err == nil && !c.isUser() && !c.Role.Allows(needed) {
		err = fmt.Errorf("connecting needs the role %s, and %s has the role %s", needed, c.Name, c.Role)
	}
	return c.id, err
}

// AdmitUser is gateway.Config.Admit for a user's token.
func AdmitUser(ctx context.Context, handle *site.Handle, self cluster.Node, id pki.TokenID, desktop string) (cluster.Node, error) {
	var found directory.Located
	s := &server{Config: Config{Site: handle}, self: self}
	err := s.admitUser(context.WithValue(ctx, callerKey{}, caller{id: id, found: &found}), desktop)
	if connect.CodeOf(err) == connect.CodeUnavailable || errors.Is(err, loop.ErrStopped) || ctx.Err() != nil {
		err = gateway.ErrUndecided
	}
	return found.Node, err
}
