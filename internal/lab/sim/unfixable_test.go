package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/handoff"
)

// outlastsTheFreeze is a limit's test: a fault begins at a step of a move, and the desktop runs nowhere while that lasts.
// The world's own checks hold all the while, and once the fault has ended the desktop runs with its memory.
func outlastsTheFreeze(t *testing.T, step any, fault func(stage)) {
	play(t, func(s stage) {
		s.atStep(step, "b/1")
		fault(s)
		s.staysStopped(2 * handoff.MaxFreeze)
		s.rest()
		s.neverRebooted()
		require.Greater(s, s.d.longest, handoff.MaxFreeze)
	})
}

func TestACutoverInDoubtWaitsForAPath(t *testing.T) {
	outlastsTheFreeze(t, handoff.Ready{}, func(s stage) { s.cut("a", "", bothWays) })
}

func TestAHostThatStopsInTheFreezeIsWaitedFor(t *testing.T) {
	t.Run("the old host", func(t *testing.T) {
		outlastsTheFreeze(t, handoff.Seal{}, func(s stage) { s.node("a/1").pause() })
	})
	t.Run("the new host", func(t *testing.T) {
		outlastsTheFreeze(t, handoff.Opened{}, func(s stage) { s.node("b/1").pause() })
	})
}
