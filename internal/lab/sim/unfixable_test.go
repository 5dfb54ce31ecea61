package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// runsInTime is an open bug's test: a fault begins at a step of a move, and the desktop should run again within the freeze.
// The world's own checks hold all the while, and once the fault has ended the desktop runs with its memory.
func runsInTime(t *testing.T, bug string, step any, fault func(stage)) {
	var ran bool
	playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover}, 1, func(s stage) {
		s.atStep(step, "b/1")
		require.Nil(s, s.d.running())
		memory := s.d.memory
		fault(s)
		s.run(handoff.MaxFreeze + 100*time.Millisecond)
		ran = s.d.memory != memory
		s.rest()
		s.neverRebooted()
	})
	if !t.Failed() {
		openbug.Shows(t, bug, func(t openbug.T) { require.True(t, ran, "the desktop stood still for over 500 ms") })
	}
}

func TestOpenACutoverInDoubtKeepsTheFreezeShort(t *testing.T) {
	runsInTime(t, "cutover-in-doubt", handoff.Ready{}, func(s stage) { s.cut("a", "", bothWays) })
}

func TestOpenAHostThatFailsInTheFreezeKeepsItShort(t *testing.T) {
	t.Run("the old host", func(t *testing.T) {
		runsInTime(t, "host-fails-in-freeze", handoff.Seal{}, func(s stage) { s.node("a/1").pause() })
	})
	t.Run("the new host", func(t *testing.T) {
		runsInTime(t, "host-fails-in-freeze", handoff.Opened{}, func(s stage) { s.node("b/1").pause() })
	})
}
