package sim

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

// The world fails any run in which a process continues from wrong memory.
func TestADesktopWritesNothingWhileItsMemoryIsUnverified(t *testing.T) {
	const afterReady = handoff.ReadyDeadline - 30*time.Millisecond
	for name, first := range map[string]struct {
		takes  time.Duration
		missed bool
	}{
		"the check finds a missed write":      {afterReady, true},
		"it would find one, and is too slow":  {time.Second, true},
		"it would find none, and is too slow": {time.Second, false},
	} {
		for _, to := range []string{"b/1", "a/2"} {
			t.Run(name+", to "+to, func(t *testing.T) {
				play(t, func(s stage) {
					pauses, boots := 0, s.d.boots
					s.check = func() (time.Duration, bool) {
						if pauses++; pauses == 1 {
							return first.takes, first.missed
						}
						return afterReady / 2, false
					}
					lose[site.Matched](s)
					s.d.move(to)
					s.runsOn(to, 2*soon)
					s.keepsWriting(soon)
					require.Greater(s, pauses, 1)
					require.Equal(s, boots, s.d.boots)
					require.Empty(s, s.record(cluster.Node(to)).UnverifiedMoves())
				})
			})
		}
	}
}

func TestRandomFaultsWhileTrackersMissWrites(t *testing.T) {
	eachSeed(t, (*seeds+3)/4, func(seed uint64, trace io.Writer) error {
		return simulate(seed, trace, func(w *world) {
			w.check = func() (time.Duration, bool) {
				return w.between(0, handoff.ReadyDeadline*6/5), w.stormy && w.chance(0.4) || w.chance(0.05)
			}
			chaos(w)
		})
	})
}
