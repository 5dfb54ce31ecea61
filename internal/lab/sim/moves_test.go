package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func (s stage) tour(places ...string) {
	for _, place := range places {
		require.NoError(s, s.wait(s.d.move(place)))
		s.runsOn(place, 2*soon)
		s.keepsWriting(400 * time.Millisecond)
	}
}

// atStep starts a move, and returns just after the message of a step has been sent.
func (s stage) atStep(step any, place string) {
	reached := false
	s.when(step, func(packet) { reached = true })
	s.d.move(place)
	s.until(fmt.Sprintf("a %T is sent", step), soon, func() bool { return reached })
}

func eachStep(t *testing.T, run func(t *testing.T, step any)) {
	t.Helper()
	for _, step := range steps {
		t.Run(fmt.Sprintf("%T", step), func(t *testing.T) { run(t, step) })
	}
}

// playOnce is play for the tests that have many cases.
func playOnce(t *testing.T, script func(stage)) {
	t.Helper()
	playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover}, (*plays+3)/4, script)
}

func TestLifeOfADesktop(t *testing.T) {
	playOn(t, config{sites: []int{3, 4}, failoverAfter: defaultFailover, encode: true}, *plays, func(s stage) {
		s.tour("b", "a")
		s.d.power(false)
		s.rest()
		s.d.move("b")
		s.rest()
		require.Nil(s, s.d.running())
		s.d.power(true)
		s.runsOn("b", soon)
		s.keepsWriting(time.Second)
		s.d.remove()
		s.rest()
		require.False(s, s.d.exists())
	})
}

func TestThereAndBack(t *testing.T) {
	play(t, func(s stage) {
		s.tour("b", "a", "b", "c", "a")
		s.neverRebooted()
	})
}

func TestQuickMoveBackWaitsForAllThreeReplicas(t *testing.T) {
	play(t, func(s stage) {
		s.d.move("b")
		s.runsOn("b", soon)
		prepared := see[handoff.Prepared](s, to("b"))
		s.tour("a/2")
		require.Len(s, s.first(prepared).msg.(handoff.Prepared).Replicas, 3)
	})
}

func TestMovesInsideASite(t *testing.T) {
	playOn(t, config{sites: []int{5, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.tour("a/2", "a/5", "a/1", "a/4")
		s.neverRebooted()
	})
}

func TestMoveInsideASiteWaitsForItsTarget(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		crash := s.node("a/4").crash()
		s.run(soon)
		s.d.move("a/4")
		s.run(time.Second)
		crash.heal()
		s.runsOn("a/4", soon)
	})
}

// The world itself holds the freeze to 500 ms unless the fault hits the owner, and allows no reboot unless a host crashes.
func TestOneFaultAtEachStep(t *testing.T) {
	faults := map[string]func(*node) *fault{"crash": (*node).crash, "daemon crash": (*node).crashDaemon, "pause": (*node).pause, "cut": (*node).unplug}
	eachStep(t, func(t *testing.T, step any) {
		for name, fault := range faults {
			for _, victim := range []cluster.Node{"a/1", "b/1", "b/2"} {
				t.Run(fmt.Sprintf("%s of %s", name, victim), func(t *testing.T) {
					playOnce(t, func(s stage) {
						s.atStep(step, "b/1")
						fault(s.node(victim))
						s.run(time.Second)
						s.rest()
						s.runsOn("b", 0)
					})
				})
			}
		}
	})
}

func TestStopInDoubtWaitsIntactAndIsRecorded(t *testing.T) {
	play(t, func(s stage) {
		s.atStep(handoff.Ready{}, "b")
		s.cut("a", "", bothWays)
		s.staysStopped(time.Minute)
		s.rest()
		s.neverRebooted()
		require.InDelta(s, time.Minute, s.d.record.Stalls[0].Length, float64(2*soon))
	})
}

func TestReleaseGoesRoundACutBetweenTheTwoSites(t *testing.T) {
	play(t, func(s stage) {
		s.atStep(handoff.Ready{}, "b")
		s.cut("a", "b", bothWays)
		s.runsOn("b", handoff.MaxFreeze)
	})
}

func TestNoCutCostsAHealthySourceItsDesktop(t *testing.T) {
	eachStep(t, func(t *testing.T, step any) {
		for _, way := range []direction{inward, outward, bothWays} {
			t.Run(way.String(), func(t *testing.T) {
				playOnce(t, func(s stage) {
					s.atStep(step, "b")
					s.cut("a", "", way)
					s.run(s.failoverAfter + time.Second)
					s.rest()
					s.runsOn("b", 0)
					s.neverRebooted()
				})
			})
		}
	})
}

func TestCancelTwiceAtEachStepLeavesNothingAndLaterMovesWork(t *testing.T) {
	eachStep(t, func(t *testing.T, step any) {
		playOnce(t, func(s stage) {
			s.atStep(step, "b")
			s.d.cancel()
			s.d.cancel()
			s.finish()
			want := map[ledger.Outcome]string{ledger.Cancelled: "a", ledger.Arrived: "b"}
			require.Contains(s, want, s.d.record.Move("").Outcome)
			s.runsOn(want[s.d.record.Move("").Outcome], 0)

			s.d.idle = false
			s.tour("b", "c")
			s.neverRebooted()
		})
	})
}

func TestCancelEndsAMoveWhoseAttemptsKeepFailing(t *testing.T) {
	play(t, func(s stage) {
		ready := lose[handoff.Ready](s)
		s.d.move("b")
		s.first(ready)
		require.NoError(s, s.wait(s.d.cancel()))
		s.finish()
		require.Equal(s, ledger.Cancelled, s.d.record.Move("").Outcome)
	})
}

func TestRepeatedRequestLearnsTheOutcomeAndDoesNoHarm(t *testing.T) {
	play(t, func(s stage) {
		request := s.d.move("b")
		s.rest()
		s.tour("c")
		require.NoError(s, s.wait(s.d.order(request.command)))
		s.rest()
		s.runsOn("c", 0)
		require.Equal(s, ledger.Arrived, s.d.record.Move(request.command.(ledger.RequestMove).ID).Outcome)
	})
}

func TestEveryOldMessageAgainInAnyOrder(t *testing.T) {
	play(t, func(s stage) {
		all := see[any](s, func(p packet) bool { return laneOf(p.msg) < control })
		s.tour("b", "a", "a/2", "c")
		all.stop()
		s.rand.Shuffle(len(all.packets), func(i, j int) { all.packets[i], all.packets[j] = all.packets[j], all.packets[i] })
		for _, p := range all.packets {
			s.after(s.between(0, soon), func() { s.net.deliver(p) })
		}
		s.tour("b", "a")
		s.run(soon)
		s.runsOn("a", 0)
		s.neverRebooted()
	})
}

func TestOneCreateRepeatedAtTwoSitesMakesOneDesktop(t *testing.T) {
	play(t, func(s stage) {
		bob := s.create("bob", "b")
		s.order(&order{site: "c", command: ledger.Create{Name: bob.name, Spec: bob.spec()}})
		s.rest()
		require.Equal(s, 1, bob.boots)
	})
}

func TestRacingCreatesGiveOneDesktopTheName(t *testing.T) {
	play(t, func(s stage) {
		fair := s.net.weather
		for range 2 {
			s.net.wanLoss, s.net.straggles = 0.3, 0.3
			rivals := []*desktop{s.create("bob", "a"), s.create("bob", "b"), s.create("bob", "c")}
			s.run(soon)
			s.net.weather = fair
			s.rest()
			require.Contains(s, rivals, s.named("bob"))
			s.named("bob").remove()
			s.rest()
		}
	})
}

// READY comes in time from such disks, and OPEN's two syncs would then take the freeze past its limit.
func TestMoveToSlowDisksWaitsAtTheSourceUntilTheyRecover(t *testing.T) {
	play(t, func(s stage) {
		delay := func(d time.Duration) {
			for _, name := range []cluster.Node{"b/1", "b/2", "b/3"} {
				s.node(name).diskDelay = d
			}
		}
		s.tour("b", "a")
		s.when(handoff.Seal{}, func(packet) { delay(140 * time.Millisecond) })
		seals, releases := see[handoff.Seal](s), see[handoff.Release](s)
		s.d.move("b")
		s.first(seals)
		s.run(handoff.MaxFreeze)
		require.Zero(s, len(releases.packets))
		delay(0)
		s.runsOn("b", 2*soon)
		require.LessOrEqual(s, s.d.longest, handoff.MaxFreeze)
	})
}
