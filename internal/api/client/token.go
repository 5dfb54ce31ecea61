package client

import (
	"context"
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
	return c.NewTokenFor(ctx, user, life, nil, false)
}

// NewTokenFor is NewUserToken for a caller that knows the user's desktops, each with its revision, so that every site need not be asked for them.
// Its knowledge is partial if a site did not answer.
func (c *Client) NewTokenFor(ctx context.Context, user string, life time.Duration, revisions map[string]string, partial bool) (config.Client, *apiv1.IssueTokenResponse, error) {
	token, id := pki.NewUserToken(time.Now().Add(life))
	var err error
	var plan, answer *apiv1.IssueTokenResponse
	desktops := slices.Sorted(maps.Keys(revisions))
	if len(desktops) == 0 { // an order that named no desktop could not be bound to any
		if plan, err = c.planToken(ctx, user, id); err != nil {
			return config.Client{}, nil, err
		}
		desktops, revisions = plan.GetToken().GetDesktops(), plan.GetRevisions()
	}
	for _, name := range desktops {
		if answer, err = c.IssueToken(ctx, &apiv1.IssueTokenRequest{User: user, TokenId: id.String(), Name: name, TellAll: partial || len(plan.GetUnreachableSites()) > 0, Seen: revisions[name]}); err != nil {
			return config.Client{}, nil, err
		}
	}
	if plan != nil && answer != nil {
		var more []string
		if len(plan.GetUnreachableSites()) == 0 { // or else every site is told
			if more, err = c.ExtendTokens(ctx, user, answer.GetToken().GetId()); err != nil {
				return config.Client{}, nil, err
			}
		}
		answer.Token.Desktops, answer.UnreachableSites = slices.Concat(desktops, more), plan.GetUnreachableSites()
	}
	return config.Client{API: answer.GetAddresses(), Authority: c.route.transport.authority, Token: token, Via: c.via, Link: answer.GetPage()}, answer, nil
}

func (c *Client) planToken(ctx context.Context, user string, id pki.TokenID) (*apiv1.IssueTokenResponse, error) {
	return c.IssueToken(ctx, &apiv1.IssueTokenRequest{User: user, TokenId: id.String(), All: true, Plan: true})
}

// CheckNewToken says why a user would be refused a token. It issues none.
func (c *Client) CheckNewToken(ctx context.Context, user string, life time.Duration) error {
	_, id := pki.NewUserToken(time.Now().Add(life))
	_, err := c.planToken(ctx, user, id)
	return err
}

// ExtendTokens has new tokens open the desktops that their users were given as they were issued, and names those. An empty user means any.
func (c *Client) ExtendTokens(ctx context.Context, user string, ids ...string) (opened []string, _ error) {
	return c.extend(ctx, user, ids, false)
}

// HandOnToken is ExtendTokens for one that the caller has only from a desktop's list. That is a node's word, so the caller does not sign it.
func (c *Client) HandOnToken(ctx context.Context, user, id string) error {
	_, err := c.extend(ctx, user, []string{id}, true)
	return err
}

func (c *Client) extend(ctx context.Context, user string, ids []string, handedOn bool) (opened []string, _ error) {
	list, err := c.ListDesktops(ctx, &apiv1.ListDesktopsRequest{User: user})
	if err != nil {
		return nil, err
	}
	slices.Sort(ids)
	keepers, issued := slices.DeleteFunc(list.GetDesktops(), (*apiv1.Desktop).GetUserLapsed), map[string]*apiv1.Token{}
	for _, d := range keepers { // a token that none of them lists may be a leaver's by now
		for _, t := range d.GetTokens() {
			if _, isNew := slices.BinarySearch(ids, t.GetId()); isNew && t.GetState() == apiv1.TokenState_TOKEN_STATE_LIVE {
				issued[d.GetUser()] = t
			}
		}
	}
	for _, d := range keepers {
		id := issued[d.GetUser()].GetId()
		if id == "" || slices.ContainsFunc(d.GetTokens(), func(t *apiv1.Token) bool { return t.GetId() == id }) {
			continue
		}
		q := &apiv1.IssueTokenRequest{User: d.GetUser(), TokenId: id, Name: d.GetName(), Seen: d.GetRevision(), HandedOn: handedOn}
		if handedOn {
			q.Endorsement = issued[d.GetUser()].GetEndorsement()
		}
		if _, err := c.IssueToken(ctx, q); err == nil {
			opened = append(opened, d.GetName())
		} else if !Refused(err) { // as it is if a later order has dealt with the desktop
			return opened, err
		}
	}
	return opened, nil
}

// RetryAfter returns how long a user who has asked for too much must wait, or zero for any other error.
func RetryAfter(err error) time.Duration {
	wait, _ := detail[*durationpb.Duration](err)
	return wait.AsDuration()
}

// NewCredential issues an operator's token, and returns the settings that the operator needs. They hold its only copy.
func (c *Client) NewCredential(ctx context.Context, operator string, role pki.Role, life time.Duration) (config.Client, *apiv1.Credential, error) {
	key := pki.NewKey()
	public := key.Public()
	q := &apiv1.IssueCredentialRequest{Operator: operator, Role: string(role), Expires: timestamppb.New(time.Now().Add(life)), PublicKey: public[:]}
	answer, err := c.IssueCredential(ctx, q)
	if err != nil {
		return config.Client{}, nil, err
	}
	token := key.OperatorToken(answer.GetToken())
	return config.Client{API: answer.GetAddresses(), Authority: c.route.transport.authority, Token: token, Via: c.via}, answer.GetCredential(), nil
}
