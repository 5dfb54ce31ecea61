package policy

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// checkpointing plays a move that has nothing left to send, in which each checkpoint does as save says, until it is refused or would open an attempt.
func checkpointing(t *testing.T, save func(m *Move, now time.Time)) (saves int, took time.Duration, refusal error) {
	t.Helper()
	m, began := new(Move), time.Unix(1e9, 0)
	for now := began; now.Sub(began) < 2*patience; now = now.Add(50 * time.Millisecond) {
		m.Observe(Outlook{At: now, Loaded: true, Path: Path{RTT: 80 * time.Millisecond, MinRTT: 80 * time.Millisecond}, Link: Status{Known: true, Rate: 1e7, Capacity: 1e7}})
		if m.WantsCheckpoint(now) {
			save(m, now)
			saves++
		}
		m.rounds = 0 // or it would be refused for its rounds
		if action, err := m.Next(now, true, true); err != nil || action == OpenAttempt && m.saves.obstacle == nil {
			return saves, now.Sub(began), err
		} else if m.saves.put != nil {
			require.Equal(t, SendRound, action)
		}
	}
	require.FailNow(t, "the move never ends")
	return 0, 0, nil
}

func TestAMoveWhoseCheckpointsCannotFitAFreezeIsRefusedAfterFew(t *testing.T) {
	for stop, most := range map[time.Duration]int{300 * time.Millisecond: 8, 800 * time.Millisecond: mostLongStops} {
		saves, _, err := checkpointing(t, func(m *Move, now time.Time) { m.Checkpointed(now, stop) })
		require.ErrorContains(t, err, "saving the virtual machine's devices stops it for "+stop.String())
		require.LessOrEqual(t, saves, most)
	}
}

func TestAMoveWaitsForItsGuestToBeStoppableButNotForEver(t *testing.T) {
	busy := errors.New("busy")
	_, took, err := checkpointing(t, func(m *Move, now time.Time) { m.CheckpointPutOff(now, busy) })
	require.ErrorIs(t, err, busy)
	require.Equal(t, patience, took)

	var tries int
	_, _, err = checkpointing(t, func(m *Move, now time.Time) {
		if tries++; tries < 10 {
			m.CheckpointPutOff(now, busy)
		} else {
			m.Checkpointed(now, 20*time.Millisecond)
		}
	})
	require.NoError(t, err)
	require.Equal(t, 10, tries)
}
