package api

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestADesktopIsGivenNoTokenThatANodeHasInvented(t *testing.T) {
	admin, now := pki.NewKey(), time.Now()
	public := admin.Public()
	var roster cluster.Roster
	roster.Set(cluster.Membership{Admins: cluster.Admins{Keys: []ed25519.PublicKey{public[:]}, EndorsedAfter: now}})
	_, id := pki.NewUserToken(now.Add(time.Hour))
	_, other := pki.NewUserToken(now.Add(time.Hour))
	_, old := pki.NewBearerToken(now)
	listed := func() []*apiv1.Token {
		return []*apiv1.Token{
			{Id: id.String(), Endorsement: admin.Endorse("ann", id)},
			{Id: old.String()}, // which an earlier release may have issued
			{Id: other.String()},
			{Id: other.String(), Endorsement: admin.Endorse("ann", id)},
			{Id: other.String(), Endorsement: admin.Endorse("bob", other)},
			{Id: other.String(), Endorsement: pki.NewKey().Endorse("ann", other)},
		}
	}
	found := &apiv1.ListDesktopsResponse{Tokens: listed(), Desktops: []*apiv1.Desktop{{Tokens: listed()}}}
	dropInvented(&roster, "ann", found)
	for _, kept := range [][]*apiv1.Token{found.GetTokens(), found.GetDesktops()[0].GetTokens()} {
		require.Equal(t, []string{id.String()}, field.Map(kept, (*apiv1.Token).GetId))
	}
}
