package api

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// endorse returns the caller's signature of a token, or the one that it came with.
func endorse(c caller, q *apiv1.IssueTokenRequest, id pki.TokenID) cluster.Endorsement {
	switch key, notKey := pki.ParseKey(c.token); {
	case c.signed != nil || q.GetHandedOn():
		return q.GetEndorsement()
	case notKey == nil:
		return key.Endorse(q.GetUser(), id)
	}
	return cluster.Endorse(c.Key(), q.GetUser(), id)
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

// dropInvented takes out of the sites' answers the tokens that no admin is known to have issued to the user, and reports whether any was live.
func dropInvented(roster *cluster.Roster, user string, found *apiv1.ListDesktopsResponse) (live bool) {
	invented := func(t *apiv1.Token) bool {
		id, err := pki.ParseTokenID(t.GetId())
		drop := err != nil || !roster.Genuine(t.GetEndorsement(), user, id)
		live = live || drop && t.GetState() == apiv1.TokenState_TOKEN_STATE_LIVE
		return drop
	}
	found.Tokens = slices.DeleteFunc(found.Tokens, invented)
	for _, d := range found.GetDesktops() {
		d.Tokens = slices.DeleteFunc(d.Tokens, invented)
	}
	return live
}
