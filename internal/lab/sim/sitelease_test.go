package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
)

const shortSiteLease = 20 * time.Second

// leasing returns a cluster of so many sites, with short leases between them.
func leasing(sites int) config {
	return config{sites: slices.Repeat([]int{3}, sites), failoverAfter: shortFailover, siteLease: shortSiteLease, keepStandbys: true}
}

// dropsStandbys lets the world come to rest.
func (s stage) dropsStandbys() {
	s.rest()
	s.d.remove()
}

func TestALostSiteThatStaysCutOffStopsADesktopThatOthersCouldRecover(t *testing.T) {
	for name, meanwhile := range map[string]func(stage){
		"and runs on":           func(stage) {},
		"and starts again":      func(s stage) { s.powerCut("b", func(*node) {}) },
		"and restarts a daemon": func(s stage) { s.d.last.node.crashDaemon().heal() },
		"while the others all elect": func(s stage) {
			for _, site := range []cluster.Site{"a", "c", "d"} {
				s.after(soon, s.leader(site).crashDaemon().heal)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, leasing(4), *plays, func(s stage) {
				d := newDisaster(s)
				s.maroon("b")
				d.tell()
				d.recoverAt("c")
				meanwhile(s)
				d.recovered() // the world fails if it runs twice
				s.keepsWriting(2 * soon)
				d.end()
			})
		})
	}
}

func TestTwoLostSitesOfFourDoNotKeepEachOtherRunning(t *testing.T) {
	playOn(t, leasing(4), *plays, func(s stage) {
		d := newDisaster(s)
		s.maroon("b", "d")
		for _, site := range []cluster.Site{"a", "c"} {
			s.command(site, ledger.LoseSite{Site: "b"})
			s.command(site, ledger.LoseSite{Site: "d"})
		}
		s.run(shortSiteLease + soon)
		s.staysStopped(soon)
		s.command("a", ledger.SwitchedOff{Site: "b"}) // which is untrue, and only breaks the tie
		s.command("a", ledger.SwitchedOff{Site: "d"})
		s.until("both are fenced", 3*soon, func() bool { return !s.state("c").LostMayRun() })
		s.saysNotLost("c")
		d.recoverAt("c")
		d.recovered()
		s.rest()
		s.command("a", ledger.Discard{Name: s.d.name, Term: d.newestRecord("a").Term})
	})
}

func TestARecoveryWaitsForTheLeaseOfSitesThatHearLate(t *testing.T) {
	for _, first := range []cluster.Site{"a", "c", "d"} {
		playOn(t, leasing(4), *plays, func(s stage) {
			d := newDisaster(s)
			silent := s.cut(string(first), "", bothWays)
			s.command(first, ledger.LoseSite{Site: "b"})
			d.recoverAt("c")
			s.run(2 * shortSiteLease)
			s.runsOn("b", 0)
			s.maroon("b")
			silent.heal()
			d.tell()
			d.recovered()
			d.end()
		})
	}
}

func TestARecoveryDoesNotWaitForASiteThatHasLongBeenSilent(t *testing.T) {
	playOn(t, leasing(4), *plays, func(s stage) {
		d := newDisaster(s)
		s.maroon("b")
		s.run(shortSiteLease + soon)
		d.tell()
		s.run(time.Second)
		for _, n := range s.present() {
			require.False(s, n.daemon.agent.State().Settling(), n)
		}
		d.recoverAt("c")
		d.recovered()
		d.end()
	})
}

func TestAnElectionAfterALossDoesNotBeginTheWaitAgain(t *testing.T) {
	playOn(t, leasing(4), *plays, func(s stage) {
		d := newDisaster(s)
		s.maroon("b")
		d.tell()
		s.run(shortSiteLease / 2)
		s.leader("d").crash()
		s.until("the lease has run out", shortSiteLease/2+2*soon, func() bool { return !s.node("c/1").daemon.agent.State().LostMayRun() })
		d.recoverAt("c")
		d.recovered()
		d.end()
	})
}

func TestASiteThatIsCutOffPausesOnlyWhatOthersCouldBootUntilTheFirstContact(t *testing.T) {
	for _, sites := range []int{2, 3} {
		playOn(t, leasing(sites), *plays, func(s stage) {
			kiosk := s.create("kiosk", "b")
			s.tour("b")
			s.rest()
			cut := s.cut("b", "", bothWays)
			s.keepsWriting(shortSiteLease * 2 / 3) // the world fails if it stops
			s.stormy = true
			s.run(shortSiteLease/3 + 2*soon)
			s.staysStopped(2 * s.failoverAfter)
			require.Contains(s, s.record("b/1").HeldUp(), "other sites")
			require.Zero(s, kiosk.lapses)
			s.cut("b", "c", bothWays)
			cut.heal()
			s.runsOn("b", 2*time.Second)
			s.keepsWriting(soon)
			s.neverRebooted()
			require.Empty(s, s.record("b/1").HeldUp())
			require.True(s, slices.ContainsFunc(s.record("b/1").Stalls, func(stall ledger.Stall) bool { return stall.Cause == "its site was cut off from the others" }))
			s.dropsStandbys()
		})
	}
}

func TestAWriteThatOutlastsTheLeaseBetweenSitesWaitsForIt(t *testing.T) {
	cfg := leasing(3)
	cfg.failoverAfter = defaultFailover
	playOn(t, cfg, *plays, func(s stage) {
		s.tour("b")
		s.stormy = true
		s.cut("b", "", bothWays)
		s.run(shortSiteLease / 2)
		late := lose[replica.Appended](s)
		s.run(shortSiteLease/2 + soon)
		writes := s.d.writes
		late.stop()
		s.run(2 * soon)
		require.Equal(s, writes, s.d.writes)
		s.dropsStandbys()
	})
}

func TestASiteThatIsCutOffFailsOverUnderItsNeighboursLeases(t *testing.T) {
	playOn(t, leasing(3), *plays, func(s stage) {
		s.tour("b")
		s.stormy = true
		s.cut("b", "", bothWays)
		s.d.last.node.crashDaemon().heal()
		s.run(time.Second)
		s.keepsWriting(soon)
		s.d.last.node.crash()
		s.failsOver("b")
		s.dropsStandbys()
	})
}

func TestADesktopRunsWhileMostSitesOrAllItsStandbysAnswer(t *testing.T) {
	for name, silent := range map[string]func(stage) []string{
		"without its standby's site": func(stage) []string { return []string{"a"} },
		"with only that":             func(stage) []string { return []string{"c", "d"} },
		"with its host off the WAN":  func(s stage) []string { return []string{string(s.d.last.node.name)} },
		"with each leader off the WAN": func(s stage) (leaders []string) {
			for _, site := range s.roster.Sites() {
				leaders = append(leaders, string(s.leader(site).name))
			}
			return leaders
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, leasing(4), *plays, func(s stage) {
				s.tour("b")
				s.rest()
				for _, place := range silent(s) {
					s.net.sever(func(from, to *node) bool { return from.site != to.site && (within(place)(from) || within(place)(to)) })
				}
				s.keepsWriting(2 * shortSiteLease)
				require.Zero(s, s.d.lapses)
				s.net.cuts = nil
				s.dropsStandbys()
			})
		})
	}
}

func TestOneOfTwoSitesGoesOnAloneOnAnOperatorsWord(t *testing.T) {
	playOn(t, leasing(2), *plays, func(s stage) {
		s.tour("b")
		s.stormy = true
		cut := s.cut("b", "", bothWays)
		s.run(shortSiteLease + soon)
		s.staysStopped(soon)
		s.saysNotLost("b")
		s.runsOn("b", time.Second)

		cut.heal()
		s.until("the contact ends that word", 4*soon, func() bool { return !s.node("b/1").daemon.agent.State().SiteLeases.Waived })
		s.maroon("a")
		s.run(shortSiteLease + soon)
		s.staysStopped(soon)
		s.command("b", ledger.LoseSite{Site: "a"})
		s.runsOn("b", time.Second)
		s.neverRebooted()
	})
}

func TestASiteTakesNoDesktopThatItCouldNotRun(t *testing.T) {
	playOn(t, leasing(3), *plays, func(s stage) {
		grants := lose[directory.NotLost](s, to("b"))
		s.run(shortSiteLease + soon)
		require.NoError(s, s.wait(s.d.move("b")))
		s.keepsWriting(soon)
		s.runsOn("a", 0)
		grants.stop()
		s.dropsStandbys()
	})
}

func TestALeaseIsWaitedOutThoughTheSettingHasBeenShortenedSince(t *testing.T) {
	playOn(t, leasing(4), *plays, func(s stage) {
		d := newDisaster(s)
		s.maroon("b")
		s.siteLease = 5 * time.Second
		for _, n := range s.present() {
			n.crashDaemon().heal()
		}
		s.run(soon)
		d.tell()
		d.recoverAt("c")
		d.recovered()
		s.until("the ledger has the shorter length", soon, func() bool { return s.node("c/1").daemon.agent.State().SiteLeases.Longest == s.siteLease })
		d.end()
	})
}

func TestAWaiverEndsThoughTheOtherSiteGrantsShorterLeases(t *testing.T) {
	playOn(t, leasing(2), *plays, func(s stage) {
		s.tour("b")
		s.stormy, s.siteLease = true, shortSiteLease/2
		for _, n := range s.site("a") {
			n.crashDaemon().heal()
		}
		cut := s.cut("b", "", bothWays)
		s.run(shortSiteLease + soon)
		s.saysNotLost("b")
		s.runsOn("b", time.Second)
		cut.heal()
		s.until("the contact ends the waiver", 4*soon, func() bool { return !s.state("b").SiteLeases.Waived })
		s.dropsStandbys()
	})
}

func TestARevokedTokenStopsWorkingAtASiteThatIsCutOff(t *testing.T) {
	for _, sites := range []int{2, 3} {
		playOn(t, leasing(sites), *plays, func(s stage) {
			revoked, other := s.issueAtA(), s.issueAtA()
			s.run(soon)
			cut := s.cut("a", "", bothWays)
			s.command("b", ledger.Revoke{Revocations: []ledger.Revocation{{Token: revoked}}})
			s.keepsWriting(shortSiteLease / 2)
			require.NoError(s, s.checkToken(other))
			s.keepsWriting(shortSiteLease / 2)
			require.ErrorIs(s, s.checkToken(revoked), ledger.ErrUndecided)

			s.saysNotLost("a")
			s.until("an operator's word lets users in", soon, func() bool { return s.checkToken(other) == nil })
			s.cut("c", "", bothWays)
			cut.heal()
			s.until("the contact ends that word", 4*soon, func() bool { return !s.state("a").SiteLeases.Waived })
			s.run(soon)
			require.NoError(s, s.checkToken(other))
		})
	}
}

func TestASiteThatIsAddedAndHasYetToAnswerShutsNoUserOut(t *testing.T) {
	playGrowing(t, 4, []cluster.Site{"a", "b"}, func(s stage) {
		token := s.issueAtA()
		s.splits("a", "b")
		s.giveRoster("a", nil, soon)
		s.run(2 * shortSiteLease)
		require.NoError(s, s.checkToken(token))
	})
}

func TestAChangeOfUserCountsOnceARecoveryWouldKeepIt(t *testing.T) {
	playOn(t, leasing(2), *plays, func(s stage) {
		s.issueAtA()
		s.tour("b", "a")
		s.run(soon)
		cut := s.cut("a", "", bothWays)
		s.command("a", ledger.SetUser{Name: s.d.name, User: "max"})
		s.run(soon)
		require.False(s, s.state("a").HandoverHeard(s.d.name))
		cut.heal()
		s.until("another site has it", soon, func() bool { return s.state("a").HandoverHeard(s.d.name) })
		s.cut("a", "", bothWays)
		s.run(time.Second)
		checkpoint, _ := s.node("b/1").daemon.agent.Copies().Checkpoint(s.d.name, s.d.id)
		require.Equal(s, "max", s.record("b/1").RecoveredAccess(checkpoint).User)
		s.dropsStandbys()
	})
}

func TestARevokedTokenStaysOutAsACutEnds(t *testing.T) {
	playOn(t, leasing(3), *plays, func(s stage) {
		revoked, other := s.issueAtA(), s.issueAtA()
		s.run(soon)
		cut := s.cut("a", "", bothWays)
		revoke := ledger.Revoke{Revocations: []ledger.Revocation{{Token: revoked}}, Tell: []cluster.Site{"a"}}
		s.command("b", revoke)
		s.command("c", revoke)
		s.run(2 * shortSiteLease)
		deliver := s.net.listen(func(p packet) bool {
			_, late := p.msg.(access.Revoked)
			return late
		})
		cut.heal()
		s.run(shortSiteLease)
		require.ErrorIs(s, s.checkToken(revoked), ledger.ErrUndecided)
		deliver()
		s.until("other users are let in", 4*soon, func() bool { return s.checkToken(other) == nil })
		require.Error(s, s.checkToken(revoked))
	})
}
