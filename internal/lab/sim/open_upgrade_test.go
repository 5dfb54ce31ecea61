package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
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

func TestANodeInventsNoTokenInTheYearAfterAnUpgrade(t *testing.T) {
	const claim = "the invented token opens the desktop"
	showsOn(t, fourSites, "node-invents-token", claim, func(s stage, recent bool) {
		s.afterAnUpgrade(recent)
		_, invented := pki.NewBearerToken(wall(s.now).Add(week))
		lose[access.AskTokens](s)
		s.command("a", ledger.SetUser{Name: s.d.name, User: "ann", Unasked: []cluster.Site{"c"}})
		s.run(soon)
		d, question := s.node("a/1").daemon, access.AskTokens{Name: s.d.name, User: "ann", Epoch: s.record("a/1").Epoch}
		d.post(func() {
			d.agent.Access().Receive("c/1", access.TokenList{AskTokens: question, Tokens: []ledger.Token{{ID: invented}}})
		})
		if s.run(soon); s.record("a/1").Standing(invented) == ledger.Welcome {
			s.failf(claim)
		}
	})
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
