package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func (s stage) givesToAnn() pki.TokenID {
	_, token := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
	s.command("a", ledger.SetUser{Name: s.d.name, User: "ann"})
	s.command("a", ledger.AddToken{Name: s.d.name, User: "ann", ID: token})
	return token
}

// annHasTwins leaves ann's desktop usable at a, where change is made, and then held at b. It returns her token, and b's disk.
func (s stage) annHasTwins(change func(stage, pki.TokenID)) (pki.TokenID, history) {
	token := s.givesToAnn()
	redo, newer := s.undoesMoves("b")
	s.works("a")
	change(s, token)
	s.run(soon)
	redo()
	s.disputed("b", "a")
	return token, newer
}

func keepsAnn(stage, pki.TokenID) {}

func givesToBob(s stage, _ pki.TokenID) {
	s.command("a", ledger.SetUser{Name: s.d.name, User: "bob"})
}

// isNobodys sees that the token opens nothing, and that no other site would hand the desktop back to a user.
func (s stage) isNobodys(at cluster.Site, token pki.TokenID) {
	d := s.record(s.site(at)[0].name)
	require.Equal(s, ledger.Stranger, d.Standing(token))
	require.Empty(s, d.User)
	for _, n := range s.nodes {
		require.Empty(s, s.record(n.name).HandedOver.Handover.User, n)
	}
}

func TestChoosingATwinLetsNoUserInWhoHadLostTheOther(t *testing.T) {
	for name, change := range map[string]func(stage, pki.TokenID){
		"it went to bob":    givesToBob,
		"it went to nobody": func(s stage, _ pki.TokenID) { s.command("a", ledger.SetUser{Name: s.d.name}) },
		"it went to a namesake": func(s stage, _ pki.TokenID) {
			s.command("a", ledger.SetUser{Name: s.d.name})
			s.command("a", ledger.SetUser{Name: s.d.name, User: "ann", Generation: ledger.PerPerson})
		},
		"it was deleted": func(s stage, _ pki.TokenID) { s.command("a", ledger.Trash{Name: s.d.name, For: week}) },
	} {
		t.Run(name, func(t *testing.T) {
			playOnce(t, func(s stage) {
				token, newer := s.annHasTwins(change)
				s.d.disk, s.d.epoch = newer, 0
				s.chooses("b", "a")
				s.isNobodys("b", token)
			})
		})
	}
}

func TestAChosenTwinKeepsTheUserThatBothHaveAndNoRevokedToken(t *testing.T) {
	for standing, change := range map[ledger.Standing]func(stage, pki.TokenID){
		ledger.Welcome: keepsAnn,
		ledger.Banned: func(s stage, token pki.TokenID) {
			s.command("a", ledger.Revoke{Revocations: []ledger.Revocation{{Token: token}}})
		},
	} {
		playOnce(t, func(s stage) {
			token, newer := s.annHasTwins(change)
			s.d.disk, s.d.epoch = newer, 0
			s.chooses("b", "a")
			require.Equal(s, "ann", s.record("b/1").User)
			require.Equal(s, standing, s.record("b/1").Standing(token))
		})
	}
}

// The API lets an assignment through at a site that has yet to hear from the twin's.
func TestAChoiceWaitsToHearOfAnAssignmentBehindACut(t *testing.T) {
	play(t, func(s stage) {
		token, newer := s.annHasTwins(keepsAnn)
		heal := s.silence("b")
		givesToBob(s, token)
		s.command("b", ledger.Choose{Name: s.d.name, Site: "b"})
		answers := lose[directory.Located](s, to("b"))
		heal()
		s.runsJudged(3 * soon)
		require.Equal(s, ledger.Resident, s.record("a/1").Presence)
		s.d.disk, s.d.epoch = newer, 0
		answers.stop()
		s.runsJudged(3 * soon)
		s.settlesAt("b")
		s.isNobodys("b", token)
	})
}

func TestErasingATwinLetsNoUserInWhoHadLostIt(t *testing.T) {
	playOnce(t, func(s stage) {
		token, newer := s.annHasTwins(givesToBob)
		s.command("a", ledger.Delete{Name: s.d.name})
		s.runsJudged(3 * soon)
		s.d.deleted, s.d.disk, s.d.epoch = false, newer, 0
		s.settlesAt("b")
		s.isNobodys("b", token)
	})
}

func TestAnAssignmentAfterAChoiceStands(t *testing.T) {
	playOnce(t, func(s stage) {
		_, newer := s.annHasTwins(givesToBob)
		heal := s.silence("b")
		s.command("b", ledger.Choose{Name: s.d.name, Site: "b"})
		s.command("b", ledger.SetUser{Name: s.d.name, User: "cy"})
		s.command("b", ledger.Choose{Name: s.d.name, Site: "b"})
		s.d.disk, s.d.epoch = newer, 0
		heal()
		s.runsJudged(3 * soon)
		s.settlesAt("b")
		require.Equal(s, "cy", s.record("b/1").User)
	})
}

func TestACopyThatReplacesOneAtALostSiteLetsNoUserIn(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, siteLease: shortSiteLease}, *plays, func(s stage) {
		token := s.givesToAnn()
		s.stopsForRestores()
		before := s.backups()
		s.movesStopped("b")
		s.command("b", ledger.SetUser{Name: s.d.name, User: "bob"})
		s.run(soon)
		s.writeOffNodes(s.site("b")...)
		s.declares([]cluster.Site{"a", "c"}, "b")
		s.putsBack(before, "a")
		s.run(8 * soon)
		s.command("a", ledger.Choose{Name: s.d.name, Site: "a"})
		s.until("it goes on", restWithin, func() bool { return !s.record("a/1").Held })
		s.d.record, s.d.index = s.record("a/1"), 0
		s.works("a")
		require.Empty(s, s.record("a/1").User)
		require.Equal(s, ledger.Stranger, s.record("a/1").Standing(token))
	})
}
