package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestACheckpointWaitsByItsSizeUnlessTheStandbyHasNone(t *testing.T) {
	start := time.Unix(1e9, 0)
	none, left := NewCheckpoints(start, false), NewCheckpoints(start, true)
	require.True(t, none.Due(start, 1<<20))
	require.False(t, none.Due(start, 0), "a level standby gets one with its next refresh")
	none.Granted(start)
	for _, c := range []Checkpoints{none, left} {
		for blocks, wait := range map[int]time.Duration{1: soonestCheckpoint, 1200: 5 * time.Minute, 1 << 20: latestCheckpoint} {
			require.False(t, c.Due(start.Add(wait-time.Second), blocks))
			require.True(t, c.Due(start.Add(wait), blocks))
		}
	}
}

func TestCheckpointsTakeOnlyATrickleOfABusyLink(t *testing.T) {
	start := time.Unix(1e9, 0)
	for _, blocks := range []int{1, 30, 500} {
		c, sent := NewCheckpoints(start, true), 0
		for now := start; now.Sub(start) < 8*time.Hour; now = now.Add(time.Minute) {
			if blocks <= c.Spare(now) {
				sent += blocks * page.Size
				c.Made(now)
			}
		}
		require.Positive(t, sent)
		require.LessOrEqual(t, int64(sent), carried(checkpointTrickle, 8*time.Hour))
		require.Zero(t, c.Need(blocks).Worth)
	}
}

func TestACheckpointThatIsDueBidsOnceStraightAfterARefresh(t *testing.T) {
	start := time.Unix(1e9, 0)
	c := NewCheckpoints(start, true)
	c.Refreshed(start.Add(soonestCheckpoint/2), 10)
	require.Equal(t, time.Hour, c.Wait(time.Hour))
	require.False(t, c.TakeTurn())

	c.Refreshed(start.Add(soonestCheckpoint), 10)
	require.Equal(t, ShortestLook, c.Wait(time.Hour))
	require.True(t, c.TakeTurn())
	require.False(t, c.TakeTurn())
}
