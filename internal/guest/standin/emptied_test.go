package standin

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestTheNextDaemonFindsAGuestWhoseFolderWasRemoved(t *testing.T) {
	r := newRig(t, process.TrackAuto, mib, "")
	r.create("g")
	found := func() bool {
		guests, err := NewDriver(r.options).Adopt(t.Context())
		require.NoError(t, err)
		for _, g := range guests {
			require.NoError(t, g.Close())
		}
		return len(guests) == 1
	}
	require.True(t, found())

	require.NoError(t, os.RemoveAll(r.options.Dir))
	for end := time.Now().Add(time.Second); !found() && time.Now().Before(end); { // for it to listen again
		time.Sleep(50 * time.Millisecond)
	}
	again := found()
	openbug.Shows(t, "emptied-run-dir-reboots", func(t openbug.T) { require.True(t, again, "no daemon can find the guest") })
}
