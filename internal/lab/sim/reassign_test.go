package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// Its user's next desktop, at a site that has swept already, may have been given the token.
func TestASweepEndsATokenThatLeavesItsDesktopWhileItsAgeIsAskedFor(t *testing.T) {
	playOnce(t, func(s stage) {
		old, _, heal := s.replaceAtA()
		s.restartDaemons(s.site("a")...)
		asked := see[access.AskAges](s, to("c"))
		heal()
		s.until("site a has the sweep", 3*soon, func() bool { return len(asked.packets) > 0 })
		s.command("a", ledger.SetUser{Name: s.d.name, User: "bob"})
		s.until("site b hears", 3*soon, func() bool { return s.node("b/1").daemon.agent.State().Revoked.Tokens[old] })
	})
}

func TestAHostDoesNotRefuseATokenByAnOldFinding(t *testing.T) {
	playOnce(t, func(s stage) {
		_, id := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
		check := func() (verdict error) {
			d := s.d.owner.daemon
			d.post(func() { verdict = d.agent.Access().CheckToken(s.d.name, id) })
			s.run(500 * time.Millisecond)
			return verdict
		}
		for range 2 { // the second time, its ledger may lack the entry that gave the token back
			require.ErrorIs(s, check(), ledger.ErrUndecided)
			s.run(time.Second)
			require.ErrorIs(s, check(), ledger.ErrStranger)
			s.run(5 * time.Second)
		}
	})
}
