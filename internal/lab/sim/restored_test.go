package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// checkpoints copies the desktop ahead until each node of its standby at b has a new checkpoint.
func (s stage) checkpoints() {
	since := wall(s.now)
	s.await(restWithin, func() error {
		s.d.copyAhead("b")
		return s.d.errIfNoCheckpoint("b", since)
	})
}

// reboots cuts the power of the desktop's site, and waits until it writes again. It gives up the writes that the change loses.
func (s stage) reboots(change func(*node)) {
	boots := s.d.boots
	s.powerCut(s.d.record.Site, change)
	s.until("the desktop boots", restWithin, func() bool { return s.d.boots > boots })
	s.keepsWriting(time.Second)
}

func (s stage) hasSetLaterAside(nodes ...*node) {
	for _, n := range nodes {
		require.Equal(s, []ledger.Aside{{Name: s.d.name, ID: s.d.id, Doubt: ledger.Later}}, n.daemon.agent.Copies().Aside(), n)
		require.Len(s, n.aside(s.d), 1, n)
	}
}

// Nothing has moved, booted or been named since the backup.
func TestASiteThatIsRestoredWithinOneEpochReplacesNoLaterCheckpoint(t *testing.T) {
	for name, then := range map[string]func(stage){
		"by its next": func(s stage) { s.checkpoints() },
		"by arriving": func(s stage) { s.tour("b") },
		"after more power cuts and a move": func(s stage) {
			for range 2 {
				s.reboots(func(*node) {})
			}
			s.tour("c")
			s.checkpoints()
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withStandbys, *plays, func(s stage) {
				s.checkpoints()
				backups, disk := s.backups(), s.d.disk.clone()
				s.keepsWriting(time.Second)
				s.checkpoints()
				s.goesBack(func(n *node) { n.fs, s.d.disk = backups[n], disk })
				then(s)
				s.run(time.Second)
				s.hasSetLaterAside(s.site("b")...)
				s.d.remove()
			})
		})
	}
}

func TestAPowerCutSetsNoCheckpointAside(t *testing.T) {
	playOn(t, withStandbys, 2**plays, func(s stage) {
		for _, next := range []string{"c", "a"} {
			s.checkpoints()
			s.d.copyAhead("b")
			s.run(s.between(0, 200*time.Millisecond))
			s.reboots(func(*node) {})
			s.d.move(next)
			s.until("it has moved", 2*soon, func() bool { return string(s.d.record.Site) == next && s.d.running() != nil })
			s.reboots(func(*node) {})
		}
		s.tour("b")
		for _, n := range s.nodes {
			require.Empty(s, n.aside(s.d), n)
		}
		s.d.remove()
	})
}

// The backups are of different times, and the node that does not vote has the latest.
func TestANonVoterWhoseLedgerIsAheadOfARestoredSitesFollowsIt(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, 3**plays, func(s stage) {
		s.d.remove()
		s.rest()
		s.stormy = true
		backups, learner := s.backups(), s.node("a/4")
		for range 1 + s.rand.IntN(3) {
			s.leader("a").crashDaemon().heal()
			s.run(soon)
			s.command("a", ledger.SetUplink{})
		}
		require.False(s, learner.daemon.agent.Votes(learner.name))
		late := learner.crash()
		for _, n := range s.site("a")[:3] {
			s.after(s.between(0, 200*time.Millisecond), n.crashOnto(backups[n]).heal)
		}
		s.run(s.between(0, 2*time.Second))
		late.heal()
		s.listings = map[cluster.Site]listing{}
		s.rest()
		s.run(time.Second)
		require.Equal(s, s.node("a/1").daemon.agent.State().Snapshot()(), learner.daemon.agent.State().Snapshot()())
	})
}

func TestARestoredSiteHearsOfADesktopThatItIsNoRegistrarOf(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		state, name := s.node("a/1").daemon.agent.State(), "d"
		for slices.Contains(state.Registrars(name), "a") {
			name += "d"
		}
		s.d.remove()
		s.d = s.create(name, "a")
		s.rest()
		s.doubtful = true
		backups := s.backups()
		s.tour("b")
		s.run(soon)
		s.powerCut("a", func(n *node) { n.fs = backups[n] })
		s.rest()
		require.EqualValues(s, "b", s.record("a/1").Site)
	})
}

// Site c is no registrar of the name, and has told nobody that it has the desktop.
func TestASiteThatIsRestoredBeforeARegistrarHasHeardOfAMoveHarmsNoOther(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		require.NotContains(s, s.node("a/1").daemon.agent.State().Registrars(s.d.name), cluster.Site("c"))
		s.command("a", ledger.SetPower{Name: s.d.name}) // so that the stale copy does not run
		s.rest()
		s.doubtful = true
		backups := s.backups()
		news := lose[directory.Notice](s)
		s.d.move("c")
		s.until("it has moved", soon, func() bool { return s.d.record.Site == "c" })
		s.powerCut("a", func(n *node) { n.fs = backups[n] })
		silence := s.cut("c", "", bothWays)
		s.run(soon)
		s.command("a", ledger.RequestMove{Name: s.d.name, ID: "stale", To: "b"})
		s.run(2 * soon)
		require.NotEqual(s, ledger.Resident, s.record("b/1").Presence)
		news.stop()
		silence.heal()
		s.rest()
		require.EqualValues(s, "c", s.record("a/1").Site)
	})
}

func TestAnOperatorsWordBootsADesktopButDoesNotLetItLeave(t *testing.T) {
	play(t, func(s stage) {
		s.reboots(func(*node) {})
		s.rest()
		for _, n := range s.site("a") {
			s.after(time.Second, n.crash().heal)
		}
		s.stormy = true
		silence := s.cut("c", "", bothWays)
		s.staysStopped(3 * soon)
		s.saysNotRestored("a")
		s.runsOn("a", soon)
		s.command("a", ledger.RequestMove{Name: s.d.name, ID: "held", To: "b"})
		s.keepsWriting(soon)
		s.runsOn("a", 0)
		silence.heal()
		s.runsOn("b", 2*soon)
	})
}

func TestAnErasureReachesAStandbyThatWasMadeSinceTheBackup(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		require.NotContains(s, s.node("a/1").daemon.agent.State().Registrars(s.d.name), cluster.Site("c"))
		backups, disk := s.backups(), s.d.disk.clone()
		since := wall(s.now)
		s.await(restWithin, func() error {
			s.d.copyAhead("c")
			return s.d.errIfNoCheckpoint("c", since)
		})
		s.goesBack(func(n *node) { n.fs, s.d.disk = backups[n], disk })
		s.d.remove()
		s.until("the standby is erased", 2*soon, func() bool { return !slices.ContainsFunc(s.site("c"), func(n *node) bool { return n.holds(s.d) }) })
	})
}

func TestANonVoterThatStaysOnWhileTheVotersAreRestoredFollowsThem(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, 3**plays, func(s stage) {
		s.d.remove()
		s.rest()
		s.stormy = true
		backups, learner := s.backups(), s.node("a/4")
		for range 1 + s.rand.IntN(20) {
			s.command("a", ledger.SetUplink{})
		}
		s.run(time.Second)
		require.False(s, learner.daemon.agent.Votes(learner.name))
		learner.trouble.ahead = true
		for _, n := range s.site("a")[:3] {
			s.after(s.between(0, soon), n.crashOnto(backups[n]).heal)
		}
		s.listings = map[cluster.Site]listing{}
		s.run(2 * soon)
		s.rest()
		s.command("a", ledger.SetUplink{})
		s.run(time.Second)
		require.Equal(s, s.node("a/1").daemon.agent.State().Snapshot()(), learner.daemon.agent.State().Snapshot()())
	})
}

func TestANonVoterGoesOnThroughAPowerCutOfTheVoters(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.stormy = true
		daemon := s.node("a/4").daemon
		for _, n := range s.site("a")[:3] {
			s.after(s.between(0, soon), n.crash().heal)
		}
		s.run(2 * soon)
		require.Same(s, daemon, s.node("a/4").daemon)
	})
}

func TestASiteThatIsRestoredToTheMiddleOfAnArrivalDefersToTheOthers(t *testing.T) {
	play(t, func(s stage) {
		s.command("a", ledger.SetPower{Name: s.d.name}) // so that the stale copy does not run
		s.rest()
		s.doubtful = true
		s.atStep(handoff.Opened{}, "b")
		backups := s.backups()
		s.until("it has moved", 2*soon, func() bool { return s.d.record.Site == "b" })
		s.d.move("c")
		s.until("it has moved on", 2*soon, func() bool { return s.d.record.Site == "c" })
		s.rest()
		s.powerCut("b", func(n *node) { n.fs = backups[n] })
		s.rest()
		require.EqualValues(s, "c", s.record("b/1").Site)
	})
}

// Tuesday's ledger and disk have higher terms than those that the site has gone on with since Monday's.
func TestANodeThatIsPutBackToWhatARestoreUndidFollowsItsSite(t *testing.T) {
	playOn(t, withStandbys, 2**plays, func(s stage) {
		monday := s.backsUpUnseen()
		for range 1 + s.rand.IntN(3) {
			s.reboots(func(*node) {})
		}
		s.keepsWriting(soon)
		if s.chance(0.5) { // so that the review lifts the epochs, but only after the boot
			s.checkpoints()
		}
		tuesday := s.backups()
		clear(s.listings)
		monday()
		s.rest()
		n := pick(s.world, s.runsOn("a", 0), s.node("a/3"))
		s.stormy = true
		s.d.running().doomed = true // since a replica that is ahead of the ledger has it take a new epoch
		n.crashOnto(tuesday[n]).heal()
		s.run(2 * soon)
		s.rest()
		s.reboots(func(*node) {})
		s.d.remove()
	})
}

func TestARestoreDoesNotGiveADesktopBackToItsLastUser(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		token := s.issueAtA()
		s.run(time.Second)
		backups, disk := s.backups(), s.d.disk.clone()
		s.command("a", ledger.SetUser{Name: s.d.name, User: "max"})
		s.run(time.Second)
		s.goesBack(func(n *node) { n.fs, s.d.disk = backups[n], disk })
		s.until("it has its new user", soon, func() bool { return s.record("a/1").User == "max" })
		require.Equal(s, ledger.Stranger, s.record("a/1").Standing(token))
	})
}
