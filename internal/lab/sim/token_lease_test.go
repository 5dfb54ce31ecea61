package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// checkToken returns what the desktop's host says to a token.
func (s stage) checkToken(token pki.TokenID) error {
	return s.d.last.node.daemon.agent.Access().CheckToken(s.d.name, token, 1)
}

func TestASiteThatHearsOfARevocationLatePassesItOn(t *testing.T) {
	for name, tell := range map[string]func(stage, ledger.Revocation){
		"from a letter": func(s stage, r ledger.Revocation) {
			s.command("b", ledger.Revoke{Revocations: []ledger.Revocation{r}, Tell: []cluster.Site{"a", "c"}})
		},
		"from a name sync": func(s stage, r ledger.Revocation) {
			s.command("b", ledger.Revoke{Revocations: []ledger.Revocation{r}, Tell: []cluster.Site{"a"}})
			s.powerCut("c", func(*node) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, leasing(3), *plays, func(s stage) {
				revoked, other := s.issueAtA(), s.issueAtA()
				s.run(soon)
				defer s.silence("b")()
				tell(s, ledger.Revocation{Token: revoked})
				s.until("the desktop's site has it", restWithin, func() bool { return s.state("a").Revoked.Tokens[revoked] })
				s.run(shortSiteLease)
				require.Error(s, s.checkToken(revoked))
				require.NoError(s, s.checkToken(other))
				require.False(s, s.state("c").Revoked.Owes("a"))
			})
		})
	}
}

func TestANewSitePassesOnARevocationThatAnotherStillOwes(t *testing.T) {
	playGrowing(t, 3, []cluster.Site{"a", "b"}, func(s stage) {
		revoked, other := s.issueAtA(), s.issueAtA()
		_, settled := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
		s.command("b", ledger.Revoke{Revocations: []ledger.Revocation{{Token: settled}}, Tell: []cluster.Site{"a"}})
		s.run(soon)
		s.silence("b")
		s.command("b", ledger.Revoke{Revocations: []ledger.Revocation{{Token: revoked}}, Tell: []cluster.Site{"a"}})
		letters := see[access.Revoked](s, func(p packet) bool { return p.from.Node.Site() == "c" })
		s.giveRoster("a", nil, soon)
		s.run(3 * soon) // in which a asks the new site, before that has heard
		s.giveRoster("b", nil, soon)
		s.until("the new site has it", restWithin, func() bool { return s.state("c").Revoked.Tokens[revoked] })
		s.run(2 * shortSiteLease)
		require.Error(s, s.checkToken(revoked))
		require.NoError(s, s.checkToken(other))
		require.True(s, s.state("c").Revoked.Tokens[settled])
		for _, p := range letters.packets {
			require.Equal(s, []ledger.Revocation{{Token: revoked}}, p.msg.(access.Revoked).Revocations, "it passes on no more than that")
		}
	})
}

func TestATokenFromDuringAReviewNeedsTheLeaseBetweenSites(t *testing.T) {
	playOn(t, leasing(4), *plays, func(s stage) {
		s.run(soon)
		defer s.silence("d")()
		s.powerCut("a", func(*node) {})
		s.runsOn("a", restWithin)
		token := s.issueAtA()
		require.NotZero(s, s.state("a").Directory.Review.Round)
		s.until("the token works", 2*soon, func() bool { return s.checkToken(token) == nil })
		s.stormy = true
		s.cut("a", "", bothWays)
		s.run(shortSiteLease + soon)
		require.ErrorIs(s, s.checkToken(token), ledger.ErrUndecided)
	})
}

func TestALostSiteThatIsNotFencedKeepsNoUserOut(t *testing.T) {
	playGrowing(t, 4, []cluster.Site{"a", "b", "c"}, func(s stage) {
		token := s.issueAtA()
		s.maroon("d")
		for _, site := range []cluster.Site{"a", "b", "c"} {
			s.giveRoster(site, nil, soon)
		}
		s.declares([]cluster.Site{"a", "b", "c"}, "d")
		require.Error(s, s.errIfUnfenced("a"))
		s.cut("c", "", bothWays)
		s.run(shortSiteLease + soon)
		require.NoError(s, s.checkToken(token))
	})
}

func TestASiteThatDeclaresTheRestLostLetsNoRevokedTokenIn(t *testing.T) {
	playGrowing(t, 3, []cluster.Site{"a", "b", "c"}, func(s stage) {
		token := s.issueAtA()
		s.splits("a")
		s.declares([]cluster.Site{"a"}, "b", "c")
		require.ErrorIs(s, s.checkToken(token), ledger.ErrUndecided)
	})
}
