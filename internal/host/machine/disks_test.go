package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/accept/accepttest"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestADiskIsNotServedByTheRecordFromBeforeItsArrival(t *testing.T) {
	require.ErrorIs(t, errIfUnsettled(&ledger.Desktop{Presence: ledger.Away, Epoch: 3, Stopped: true}, 4), ledger.ErrBusy)
	require.NoError(t, errIfUnsettled(&ledger.Desktop{Presence: ledger.Resident, Epoch: 4, Stopped: true}, 4))
}

func TestAShortageOfDescriptorsDoesNotEndTheDaemon(t *testing.T) {
	accepttest.Outlasts(t, NewDisks(nil, nil, nil).Serve)
}
