package policy

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheWaitForAThirdReplicaEnds(t *testing.T) {
	began := time.Unix(1e9, 0)
	for asker, patience := range map[Asker]time.Duration{ByOperator: 10 * time.Minute, ByUser: time.Minute, ByDrain: 0} {
		var s Shortfall
		s.Outlasts(began.Add(-time.Hour), true, asker)
		require.False(t, s.Outlasts(began, false, asker))
		now := began
		for !s.Outlasts(now, true, asker) {
			now = now.Add(time.Second)
		}
		require.Equal(t, patience, now.Sub(began))
	}
}

func TestAMoveWhoseAttemptsNeverComeToAPauseEnds(t *testing.T) {
	var m Move
	now, unsteady := time.Unix(1e9, 0), errors.New("unsteady")
	for began := now; m.Stayed(now, 0, unsteady) == nil; now = m.retry {
		require.Less(t, now.Sub(began), giveUpAfter)
	}
	require.ErrorIs(t, m.Stayed(now, 0, unsteady), unsteady)
}

func TestADrainTriesItsNextSiteOnceItsMoveHasLongSentNothing(t *testing.T) {
	var d Detour
	start := time.Now()
	require.False(t, d.Due(start, 0))
	require.False(t, d.Due(start.Add(detourAfter), 1))
	require.True(t, d.Due(start.Add(2*detourAfter), 1))
}
