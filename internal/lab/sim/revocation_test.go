package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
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

// issueAtA gives the desktop to ann, with a token that is issued by clocks which are a week ahead.
func (s stage) issueAtA() pki.TokenID {
	for _, name := range []cluster.Node{"a/1", "a/2", "a/3"} {
		s.node(name).skew = week
	}
	_, id := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
	s.command("a", ledger.SetUser{Name: s.d.name, User: "ann"})
	s.command("a", ledger.AddToken{Name: s.d.name, User: "ann", ID: id})
	return id
}

// revokeAll does at one site what `token revoke ann` does.
func (s stage) revokeAll(at cluster.Site, tell ...cluster.Site) {
	s.command(at, ledger.Revoke{Tell: tell, Revocations: []ledger.Revocation{
		{User: "ann", Before: wall(s.now)}, {Sweep: ledger.Sweep{ID: 1, User: "ann"}, Before: wall(s.now)},
	}})
}

func TestRevokingAUsersTokensAtASiteWhoseClockIsAhead(t *testing.T) {
	play(t, func(s stage) {
		fromB, fromC := s.cut("a", "b", bothWays), s.cut("a", "c", bothWays)
		old := s.issueAtA()
		s.revokeAll("b", "a")
		s.revokeAll("c", "a")
		s.run(5 * time.Second)
		replacement := s.issueAtA()
		s.run(10 * time.Second)
		fromC.heal()
		s.until("site a hears", 3*soon, func() bool { return s.record("a/1").Standing(old) == ledger.Banned })
		for _, name := range []cluster.Node{"b/1", "b/2", "b/3"} { // which so forget the sweep's age
			s.node(name).crash()
		}
		fromB.heal()
		s.heal()
		s.until("site b has told it too", 3*soon, func() bool {
			b := s.node("b/1").daemon
			return b != nil && b.agent != nil && b.agent.State().Revoked.Tokens[old] && len(b.agent.State().Revoked.Owed) == 0
		})
		require.Equal(s, ledger.Welcome, s.record("a/1").Standing(replacement))
	})
}

func TestASweepReachesADesktopThatHasLeft(t *testing.T) {
	play(t, func(s stage) {
		s.run(soon) // for the new sites to compare their ledgers
		cut := s.cut("a", "c", bothWays)
		id := s.issueAtA()
		s.revokeAll("b")
		s.revokeAll("c", "a")
		s.command("a", ledger.RequestMove{Name: s.d.name, ID: "m", To: "b"}) // site c could not pass it on
		s.runsOn("b", 2*soon)
		s.run(soon)
		cut.heal()
		s.until("it is revoked", 3*soon, func() bool { return s.record("b/1").Standing(id) == ledger.Banned })
	})
}

func TestASourceInDoubtRefusesNoTokenThatWasIssuedAtTheDestination(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		lose[handoff.Verdict](s, to("a"))
		lose[directory.Notice](s, to("a"))
		s.d.move("b")
		s.runsOn("b", soon)
		s.until("site b has closed the attempt", soon, func() bool { return s.record("b/1").InUse() })
		_, id := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
		s.command("b", ledger.SetUser{Name: s.d.name, User: "ann", Tokens: []ledger.Token{{ID: id}}})
		source := s.record("a/1")
		require.NotNil(s, source.Attempt)
		d := s.node(source.Host.Node).daemon
		require.ErrorIs(s, d.agent.State().CheckToken(source.Host.Node, s.d.name, id, wall(s.now)), ledger.ErrUndecided)
		var found *directory.Located
		d.post(func() { d.agent.Directory().Vouch(s.d.name, id, func(l directory.Located, _ error) { found = &l }) })
		s.until("the search ends", 2*soon, func() bool { return found != nil })
		require.Equal(s, ledger.Welcome, found.Standing)
	})
}

func TestAHostThatLagsRefusesNoNewToken(t *testing.T) {
	play(t, func(s stage) {
		leader := s.leader("a")
		s.tour(string(map[bool]cluster.Node{true: "a/2", false: "a/1"}[leader.name != "a/2"]))
		s.rest()
		host := s.d.owner
		if s.leader("a") == host {
			return // which never lags
		}
		s.stormy = true
		lag := s.cut(string(host.name), "a", bothWays)
		_, id := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
		issued, other := false, s.leader("a").daemon
		other.post(func() {
			other.agent.Propose(ledger.SetUser{Name: s.d.name, User: "ann", Tokens: []ledger.Token{{ID: id}}}, func(error) { issued = true })
		})
		s.until("the token is issued", soon, func() bool { return issued })
		var found *directory.Located
		var verdict error
		d := host.daemon
		d.post(func() {
			verdict = d.agent.Access().CheckToken(s.d.name, id, 1)
			d.agent.Directory().Vouch(s.d.name, id, func(l directory.Located, _ error) { found = &l })
		})
		s.run(300 * time.Millisecond)
		lag.heal()
		s.until("the search ends", 2*soon, func() bool { return found != nil })
		require.ErrorIs(s, verdict, ledger.ErrUndecided)
		require.Equal(s, ledger.Welcome, found.Standing)
	})
}

func TestASweepSparesAReplacementThatCameFromAnotherSite(t *testing.T) {
	play(t, func(s stage) {
		old, replacement, heal := s.replaceAtA()
		early := lose[access.AskAges](s) // so that b has to ask as it sweeps
		s.command("a", ledger.RequestMove{Name: s.d.name, ID: "m", To: "b"})
		s.runsOn("b", 2*soon)
		s.run(soon)
		early.stop()
		heal()
		s.until("both have heard", 3*soon, func() bool {
			return s.record("b/1").Standing(old) == ledger.Banned && len(s.node("c/1").daemon.agent.State().Revoked.Owed) == 0
		})
		s.run(soon)
		require.Equal(s, ledger.Welcome, s.record("b/1").Standing(replacement))
	})
}

func TestATokenOpensNothingWhileASweepAsksItsAge(t *testing.T) {
	play(t, func(s stage) {
		old, replacement, heal := s.replaceAtA()
		ages := lose[access.Ages](s)
		s.command("a", ledger.RequestMove{Name: s.d.name, ID: "m", To: "b"})
		s.runsOn("b", 2*soon)
		s.run(soon)
		ages.stop()
		s.cut("a", "c", bothWays) // or a, which knows the ages, would end the token
		heal()
		host := s.node(s.record("b/1").Host.Node).daemon.agent
		s.until("the host has heard", 3*soon, func() bool { return len(host.State().Revoked.Users) > 0 })
		s.run(500 * time.Millisecond)
		s.until("the sweep is done", soon, func() bool {
			require.Error(s, host.Access().CheckToken(s.d.name, old, 0))
			return host.State().Revoked.Tokens[old]
		})
		s.until("the replacement works", soon, func() bool { return host.Access().CheckToken(s.d.name, replacement, 0) == nil })
	})
}

// replaceAtA has site c revoke ann's tokens while it is cut off, and site a issue her another. The function that it returns ends the cut.
func (s stage) replaceAtA() (old, replacement pki.TokenID, heal func()) {
	s.run(soon) // for the new sites to compare their ledgers
	fromA, fromB := s.cut("a", "c", bothWays), s.cut("b", "c", bothWays)
	old = s.issueAtA()
	s.revokeAll("c", "a", "b")
	s.run(10 * time.Second)
	return old, s.issueAtA(), func() { fromA.heal(); fromB.heal() }
}

// spares waits until the node's site has acted on the sweep of revokeAll, and reports whether the replacement outlived the old token.
func (s stage) spares(at cluster.Node, old, replacement pki.TokenID) bool {
	s.until("the sweep is heard", 3*soon, func() bool { return s.node(at).daemon.agent.State().HasSwept(ledger.Sweep{ID: 1}) })
	s.run(soon)
	require.Equal(s, ledger.Banned, s.record(at).Standing(old))
	return s.record(at).Standing(replacement) == ledger.Welcome
}

// restartDaemons kills the daemons together, and waits until they serve again.
func (s stage) restartDaemons(nodes ...*node) {
	var faults []*fault
	for _, n := range nodes {
		faults = append(faults, n.crashDaemon())
	}
	for _, f := range faults {
		f.heal()
	}
	s.until("they serve", 3*soon, func() bool { return !slices.ContainsFunc(nodes, func(n *node) bool { return !n.serving() }) })
	s.run(2 * time.Second)
}

func TestASweepSparesAReplacementWhoseIssuerIsSilent(t *testing.T) {
	playOnce(t, func(s stage) {
		old, replacement, heal := s.replaceAtA()
		s.command("a", ledger.RequestMove{Name: s.d.name, ID: "m", To: "b"})
		s.runsOn("b", 2*soon)
		s.run(soon)
		s.cut("a", "b", bothWays)
		heal()
		require.True(s, s.spares("b/1", old, replacement))
	})
}

func TestASweepSparesAReplacementAfterRestartsInTurn(t *testing.T) {
	playOnce(t, func(s stage) {
		old, replacement, heal := s.replaceAtA()
		for _, n := range s.site("a") {
			s.restartDaemons(n)
		}
		heal()
		require.True(s, s.spares("a/1", old, replacement))
	})
}

func TestASweepSparesAReplacementAfterItsWholeSiteHasRestarted(t *testing.T) {
	playOnce(t, func(s stage) {
		old, replacement, heal := s.replaceAtA()
		s.restartDaemons(s.site("a")...)
		heal()
		require.True(s, s.spares("a/1", old, replacement))
	})
}

// Nothing can then tell it from an old token that a clock which was ahead has dated.
func TestASweepEndsAReplacementAfterAPowerCut(t *testing.T) {
	playOnce(t, func(s stage) {
		old, replacement, heal := s.replaceAtA()
		cut := s.silence("c")
		s.powersUp("a", func(*node) {})
		heal()
		cut()
		require.False(s, s.spares("a/1", old, replacement))
	})
}
