package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// neverPauses lets time pass, in which no attempt may come as far as a pause.
func (s stage) neverPauses(length time.Duration) {
	prepared := see[handoff.Prepared](s)
	defer prepared.stop()
	s.keepsWriting(length)
	require.Empty(s, prepared.packets)
}

func TestAMoveFromALedgerThatCannotPairWaitsForAThirdReplicaAndSaysWhy(t *testing.T) {
	play(t, func(s stage) {
		down := s.node("b/3").crash()
		s.run(2 * shortFailover)
		prepares, declined := lose[handoff.Prepare](s), see[handoff.Decline](s)
		s.d.move("b/1")
		p := s.first(prepares).msg.(handoff.Prepare)
		p.Pairs = false
		s.node("b/1").daemon.agent.Receive(s.node("a/1").daemon.self, p)
		s.neverPauses(2 * soon)
		require.Contains(s, s.first(declined).msg.(handoff.Decline).Reason, "b/3 is down")
		down.heal()
		prepares.stop()
		s.runsOn("b/1", 2*soon)
	})
}

func TestAStoppedDesktopMovesOntoTwoReplicas(t *testing.T) {
	play(t, func(s stage) {
		s.d.power(false)
		s.rest()
		s.node("b/3").crash()
		s.run(2 * shortFailover)
		s.d.move("b")
		s.until("it arrives", 2*soon, func() bool { return s.record("b/1").Presence == ledger.Resident })
	})
}

func TestInsideASiteWithANodeDownOnlyADrainMovesADesktop(t *testing.T) {
	play(t, func(s stage) {
		s.node("a/3").crash()
		s.run(2 * shortFailover)
		s.d.move("a/2")
		s.neverPauses(soon)
		s.node("a/2").daemon.agent.Propose(ledger.StartDrain{Node: "a/1"}, nil)
		s.runsOn("a/2", soon)
		s.neverRebooted()
	})
}

// READY once went out without the second peer, and the first then decided alone how long the freeze lasted.
func TestAPeerThatSealsLateCostsTheAttemptAndNotTheFreeze(t *testing.T) {
	play(t, func(s stage) {
		late, ready := lose[handoff.Seal](s, to("b/3")), see[handoff.Ready](s)
		s.d.move("b/1")
		s.first(late)
		s.run(handoff.ReadyDeadline)
		require.Empty(s, ready.packets)
		late.stop()
		s.runsOn("b/1", soon)
	})
}

func TestADaemonThatIsToldToStopLeavesNoDesktopPaused(t *testing.T) {
	eachStep(t, func(t *testing.T, step any) {
		for _, victim := range []cluster.Node{"a/1", "b/1", "b/2"} {
			t.Run(string(victim), func(t *testing.T) {
				playOnce(t, func(s stage) {
					s.atStep(step, "b/1")
					finished, n := false, s.node(victim)
					n.daemon.agent.FinishCutovers(func() { finished = true })
					s.until("the daemon may stop", soon, func() bool { return finished })
					stop := n.crashDaemon()
					s.until("the desktop runs", handoff.MaxFreeze, func() bool { return s.d.running() != nil })
					s.run(time.Second)
					s.until("the desktop runs, after any pause for a move onto the other two", handoff.MaxFreeze, func() bool { return s.d.running() != nil })
					require.LessOrEqual(s, s.d.longest, handoff.MaxFreeze)
					stop.heal()
					s.runsOn("b/1", 2*soon)
					s.neverRebooted()
				})
			})
		}
	})
}

func TestAHostWhoseDaemonIsKilledInTheFreezeSettlesItOnceItIsBack(t *testing.T) {
	for victim, step := range map[cluster.Node]any{"a/1": handoff.Seal{}, "b/1": handoff.Opened{}} {
		t.Run(fmt.Sprintf("%s at %T", victim, step), func(t *testing.T) {
			play(t, func(s stage) {
				s.atStep(step, "b/1")
				s.node(victim).crashDaemon().heal()
				s.until("the daemon is back", soon, func() bool { return s.node(victim).daemon.agent != nil && s.node(victim).daemon.agent.Current() })
				s.until("the desktop runs", time.Second, func() bool { return s.d.running() != nil })
				s.neverRebooted()
			})
		})
	}
}

func TestAHostThatHasJustStoodStillBeginsNoPause(t *testing.T) {
	for _, victim := range []cluster.Node{"a/1", "b/1"} {
		t.Run(string(victim), func(t *testing.T) {
			play(t, func(s stage) {
				n, prepared := s.node(victim), see[handoff.Prepared](s)
				watchForStops(n)
				for i := range 8 {
					stop := n.pauseDaemon()
					s.run(600 * time.Millisecond)
					if stop.heal(); i == 0 {
						s.d.move("b/1")
					}
					s.run(700 * time.Millisecond)
				}
				require.Empty(s, prepared.packets)
				s.runsOn("b/1", 2*soon)
			})
		})
	}
}

func TestAHostThatStandsStillNowAndThenMovesBetweenItsStops(t *testing.T) {
	for _, victim := range []cluster.Node{"a/1", "b/1"} {
		t.Run(string(victim), func(t *testing.T) {
			play(t, func(s stage) {
				n, prepared := s.node(victim), see[handoff.Prepared](s)
				watchForStops(n)
				hiccup := func(then time.Duration) {
					stop := n.pauseDaemon()
					s.run(300 * time.Millisecond)
					stop.heal()
					s.run(then)
				}
				hiccup(8 * time.Second)
				hiccup(7500 * time.Millisecond)
				s.d.move("b/1")
				s.run(500 * time.Millisecond)
				require.Empty(s, prepared.packets, "a stop is due")
				hiccup(0)
				s.runsOn("b/1", 6*time.Second)
			})
		})
	}
}

// No single wait is a long stop, but a cutover has many.
func TestAHostThatKeepsWaitingForACoreBeginsNoPause(t *testing.T) {
	for _, victim := range []cluster.Node{"a/1", "b/1"} {
		t.Run(string(victim), func(t *testing.T) {
			play(t, func(s stage) {
				n, prepared := s.node(victim), see[handoff.Prepared](s)
				watchForStops(n)
				s.crowd(n, 90*time.Millisecond, time.Second)
				for o := s.d.move("b/1"); !o.done; { // which needs a moment in which the daemon runs
					s.crowd(n, 90*time.Millisecond, 100*time.Millisecond)
				}
				s.crowd(n, 90*time.Millisecond, 3*time.Second)
				require.Empty(s, prepared.packets)
				require.ErrorContains(s, n.daemon.agent.Steady(), string(victim)+" lacks CPU")
				s.runsOn("b/1", 2*soon)
			})
		})
	}
}

func TestAHostThatWaitsALittleForCoresMovesAllTheSame(t *testing.T) {
	for _, victim := range []cluster.Node{"a/1", "b/1"} {
		t.Run(string(victim), func(t *testing.T) {
			play(t, func(s stage) {
				n, prepared := s.node(victim), see[handoff.Prepared](s)
				watchForStops(n)
				s.crowd(n, 20*time.Millisecond, time.Second)
				for o := s.d.move("b/1"); !o.done; { // which needs a moment in which the daemon runs
					s.crowd(n, 20*time.Millisecond, 100*time.Millisecond)
				}
				s.crowd(n, 20*time.Millisecond, 3*time.Second)
				require.NotEmpty(s, prepared.packets)
				s.runsOn("b/1", soon)
			})
		})
	}
}

func TestAStoppedDesktopLeavesAHostThatWaitsForCores(t *testing.T) {
	play(t, func(s stage) {
		s.d.power(false)
		s.rest()
		n, asked := s.node("a/1"), see[handoff.Prepare](s)
		watchForStops(n)
		s.crowd(n, 90*time.Millisecond, time.Second)
		for o := s.d.move("b/1"); !o.done; {
			s.crowd(n, 90*time.Millisecond, 100*time.Millisecond)
		}
		s.crowd(n, 90*time.Millisecond, 3*time.Second)
		require.NotEmpty(s, asked.packets)
	})
}

func TestAStopToSaveDevicesCountsInTheReportedFreeze(t *testing.T) {
	play(t, func(s stage) {
		s.longestSave = 480 * time.Millisecond
		s.tour("b")
		s.rest()
		require.Equal(s, s.longestSave, s.record("b/1").Move("").Report.Freeze)
	})
}

func TestTwoStopsOfTheSourceCountOnceInTheReportedFreeze(t *testing.T) {
	play(t, func(s stage) {
		stand := func() {
			stop := s.node("a/1").pauseDaemon()
			s.run(150 * time.Millisecond)
			stop.heal()
		}
		s.atStep(handoff.Prepared{}, "b/1")
		stand()
		epoch := next[handoff.Ready](s).Epoch
		stand()
		s.runsOn("b/1", soon)
		s.rest()
		told := s.record("b/1").Move("").Report.Freeze
		require.Less(s, told, s.d.longest+70*time.Millisecond)
		if s.record("b/1").Epoch == epoch { // or else the longest stop was that of an abandoned attempt
			require.GreaterOrEqual(s, told, s.d.longest-10*time.Millisecond)
		}
	})
}

// A daemon that has stood still resumes the desktop at once, but it runs only with the next lease.
func TestAWaitForTheNewHostsLeaseCountsInTheReportedFreeze(t *testing.T) {
	for _, warmsUp := range []bool{false, true} {
		t.Run(fmt.Sprint("warms up ", warmsUp), func(t *testing.T) {
			playOn(t, config{sites: []int{3, 3}, failoverAfter: time.Minute}, *plays, func(s stage) {
				s.warmsUp, s.stormy = warmsUp, true
				s.atStep(handoff.Opened{}, "b/1")
				stop := s.node("b/1").pauseDaemon()
				host := s.node("b/1")
				s.run(host.instant(host.clock().Add(consensus.Lease)) - s.now) // by its own clock, which may be slow
				cuts := []*fault{s.cut("b/1", "b/2", bothWays), s.cut("b/1", "b/3", bothWays)}
				stop.heal()
				s.staysStopped(handoff.MaxFreeze)
				for _, cut := range cuts {
					cut.heal()
				}
				s.runsOn("b/1", soon)
				s.rest()
				require.GreaterOrEqual(s, s.record("b/1").Move("").Report.Freeze, s.d.longest-50*time.Millisecond)
			})
		})
	}
}

// crowd has a daemon wait so long for every few milliseconds in which it runs.
// Those vary, or each repeat of an order might find it stopped.
func (s stage) crowd(n *node, wait, lasting time.Duration) {
	for range lasting / wait {
		stop := n.pauseDaemon()
		s.run(wait)
		stop.heal()
		s.run(s.between(time.Millisecond, 9*time.Millisecond))
	}
}

func watchForStops(n *node) {
	const every = 50 * time.Millisecond
	due := n.daemon.Now().Add(every)
	n.daemon.agent.Awake()
	n.daemon.After(every, func() {
		n.daemon.agent.Woke(n.daemon.Now().Sub(due))
		watchForStops(n)
	})
}

func TestAPauseBeginsAsTheWritesInFlightEnd(t *testing.T) {
	const commit = 120 * time.Millisecond
	for phase := time.Duration(0); phase < commit; phase += commit / 6 {
		t.Run(phase.String(), func(t *testing.T) {
			play(t, func(s stage) {
				for _, name := range []cluster.Node{"a/1", "a/2", "a/3"} {
					s.node(name).slowDisk(commit)
				}
				s.slowSyncs = 0 // one more of 50 ms is past the 250 ms, wherever the pause begins
				s.keepsWriting(time.Second + phase)
				s.d.move("b")
				p, waiting, acknowledged := s.d.running(), false, s.d.writes
				s.until("it pauses", soon, func() bool {
					if p.resumed {
						waiting = slices.ContainsFunc(p.requests, func(r *request) bool { return r.write != nil && r.began < s.now })
						acknowledged = s.d.writes
					}
					return !p.resumed
				})
				require.True(s, !waiting || s.d.writes > acknowledged, "the pause began while a write had yet to be synced")
				s.runsOn("b", soon)
			})
		})
	}
}

func TestAPauseThatMeetsAFaultOnFullCoresEndsInTime(t *testing.T) {
	endsBeside := func(waits int) (ends bool) {
		require.NoError(t, staged(config{sites: []int{3, 3}, failoverAfter: time.Minute}, func(s stage) {
			s.stormy = true
			s.atStep(handoff.Ready{}, "b/1")
			s.node("b/1").crash()
			for _, n := range append(s.site("b")[1:], s.site("a")...) {
				s.keepCrowded(n, 150*time.Millisecond, waits)
			}
			ends = s.freezeEnds()
			s.run(soon)
		})(0, nil))
		return ends
	}
	require.True(t, endsBeside(0))
	ends := endsBeside(10)
	openbug.Shows(t, "busy-cores-long-freeze", func(t openbug.T) { require.True(t, ends) })
}

// keepCrowded is crowd for so many waits, and returns at once.
func (s stage) keepCrowded(n *node, wait time.Duration, times int) {
	if times > 0 {
		s.after(wait, n.pauseDaemon().heal)
		s.after(wait+time.Millisecond, func() { s.keepCrowded(n, wait, times-1) })
	}
}
