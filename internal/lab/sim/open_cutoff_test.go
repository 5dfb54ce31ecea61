package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestARevokedTokenStopsWorkingAtASiteThatIsCutOff(t *testing.T) {
	const claim = "the revoked token opens a desktop that runs"
	showsWhenTriggered(t, "revocation-misses-cut-off-site", claim, func(s stage, noStandby bool) {
		token := s.issueAtA()
		if !noStandby {
			s.tour("b", "a")
		}
		s.stormy = true
		s.cut("a", "", bothWays)
		s.command("b", ledger.Revoke{Revocations: []ledger.Revocation{{Token: token}}, Tell: []cluster.Site{"a"}})
		if s.run(defaultSiteLease + soon); s.opens(token) && s.d.running() != nil {
			s.failf(claim)
		}
		s.dropsStandbys()
	})
}

func TestAChangeOfUserAtASiteThatIsCutOffOutlivesThatSite(t *testing.T) {
	const claim = "a recovery gives the desktop to its former user"
	showsWhenTriggered(t, "erased-desktop-comes-back", claim, func(s stage, cutOff bool) {
		s.issueAtA()
		s.tour("b", "a")
		s.run(soon)
		if cutOff {
			s.cut("a", "", bothWays)
		}
		s.command("a", ledger.SetUser{Name: s.d.name, User: "max"})
		s.run(soon)
		checkpoint, kept := s.node("b/1").daemon.agent.Copies().Checkpoint(s.d.name, s.d.id)
		require.True(s, kept)
		if s.record("b/1").RecoveredAccess(checkpoint).User != "max" {
			s.failf(claim)
		}
		s.dropsStandbys()
	})
}
