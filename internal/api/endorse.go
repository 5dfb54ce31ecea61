package api

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// endorse returns the caller's signature of a token, or nothing while some ledger may be too old to keep it.
func (s *server) endorse(ctx context.Context, q *apiv1.IssueTokenRequest, id pki.TokenID) cluster.Endorsement {
	c := callerOf(ctx)
	switch key, notKey := pki.ParseKey(c.token); {
	case c.signed != nil:
		return q.GetEndorsement()
	case notKey == nil:
		return key.Endorse(q.GetUser(), id)
	case id.IsKey() || s.Members.View().TakesKeys:
		return cluster.Endorse(c.Key(), q.GetUser(), id)
	}
	return nil
}

// warrant returns the caller's for the order of which a request is a part, or nil if their credential cannot sign.
func (c caller) warrant(part proto.Message) *cluster.Warrant {
	if c.signed != nil {
		return c.signed.Warrant
	} else if key, err := pki.ParseKey(c.token); err == nil {
		return client.Warrant(key, part)
	}
	return nil
}

// dropInvented takes out of the sites' answers the tokens that no admin has issued to the user.
func dropInvented(roster *cluster.Roster, user string, found *apiv1.ListDesktopsResponse) {
	invented := func(t *apiv1.Token) bool {
		id, err := pki.ParseTokenID(t.GetId())
		return err != nil || !roster.Genuine(t.GetEndorsement(), user, id)
	}
	found.Tokens = slices.DeleteFunc(found.Tokens, invented)
	for _, d := range found.GetDesktops() {
		d.Tokens = slices.DeleteFunc(d.Tokens, invented)
	}
}
