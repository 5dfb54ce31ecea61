package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

// Join uses a join token, and installs what its cluster grants. Only a node
// that proves to be of that cluster is shown the token. After an error it may be called again.
func Join(ctx context.Context, token string, node *config.Newcomer, patience time.Duration) error {
	invitation, err := pki.ParseInvitation(token)
	if err != nil {
		return err
	}
	var trust *pki.Trust
	err = (&Client{patience: patience}).repeat(ctx, func(func()) error {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		switch trust, err = invitation.FetchTrust(ctx); {
		case errors.Is(err, pki.ErrOtherCluster):
			return connect.NewError(connect.CodeUnauthenticated, err)
		case err != nil:
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("cannot reach the node that made the token: %w", err))
		}
		return nil
	})
	if err != nil {
		return err
	}
	c := New(config.Client{API: []string{invitation.Address}, Authority: trust, Token: token}, WithPatience(patience))
	defer c.Close()
	answer, err := c.JoinCluster(ctx, &apiv1.JoinClusterRequest{
		Address: node.Address, Api: node.API, TlsKey: node.TLSKey, DatagramKey: node.DatagramKey[:], Protocol: wan.Version,
	})
	if err != nil {
		return err
	}
	return node.Install(trust, roster.Grant{Certificate: answer.GetCertificate(), Entries: answer.GetRoster()})
}
