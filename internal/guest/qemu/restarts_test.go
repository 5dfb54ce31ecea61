package qemu

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

func TestALoopOfRestartsLastsUntilTheGuestStaysUp(t *testing.T) {
	for turn, isLoop := range map[time.Duration]bool{2 * time.Second: true, 40 * time.Second: true, loopGap: true, 2 * loopGap: false} {
		var r restarts
		now := clock.Time(time.Second)
		for n := range 2 * loopLength {
			require.Equal(t, isLoop && n >= loopLength, r.loop(now), "after %d, each %v", n, turn)
			r.add(now)
			r.add(now.Add(checkEvery)) // the firmware's own reset
			now = now.Add(turn)
		}
		require.False(t, r.loop(now.Add(max(turn, leastCalm))))
	}
}
