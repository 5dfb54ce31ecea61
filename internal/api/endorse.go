package api

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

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
