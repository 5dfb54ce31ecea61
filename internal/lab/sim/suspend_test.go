package sim

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestAHostWhoseClockStoodStillRunsNoStaleDesktop(t *testing.T) {
	woken := false
	err := simulate(1, io.Discard, func(w *world) {
		w.build(config{sites: []int{3}, failoverAfter: shortFailover, think: soon, snapshotEvery: 64})
		w.rest()
		s := stage{w, w.create("ann", "a")}
		s.rest()
		host := s.d.last.node
		stopped, suspension := host.clock(), host.pause()
		s.until("the desktop boots elsewhere", shortFailover+failoverWithin, func() bool { return s.d.running() != nil && s.d.last.node != host })
		host.origin -= host.clock() - stopped
		woken = true
		suspension.heal()
	})
	require.True(t, woken, err)
	openbug.Shows(t, "clock-stands-still", func(t openbug.T) { require.NoError(t, err) })
}
