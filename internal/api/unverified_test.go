package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/send"
)

func TestAMoveThatStaysUnverifiedIsAnAlarmForADay(t *testing.T) {
	moved, d := time.Now(), new(ledger.Desktop)
	d.Moves = []ledger.Move{{Outcome: ledger.Arrived, Ended: moved, Unverified: ledger.Handoff{Epoch: 2, From: "a/1"}}}
	require.False(t, longUnverified(d, moved.Add(time.Second)))
	require.True(t, longUnverified(d, moved.Add(time.Minute)))
	require.False(t, longUnverified(d, moved.Add(25*time.Hour)))
}

func TestAMoveIsFullyHashedOnlyOnceItIsVerified(t *testing.T) {
	for _, verified := range []bool{false, true} {
		m := view{Desktop: new(ledger.Desktop)}.describeMove(&ledger.Move{Outcome: ledger.Arrived, Verified: verified}, send.Progress{})
		require.Equal(t, verified, m.GetFullyHashed())
	}
}
