package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestASiteInVersion4RecoversNoDesktopThatStillRuns(t *testing.T) {
	cfg := leasing(4)
	cfg.version = ledger.Version4
	showsOn(t, cfg, "declared-lost-site-still-runs", "runs beside", func(s stage, survivorsAreOld bool) {
		d, upgraded := newDisaster(s), s.nodes
		if survivorsAreOld {
			upgraded = s.site("b")
		}
		s.upgrades(upgraded...)
		s.run(soon)
		s.stormy = true
		s.maroon("b")
		d.tell()
		d.recoverAt("c")
		d.recovered()
		d.end()
	})
}

// showsAtAnOldSource is showsOn for a cluster whose other sites have been upgraded. The trigger is that a has not.
func showsAtAnOldSource(t *testing.T, bug, claim string, script func(stage)) {
	t.Helper()
	cfg := leasing(3)
	cfg.version = ledger.Version4
	showsOn(t, cfg, bug, claim, func(s stage, old bool) {
		if s.upgrades(append(s.site("b"), s.site("c")...)...); !old {
			s.upgrades(s.site("a")...)
		}
		s.run(soon)
		script(s)
		s.dropsStandbys()
	})
}

func TestADesktopThatResumesInVersion4TakesAHigherEpoch(t *testing.T) {
	showsAtAnOldSource(t, "declare-lost-resumes-old-state", "runs after", func(s stage) { s.resumesAfter(func() {}) })
}

// This and the next stop the desktop, or its old epoch would end the script first.
func TestADesktopThatResumesInVersion4ListsItsLaterStandby(t *testing.T) {
	const claim = "the standby is not listed"
	showsAtAnOldSource(t, "resumed-desktop-has-unlisted-standby", claim, func(s stage) {
		s.stopsForRestores()
		if s.comesBackAfter(s.getsAStandbyAtC); !slices.Contains(s.record("a/1").Standbys, "c") {
			s.failf(claim)
		}
	})
}

func TestADesktopThatResumesInVersion4KeepsItsLaterUser(t *testing.T) {
	const claim = "it is the leaver's again"
	showsAtAnOldSource(t, "resumed-desktop-forgets-assign", claim, func(s stage) {
		s.command("a", ledger.SetUser{Name: s.d.name, User: "leaver"})
		s.stopsForRestores()
		s.comesBackAfter(func() {
			s.command("b", ledger.Spread{Name: s.d.name, Site: "c"})
			s.command("b", ledger.SetUser{Name: s.d.name, User: "heir"})
			s.until("a third site has the handover", 2*soon, func() bool { return s.record("c/1").HandedOver.Handover.User == "heir" })
		})
		if s.record("a/1").User != "heir" {
			s.failf(claim)
		}
	})
}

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
