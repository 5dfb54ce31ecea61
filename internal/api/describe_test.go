package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/send"
)

func TestAMoveIsFullyHashedOnlyOnceItIsVerified(t *testing.T) {
	for _, verified := range []bool{false, true} {
		m := view{Desktop: new(ledger.Desktop)}.describeMove(&ledger.Move{Outcome: ledger.Arrived, Verified: verified}, send.Progress{})
		require.Equal(t, verified, m.GetFullyHashed())
	}
}

func TestAListDoesNotSayThatADesktopRunsWhileItsLedgerRecordsNothing(t *testing.T) {
	v := view{Desktop: resident(), hostLive: true, stuck: true}
	v.Started = true
	require.Equal(t, apiv1.DesktopState_DESKTOP_STATE_UNKNOWN, v.state())
}
