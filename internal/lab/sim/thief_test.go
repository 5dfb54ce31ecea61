package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A stolen node can write what it likes to its own site's ledger.

func TestASiteThatAnswersLateCannotInventAToken(t *testing.T) {
	playOnce(t, func(s stage) {
		m := s.signed()
		m.Admins.EndorsedAfter = wall(s.now)
		s.roster.Set(m)
		_, genuine := pki.NewUserToken(wall(s.now).Add(week))
		_, invented := pki.NewUserToken(wall(s.now).Add(week))
		lose[access.AskTokens](s)
		s.command("a", ledger.SetUser{Name: s.d.name, User: "ann", Unasked: []cluster.Site{"c"}})
		answer := access.TokenList{
			AskTokens: access.AskTokens{Name: s.d.name, User: "ann", Epoch: s.record("a/1").Epoch},
			Tokens:    []ledger.Token{{ID: genuine, Endorsement: cluster.Endorse(adminKey, "ann", genuine)}, {ID: invented}},
		}
		s.run(soon)
		d := s.node("a/1").daemon
		d.post(func() { d.agent.Access().Receive("c/1", answer) })
		s.until("the answer is taken", soon, func() bool { return s.record("a/1").Standing(genuine) == ledger.Welcome })
		require.Equal(s, ledger.Stranger, s.record("a/1").Standing(invented))
	})
}

func TestOneNodesWordRevokesAndPausesNothingAtAnotherSite(t *testing.T) {
	playOnce(t, func(s stage) {
		s.roster.Set(s.signed())
		id := s.revokeAtC("a")
		s.command("c", ledger.SetPause{Pause: ledger.Pause{On: true, Issued: wall(s.now)}, Sites: []cluster.Site{"a"}})
		s.run(soon)
		openbug.Shows(t, "any-node-revokes-or-pauses", func(t openbug.T) {
			require.Equal(t, ledger.Welcome, s.record("a/1").Standing(id))
			require.False(t, s.node("a/1").daemon.agent.State().Pause.On)
		})
	})
}
