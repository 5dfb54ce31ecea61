package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// afterAnUpgrade is withWarrants. If the upgrade is recent, tokens that nobody signed may still be live.
func (s stage) afterAnUpgrade(recent bool) signingOffice {
	office := s.withWarrants()
	if recent {
		m := s.signed()
		m.Admins.EndorsedAfter, m.Warrants.Signed = wall(s.now).Add(52*week), office.authority.Trust().Signed
		m.Warrants.NeededAfter = m.Admins.EndorsedAfter
		s.roster.Set(m)
	}
	return office
}

func TestOneNodesWordRevokesNothingInTheYearAfterAnUpgrade(t *testing.T) {
	const claim = "the token has ended with no warrant"
	showsOn(t, fourSites, "any-node-revokes-or-pauses", claim, func(plain stage, recent bool) {
		s := plain.afterAnUpgrade(recent)
		token := s.annsToken()
		s.run(soon)
		require.Equal(s, ledger.Welcome, s.record("a/1").Standing(token.ID))
		if s.tellA(ledger.Revocation{Token: token.ID}); s.record("a/1").Standing(token.ID) != ledger.Welcome {
			s.failf(claim)
		}
	})
}
