package send

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestThePolicyHearsThatADesktopIsAsleep(t *testing.T) {
	record := new(ledger.Desktop)
	record.Save = new(ledger.Save)
	require.False(t, situationOf(record, time.Now(), 1).Asleep, "it is waking")
	record.Stopped = true
	require.True(t, situationOf(record, time.Now(), 1).Asleep)
}
