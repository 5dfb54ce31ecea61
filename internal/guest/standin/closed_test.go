package standin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/process"
)

func TestAGuestThatHasBeenClearedAwayStillSaysWhetherItEndedPaused(t *testing.T) {
	for _, paused := range []bool{false, true} {
		g := newRig(t, process.TrackAuto, mib, "").create("g")
		if g.Resume(); paused {
			g.Pause()
		}
		g.Kill()
		require.NoError(t, g.Close())
		require.Equal(t, paused, g.Paused())
	}
}
