package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func (s *server) IssueToken(ctx context.Context, q *apiv1.IssueTokenRequest) (*apiv1.IssueTokenResponse, error) {
	id, err := parseTokenID(q.GetTokenId())
	switch err = cmp.Or(field.RequireUser(q.GetUser()), err); {
	case err != nil:
		return nil, err
	case id.Expired(time.Now()):
		return nil, fault.Invalid("%w, by the clock of %s", id.ExpiredError(), s.self)
	case time.Until(id.Expires()) > pki.MaxUserTokenLife:
		return nil, fault.Invalid("a token may last %d days at most", pki.MaxUserTokenLife/(24*time.Hour))
	case len(q.GetEndorsement()) > cluster.EndorsementSize:
		return nil, fault.Invalid("an endorsement is %d bytes long", cluster.EndorsementSize)
	case q.GetHandedOn() && !s.Roster.Genuine(q.GetEndorsement(), q.GetUser(), id):
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "token %s has no admin's signature, so it opens no further desktop: issue a new one", id)
	case q.GetName() != "":
		q.Endorsement = auth.CallerOf(ctx).Endorse(q, id)
		return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.IssueToken, q, func() (*apiv1.IssueTokenResponse, error) { return s.addToken(ctx, q, id) })
	}
	found := s.namesakes(ctx, q.GetUser())
	desktops, unreachable := found.theirs(), found.silent
	switch {
	case len(desktops) == 0 && len(unreachable) > 0:
		return nil, fault.Unavailable("no site that answered has a desktop of user %s, and %s did not answer", q.GetUser(), prose.Enumerate(unreachable))
	case len(desktops) == 0:
		return nil, fault.Errorf(connect.CodeNotFound, "user %s has no desktop: give them one with 'driftdesk desktop assign'", q.GetUser())
	}
	for _, d := range desktops { // so that a refusal leaves the token on none of them
		others := slices.DeleteFunc(d.GetTokens(), func(t *apiv1.Token) bool {
			return t.GetState() != apiv1.TokenState_TOKEN_STATE_LIVE || t.GetId() == q.GetTokenId()
		})
		if len(others) >= ledger.MaxTokens {
			return nil, fmt.Errorf("desktop %s %w", d.GetName(), ledger.ErrTooManyTokens)
		}
	}
	answer := &apiv1.IssueTokenResponse{Token: new(apiv1.Token)}
	var names []string
	revisions := map[string]string{}
	for _, d := range desktops {
		revisions[d.GetName()] = d.GetRevision()
		if names = append(names, d.GetName()); q.GetPlan() {
			continue
		}
		if answer, err = s.IssueToken(ctx, &apiv1.IssueTokenRequest{User: q.GetUser(), TokenId: q.GetTokenId(), Name: d.GetName(), TellAll: len(unreachable) > 0, Seen: d.GetRevision(), Endorsement: q.GetEndorsement(), HandedOn: q.GetHandedOn()}); err != nil {
			return nil, err
		}
	}
	if answer.Token.Desktops, answer.UnreachableSites = names, unreachable; q.GetPlan() {
		answer.Revisions = revisions
	}
	return answer, nil
}

func (s *server) addToken(ctx context.Context, q *apiv1.IssueTokenRequest, id pki.TokenID) (*apiv1.IssueTokenResponse, error) {
	add := ledger.AddToken{Name: q.GetName(), User: q.GetUser(), ID: id, By: auth.CallerOf(ctx).Name, Endorsement: q.GetEndorsement(), Missed: q.GetTellAll()}
	if d := s.Site.Record(add.Name); d.Lapsed && d.InUse() && d.User == add.User {
		var err error
		if add.Reopen, err = s.namesakes(ctx, add.User).reopen(d); err != nil {
			return nil, err
		}
	}
	d, err := s.views.DescribeAfter(add.Name, s.local.Change(ctx, q, add))
	if err != nil {
		return nil, err
	}
	for _, t := range d.GetTokens() {
		if t.GetId() == q.GetTokenId() {
			return &apiv1.IssueTokenResponse{Token: t, Addresses: s.fleet.Contacts(), Page: s.pageAddress()}, nil
		}
	}
	return nil, ledger.ErrStale
}

func (s *server) ListTokens(ctx context.Context, q *apiv1.ListTokensRequest) (*apiv1.ListTokensResponse, error) {
	if err := field.CheckUser(q.GetUser()); err != nil {
		return nil, err
	}
	found := s.listUser(ctx, s.fleet.Sites(), q.GetUser())
	if len(found.GetDesktops())+len(found.GetTokens())+len(found.GetUnreachableSites()) == 0 {
		if err := s.errIfMisspelt(ctx, s.fleet.Sites(), q.GetUser()); err != nil {
			return nil, err
		}
	}
	return &apiv1.ListTokensResponse{Tokens: tokensOf(found.GetDesktops(), found.GetTokens()...), UnreachableSites: found.GetUnreachableSites()}, nil
}

// recordedTokens returns those in this site's record of a user, or for an empty name of all.
func (s *server) recordedTokens(user string) (tokens []*apiv1.Token) {
	var users ledger.Users
	var doubted bool
	var suspicion ledger.Suspicion
	s.Site.Do(func() {
		doubted, suspicion = s.Site.Agent.State().MayHaveForgotten(), s.Site.Agent.State().Suspicion
		if users = (ledger.Users{user: s.Site.Agent.State().Users[user]}); user == "" {
			users = maps.Clone(s.Site.Agent.State().Users)
		}
	})
	for user, record := range users {
		for _, t := range record {
			token := describe.Token(user, t, doubted)
			token.Suspended = suspicion.Covers(t.ID)
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// tokensOf merges what desktops and users' records list, by user and then oldest first. A token that any of them has as revoked counts as that.
func tokensOf(desktops []*apiv1.Desktop, recorded ...*apiv1.Token) (tokens []*apiv1.Token) {
	seen := map[[2]string]*apiv1.Token{}
	add := func(t *apiv1.Token) *apiv1.Token {
		key := [2]string{t.GetUser(), t.GetId()}
		if seen[key] == nil {
			seen[key], tokens = t, append(tokens, t)
		}
		seen[key].State, seen[key].Doubted = max(seen[key].GetState(), t.GetState()), seen[key].GetDoubted() || t.GetDoubted()
		seen[key].Suspended = seen[key].GetSuspended() || t.GetSuspended()
		seen[key].UserGeneration = max(seen[key].GetUserGeneration(), t.GetUserGeneration()) // a site in protocol version 4 keeps none
		return seen[key]
	}
	for _, d := range desktops {
		for _, t := range d.GetTokens() {
			if first := add(t); !slices.Contains(first.GetDesktops(), d.GetName()) {
				first.Desktops = append(first.Desktops, d.GetName())
			}
		}
	}
	for _, t := range recorded {
		add(t)
	}
	slices.SortStableFunc(tokens, func(a, b *apiv1.Token) int {
		return cmp.Or(cmp.Compare(a.GetUser(), b.GetUser()), a.GetIssued().AsTime().Compare(b.GetIssued().AsTime()))
	})
	return tokens
}

func parseTokenID(text string) (pki.TokenID, error) {
	id, err := pki.ParseTokenID(text)
	if err != nil {
		return id, fault.Invalid("%w", err)
	}
	return id, nil
}
