package standin

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestTheNextDaemonFindsAGuestWhoseFolderWasRemoved(t *testing.T) {
	r := newRig(t, process.TrackAuto, mib, "")
	g := r.create("g")
	g.SetEpoch(1)
	g.Lease(clock.Now().Add(time.Hour))
	found := func() bool {
		guests, err := NewDriver(r.options).Adopt(t.Context())
		require.NoError(t, err)
		for _, g := range guests {
			require.NoError(t, g.Close())
		}
		return len(guests) == 1
	}
	require.True(t, found())

	for range 2 {
		require.NoError(t, os.Rename(r.options.Dir, filepath.Join(t.TempDir(), "gone"))) // all at once
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			assert.FileExists(c, filepath.Join(r.options.Dir, "g", process.SocketName))
		}, 30*time.Second, 10*time.Millisecond)
		require.True(t, found())
	}
}

func TestAGuestWithNoLeaseMakesItsFolderAgain(t *testing.T) {
	r := newRig(t, process.TrackAuto, mib, "")
	r.create("g").SetEpoch(1)
	require.NoError(t, os.Rename(r.options.Dir, filepath.Join(t.TempDir(), "gone")))
	openbug.Shows(t, "emptied-run-dir-reboots", func(t openbug.T) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			assert.FileExists(c, filepath.Join(r.options.Dir, "g", process.SocketName))
		}, 2*time.Second, 10*time.Millisecond)
	})
}
