package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// revokeAtC gives the desktop a token, and revokes it at site c, which takes on telling the given sites.
func (s stage) revokeAtC(tell ...cluster.Site) pki.TokenID {
	_, id := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
	require.NoError(s, s.wait(s.order(&order{site: "a", command: ledger.SetUser{Name: s.d.name, User: "ann", Tokens: []ledger.Token{{ID: id}}}})))
	require.NoError(s, s.wait(s.order(&order{site: "c", command: ledger.Revoke{Revocations: []ledger.Revocation{{Token: id}}, Tell: tell}})))
	return id
}

func TestARevocationOutlastsAPartitionAndItsLeader(t *testing.T) {
	play(t, func(s stage) {
		cut := s.cut("a", "c", bothWays)
		id := s.revokeAtC("a")
		s.run(soon)
		require.Equal(s, ledger.Welcome, s.record("a/1").Standing(id))
		s.leader("c").crash()
		cut.heal()
		s.until("site a hears", 3*soon, func() bool { return s.record("a/1").Standing(id) == ledger.Banned })
		s.heal()
		s.rest()
		s.until("site c stops telling", soon, func() bool { return len(s.node("c/1").daemon.agent.State().Revoked.Owed) == 0 })
	})
}

func TestADesktopCarriesARevocationToASiteThatNeverHeard(t *testing.T) {
	play(t, func(s stage) {
		id := s.revokeAtC()
		for _, to := range []string{"c", "b"} {
			s.d.move(to)
			s.runsOn(to, 2*soon)
		}
		s.rest()
		require.Equal(s, ledger.Banned, s.record("b/1").Standing(id))
	})
}
