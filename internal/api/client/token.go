package client

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// NewUserToken issues a token that opens a user's desktops, and returns the settings that the user needs.
// They hold the only copy of the token: the cluster is given just its ID.
func (c *Client) NewUserToken(ctx context.Context, user string, life time.Duration) (config.Client, *apiv1.IssueTokenResponse, error) {
	return c.NewTokenFor(ctx, user, life, nil)
}

// NewTokenFor is NewUserToken for a caller that knows the user's desktops, each with its revision, so that every site need not be asked for them.
func (c *Client) NewTokenFor(ctx context.Context, user string, life time.Duration, revisions map[string]string) (config.Client, *apiv1.IssueTokenResponse, error) {
	keys, err := c.issuesKeys(ctx)
	if err != nil {
		return config.Client{}, nil, err
	}
	token, id := pki.NewUserToken(time.Now().Add(life))
	if !keys {
		token, id = pki.NewBearerToken(id.Expires())
	}
	var plan, answer *apiv1.IssueTokenResponse
	desktops := slices.Sorted(maps.Keys(revisions))
	if len(desktops) == 0 { // an order that named no desktop could not be bound to any
		if plan, err = c.IssueToken(ctx, &apiv1.IssueTokenRequest{User: user, TokenId: id.String(), Plan: true}); err != nil {
			return config.Client{}, nil, err
		}
		desktops, revisions = plan.GetToken().GetDesktops(), plan.GetRevisions()
	}
	for _, name := range desktops {
		if answer, err = c.IssueToken(ctx, &apiv1.IssueTokenRequest{User: user, TokenId: id.String(), Name: name, Seen: revisions[name]}); err != nil {
			return config.Client{}, nil, err
		}
	}
	if plan != nil && answer != nil {
		answer.Token.Desktops, answer.UnreachableSites = desktops, plan.GetUnreachableSites()
	}
	return config.Client{API: answer.GetAddresses(), Authority: c.route.transport.authority, Token: token, Via: c.via}, answer, nil
}

// RetryAfter returns how long a user who has asked for too much must wait, or zero for any other error.
func RetryAfter(err error) time.Duration {
	wait, _ := detail[*durationpb.Duration](err)
	return wait.AsDuration()
}

// NewCredential issues an operator's token, and returns the settings that the operator needs. They hold its only copy.
func (c *Client) NewCredential(ctx context.Context, operator string, role pki.Role, life time.Duration) (config.Client, *apiv1.Credential, error) {
	keys, err := c.issuesKeys(ctx)
	if err != nil {
		return config.Client{}, nil, err
	}
	key := pki.NewKey()
	q := &apiv1.IssueCredentialRequest{Operator: operator, Role: string(role), Expires: timestamppb.New(time.Now().Add(life))}
	if public := key.Public(); keys {
		q.PublicKey = public[:]
	} else {
		q.Secret = rand.Text()
	}
	answer, err := c.IssueCredential(ctx, q)
	if err != nil {
		return config.Client{}, nil, err
	}
	token := answer.GetToken()
	if keys {
		token = key.OperatorToken(token)
	}
	return config.Client{API: answer.GetAddresses(), Authority: c.route.transport.authority, Token: token, Via: c.via}, answer.GetCredential(), nil
}
