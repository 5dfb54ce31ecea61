package sim

import (
	"testing"
	"time"

	plans "github.com/driftdesk/driftdesk/internal/control/recovery"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

// forkAlone has an operator force the ledger of a node that is cut off from a site which works on.
func (s stage) forkAlone(name cluster.Node, away time.Duration) {
	s.stormy = true
	stale := s.node(name)
	cut := stale.unplug()
	s.run(away)
	stale.trouble.declaredLost, stale.trouble.forked = true, true
	s.recoverAt(name)
	s.run(soon)
	cut.heal()
	s.until("the forced ledger gives way", 2*soon, func() bool { return stale.daemon.dead })
	s.keepsWriting(2 * soon)
	require.True(s, stale.holds(s.d))
	stale.crash().heal()
	require.Nil(s, stale.daemon, "a later daemon starts")
	s.neverRebooted()
}

func TestAForcedLedgerThatMayGiveWayDisownsNoDesktop(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		stale := s.node("a/3")
		cut := s.cut("a/3", "a", bothWays)
		s.run(soon)
		s.create("yan", "a")
		s.run(soon)
		stale.trouble.declaredLost, stale.trouble.forked = true, true
		s.recoverAt("a/3")
		s.run(2 * soon)
		require.True(s, stale.daemon.agent.Directory().ReviewAwaitsNode(), "or the alarm blames the other sites")
		cut.heal()
		s.until("the forced ledger gives way", 2*soon, func() bool { return stale.daemon.dead })
		for _, other := range []cluster.Node{"b/1", "c/1"} {
			require.NotEqual(s, ledger.Nowhere, s.node(other).daemon.agent.State().Desktop("yan").Site)
		}
	})
}

func TestAForcedLedgerLocksOutNoNodesThatHaveAQuorum(t *testing.T) {
	play(t, func(s stage) { s.forkAlone("a/3", soon) })
}

// The stale node has never heard of a/4 and a/5, so its plan does not lock them out.
func TestAForcedLedgerReplacesNoEntriesOfNodesThatItDidNotKnow(t *testing.T) {
	playOn(t, large, *plays, func(s stage) {
		s.stormy = true
		stale := s.node("a/3")
		cut := stale.unplug()
		s.run(2 * s.failoverAfter)
		stale.trouble.declaredLost, stale.trouble.forked = true, true
		agent := stale.daemon.agent
		agent.Survey(func(plan *plans.Survey, err error) {
			require.NoError(s, err)
			plan.Silent = []cluster.Node{"a/1", "a/2"}
			agent.Recover(plan)
		})
		s.run(soon)
		for _, known := range []string{"a/1", "a/2"} {
			s.cut("a/3", known, bothWays)
		}
		cut.heal()
		s.until("the forced ledger gives way", 2*soon, func() bool { return stale.daemon.dead })
		s.keepsWriting(2 * soon)
		s.neverRebooted()
	})
}

// The first recovery reaches only its own node, which then fails. The second is of the same log, and leaves another node out.
func TestTwoLedgersThatAreForcedFromOneIndexDoNotPassForOne(t *testing.T) {
	for _, first := range []cluster.Node{"a/1", "a/3"} {
		play(t, func(s stage) {
			s.stormy = true
			third := map[cluster.Node]*node{"a/1": s.node("a/3"), "a/3": s.node("a/1")}[first]
			s.d.remove()
			s.rest()
			s.run(soon)
			s.stormy = true
			off := third.crash()
			s.node("a/2").crash().heal()
			s.node(first).crash().heal()
			s.run(soon)
			missed := lose[consensus.Reset](s, to("a/2"))
			deaf := lose[consensus.Standing](s, func(packet) bool { return len(missed.packets) > 0 })
			s.recoverAt(first)
			s.run(300 * time.Millisecond)
			away := s.node(first).unplug()
			missed.stop()
			deaf.stop()
			s.node("a/2").crash().heal()
			off.heal()
			s.run(soon)
			s.recoverAt("a/2")
			s.run(soon)

			away.heal()
			s.rest()
			require.True(s, s.node(first).daemon.agent.Votes(third.name), "it has the voters of its own fork")
		})
	}
}

func TestASurveyThatStoodStillBeginsAgain(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		down := []*fault{s.node("a/2").crashDaemon(), s.node("a/3").crashDaemon()}
		s.run(soon)
		ended := false
		s.node("a/1").daemon.agent.Survey(func(plan *plans.Survey, _ error) {
			require.Nil(s, plan, "nodes that are up would be locked out")
			ended = true
		})
		s.run(pick(s.world, s.between(0, 900*time.Millisecond), 950*time.Millisecond, 950*time.Millisecond)) // mostly just before its last step
		pause := s.node("a/1").pauseDaemon()
		for _, f := range down {
			f.heal()
		}
		s.run(soon)
		pause.heal()
		s.until("the survey ends", soon, func() bool { return ended })
	})
}

// permit lets the desktop's failover do without some nodes.
func (s stage) permit(without ...cluster.Node) {
	s.until("a node has a lease", soon, s.node("a/1").serving)
	leave := ledger.Leave{Epoch: s.record("a/1").Epoch, Without: without}
	s.command("a", ledger.Permit{Leaves: map[string]ledger.Leave{s.d.name: leave}, Look: s.node("a/1").daemon.agent.Look()})
}

// The last writes are on a/2 and a/3 alone. Then the site loses power, a/3 stays off, and a/2 is slow to read its disk.
func TestRecoverAfterAPowerCutWaitsForASlowSurvivor(t *testing.T) {
	play(t, func(s stage) {
		s.tour("a/2")
		s.stormy = true
		behind := s.node("a/1").crash()
		s.keepsWriting(soon)
		s.node("a/3").crash()
		s.node("a/2").crash().heal()
		behind.heal()
		s.run(soon)
		s.recoverAt("a/1")
		slow := lose[site.Reading](s, from("a/2"))
		s.run(soon)
		s.permit("a/3")
		if s.leader("a").name != "a/2" { // which sends itself no messages
			s.staysStopped(2 * soon)
		}
		slow.stop()
		s.runsOn("a", 2*soon)
	})
}

func TestALateOrderLosesNoNodeThatIsBack(t *testing.T) {
	for name, alone := range map[string]bool{"and up": false, "and makes the quorum": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				s.stormy = true
				third := s.node("a/3").crashDaemon()
				s.run(soon)
				second, agent := s.node("a/2").crashDaemon(), s.node("a/1").daemon.agent
				var answer error
				look := agent.Look()
				s.run(time.Second) // a lease outlasts its leader
				agent.Propose(ledger.LoseSilentNode{Node: "a/3", Look: look}, func(err error) { answer = err })
				s.run(soon)
				if third.heal(); !alone {
					pause := s.node("a/1").pauseDaemon()
					second.heal()
					s.run(soon)
					pause.heal()
				}
				s.run(soon)
				require.ErrorIs(s, answer, ledger.ErrOvertaken)
			})
		})
	}
}

// It is as if the order had been carried out in time, and only its answer lost.
func TestAnOrderThatWasLoggedAsTheQuorumEndedNeverLosesANodeThatHasServedSince(t *testing.T) {
	play(t, func(s stage) { s.losesNodeAsQuorumEnds() })
}

// losesNodeAsQuorumEnds reports whether the node serves again. It is locked out if and only if it does not.
func (s stage) losesNodeAsQuorumEnds() bool {
	s.stormy = true
	leader := s.leader("a")
	rest := others(s.site("a"), leader)
	target, second := rest[1], rest[0]
	away := target.crashDaemon()
	s.run(soon)
	unheard := lose[consensus.Raft](s, to(string(second.name)))
	leader.daemon.agent.Propose(ledger.LoseSilentNode{Node: target.name, Look: leader.daemon.agent.Look()}, nil)
	s.run(soon)
	target.trouble.declaredLost = true
	away.heal()
	s.after(s.between(0, time.Second), unheard.stop)
	served := false
	s.until("the order is settled", 3*soon, func() bool {
		served = served || target.serving()
		return served || leader.daemon.agent.State().LockedOut(target.name)
	})
	s.run(soon)
	require.NotEqual(s, served, leader.daemon.agent.State().LockedOut(target.name))
	target.trouble.declaredLost = !served
	return served
}

func TestADesktopInDoubtStaysPausedWhileASiteIsSilent(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3, 3}, failoverAfter: shortFailover}, 2**plays, func(s stage) {
		s.movesOnUnheard()
		s.faults = nil // the site stays off
		silent := s.cut("a", "", bothWays)
		for _, site := range []cluster.Site{"a", "c", "d"} {
			s.command(site, ledger.LoseSite{Site: "b"})
		}
		s.keepsWriting(2 * soon)
		require.NotNil(s, s.record("a/1").Attempt)

		// It moves while the sites answer.
		s.order(&order{site: "c", command: ledger.RequestMove{Name: s.d.name, ID: "further", To: "d"}})
		s.run(s.between(0, time.Second))
		silent.heal()
		s.runsOn("d", 2*soon)
		s.until("the source gives it up", 2*soon, func() bool { return s.record("a/1").Presence == ledger.Away })
		s.tour("a")
		s.neverRebooted()
	})
}

func TestADesktopInDoubtResumesOnceTheSilentSiteIsLostToo(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.atStep(handoff.Ready{}, "b")
		s.writeOff("b/1", "b/2", "b/3", "c/1", "c/2", "c/3")
		s.faults = nil // the sites stay off
		s.run(soon)
		s.command("a", ledger.LoseSite{Site: "b"})
		s.giveUpCutover()
		s.staysStopped(time.Minute)
		s.command("a", ledger.LoseSite{Site: "c"})
		s.staysStopped(soon) // they could be running it together
		s.command("a", ledger.SwitchedOff{Site: "b"})
		s.command("a", ledger.SwitchedOff{Site: "c"})
		s.staysStopped(soon) // or have passed it to a site that a has not heard of
		s.saysNotLost("a")
		s.runsOn("a/1", soon)
		s.neverRebooted()
	})
}
