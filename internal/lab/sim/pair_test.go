package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
)

// pairAt starts a move to b/1, whose only peer is b/2, and returns just after the message of a step has been sent.
func (s stage) pairAt(step any) (third *fault) {
	third = s.node("b/3").crash()
	s.run(2 * shortFailover)
	s.atStep(step, "b/1")
	return third
}

var peerFaults = map[string]func(*node) *fault{
	"a crash": (*node).crash, "a pause": (*node).pause, "a daemon's crash": (*node).crashDaemon, "a cut": (*node).unplug,
	"a slow disk": func(n *node) *fault { return n.slowDisk(3 * time.Second) },
}

func TestNoFaultAtTheOnlyPeerStretchesAFreeze(t *testing.T) {
	for name, strike := range peerFaults {
		for _, step := range []any{handoff.Prepared{}, handoff.Seal{}, handoff.Sealed{}, handoff.Ready{}, handoff.Release{}, handoff.Open{}} {
			t.Run(name, func(t *testing.T) {
				playOnce(t, func(s stage) {
					s.pairAt(step)
					strike(s.node("b/2"))
					s.run(3 * soon)
					require.NotNil(s, s.d.running(), "after a %T", step)
					require.LessOrEqual(s, s.d.longest, handoff.MaxFreeze, "after a %T", step)
					s.heal()
					s.runsOn("b/1", 3*soon)
					s.neverRebooted()
				})
			})
		}
	}
}

// The peer has logged OPEN in both, and the host comes back with nothing. Only the source can tell them apart.
func TestThePeersOpenIsNoVerdictForAPair(t *testing.T) {
	t.Run("the source has withdrawn", func(t *testing.T) {
		play(t, func(s stage) {
			opened := lose[handoff.Opened](s)
			polls, doubts := lose[handoff.Poll](s), see[handoff.Doubt](s)
			third := s.pairAt(handoff.Open{})
			s.first(opened)
			s.runsOn("a/1", handoff.MaxFreeze)
			lose[round](s)
			s.node("b/1").crashOnto(memfs.New()).heal()
			third.heal()
			polls.stop()
			s.first(doubts)
			s.until("the verdict", soon, func() bool { return s.record("b/2").Attempt == nil })
			s.keepsWriting(2 * soon)
			s.runsOn("a/1", 0)
			s.neverRebooted()
		})
	})
	t.Run("the source has not heard", func(t *testing.T) {
		play(t, func(s stage) {
			opened := lose[handoff.Opened](s)
			noes, polls := lose[handoff.No](s), lose[handoff.Poll](s)
			third := s.pairAt(handoff.Open{})
			s.first(opened)
			s.stormy, s.d.limit = true, math.MaxInt64 // these are several faults
			s.first(noes)
			s.node("b/1").crashOnto(memfs.New()).heal()
			third.heal()
			verdicts, ceded := lose[handoff.Verdict](s), see[handoff.Cede](s)
			polls.stop()
			require.False(s, s.first(ceded).msg.(handoff.Cede).Stayed)
			noes.stop()
			s.replay(noes)
			s.failsOver("b")
			require.True(s, s.node("a/1").guests[0].Paused())
			verdicts.stop()
		})
	})
}

func TestASlowDiskAtAPairsHostCostsTheAttemptAndNotTheFreeze(t *testing.T) {
	for _, step := range []any{handoff.Ready{}, handoff.Release{}, handoff.Open{}} {
		playOnce(t, func(s stage) {
			s.pairAt(step)
			s.node("b/1").slowDisk(3 * time.Second)
			s.run(3 * soon)
			s.runsOn("a/1", handoff.MaxFreeze)
			require.LessOrEqual(s, s.d.longest, handoff.MaxFreeze, "after a %T", step)
			s.heal()
			s.rest()
			s.neverRebooted()
		})
	}
}

func TestAMoveInsideASiteWaitsForItsThirdNode(t *testing.T) {
	play(t, func(s stage) {
		third := s.node("a/3").crash()
		s.run(2 * shortFailover)
		s.d.move("a/2")
		s.keepsWriting(2 * soon)
		s.runsOn("a/1", 0)
		require.Zero(s, s.d.longest)
		third.heal()
		s.runsOn("a/2", 2*soon)
	})
}
