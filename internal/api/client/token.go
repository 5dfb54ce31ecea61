package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// NewUserToken issues a token that opens a user's desktops, and returns the settings that the user needs.
// They hold the only copy of the token: the cluster is given just its ID.
func (c *Client) NewUserToken(ctx context.Context, user string, life time.Duration) (config.Client, *apiv1.IssueTokenResponse, error) {
	token, id := pki.NewUserToken(time.Now().Add(life))
	answer, err := c.IssueToken(ctx, &apiv1.IssueTokenRequest{User: user, TokenId: id.String()})
	if err != nil {
		return config.Client{}, nil, err
	}
	return config.Client{API: answer.GetAddresses(), Authority: c.route.transport.authority, Token: token, Via: c.via}, answer, nil
}

// RetryAfter returns how long a user who has asked for too much must wait, or zero for any other error.
func RetryAfter(err error) time.Duration {
	if refusal, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range refusal.Details() {
			value, _ := detail.Value() // nil for a detail of an unknown type
			if wait, ok := value.(*durationpb.Duration); ok {
				return wait.AsDuration()
			}
		}
	}
	return 0
}
