//go:build external

package qemu

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

func TestAGuestMovesWithItsDiskQueueFull(t *testing.T) {
	r := newRig(t, process.TrackAuto)
	r.stalled.Store(true)
	// Every other page, so that the kernel can merge none of the writes.
	v := r.running(`exec 3</dev/vda; for i in $(seq 300); do echo "page $i" | dd of=/dev/vda bs=4k seek=$((16384 + 2 * i)) conv=sync status=none; done; echo dirt''y; sync; echo sync''ed`)
	v.says("dirty", 1)
	require.Eventually(t, func() bool { return v.Checkpoint(t.Context()) != nil || v.devices.packed > 0 }, patience, 100*time.Millisecond)
	v.pause()
	require.NotZero(t, v.devices.packed)

	next := v.successor()
	require.NoError(t, next.Restore(t.Context()))
	r.stalled.Store(false)
	next.run()
	next.says("synced", 1)
	for i := 1; i <= 300; i++ {
		want := fmt.Appendf(nil, "page %d\n", i)
		got := make([]byte, len(want))
		require.NoError(t, r.ReadAt(t.Context(), got, int64(16384+2*i)*4096))
		require.Equal(t, string(want), string(got))
	}
}

func TestAGuestWhoseDevicesCannotBeSavedRunsOn(t *testing.T) {
	r := newRig(t, process.TrackAuto)
	// This QEMU has more ROM than there are slots, and it does not compress.
	dir, noise := t.TempDir(), make([]byte, 4*mib)
	_, _ = rand.Read(noise)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "rom"), noise, 0o600))
	r.driver.options.Program = filepath.Join(dir, "qemu")
	wrapper := fmt.Sprintf("#!/bin/sh\nexec qemu-system-x86_64 \"$@\" -device pci-testdev,addr=0x10,romfile=%s/rom\n", dir)
	require.NoError(t, os.WriteFile(r.driver.options.Program, []byte(wrapper), 0o700))
	v := r.create(false)
	v.run()
	require.NoError(t, v.PressPowerButton(t.Context())) // which shows that it runs, and is too early to be heeded
	require.NoError(t, v.Checkpoint(t.Context()))
	require.NoError(t, v.PressPowerButton(t.Context()))
	v.Pause()
	err := v.Still(t.Context())
	require.ErrorIs(t, err, process.ErrUnsaved)
	require.ErrorContains(t, err, "there is room for")
	v.Resume()
	v.says("small# ", 1)
}

func TestAGuestThatPowersOffSaysSoToAnyDaemon(t *testing.T) {
	r := newRig(t, process.TrackAuto)
	v := r.running("echo read''y")
	v.says("ready", 1)
	require.False(t, v.PoweredOff())
	require.NoError(t, v.PressPowerButton(t.Context()))
	require.NoError(t, v.AwaitPowerOff(t.Context()))
	require.ErrorIs(t, v.Checkpoint(t.Context()), guest.ErrPoweredOff)
	v.Pause()
	require.ErrorIs(t, v.Still(t.Context()), guest.ErrPoweredOff)

	adopted, err := r.driver.Adopt(t.Context())
	require.NoError(t, err)
	require.Len(t, adopted, 2)
	for _, g := range adopted {
		require.Equal(t, g.Config().ID == v.Config().ID, g.PoweredOff())
		require.NoError(t, g.Close())
	}
}

// The wrapper lets QEMU outlive its supervisor, as it does for a moment by chance.
func TestTheEndOfASupervisorChangesNoMemory(t *testing.T) {
	r := newRig(t, process.TrackAuto)
	v := r.running("echo read''y")
	v.says("ready", 1)
	v.pause()
	r.driver.options.Program = filepath.Join(t.TempDir(), "qemu")
	wrapper := "#!/bin/sh\nexec setpriv --pdeathsig clear qemu-system-x86_64 \"$@\" -qmp unix:late,server=on,wait=off\n"
	require.NoError(t, os.WriteFile(r.driver.options.Program, []byte(wrapper), 0o700))
	next := v.successor()
	require.NoError(t, next.Restore(t.Context()))
	before := next.memory()
	late, err := socket.Dial(t.Context(), filepath.Join(r.driver.options.Dir, next.Config().ID, "late"))
	require.NoError(t, err)
	defer late.Close()
	monitor, err := qmp.Open(late)
	require.NoError(t, err)
	defer monitor.Execute("quit", nil, nil) //nolint:errcheck // it may hang up first

	next.Kill()
	<-next.Done()
	for range 2 { // the second is a later turn of its loop than any hang-up
		require.NoError(t, monitor.Execute("query-status", nil, nil))
	}
	require.True(t, bytes.Equal(before, next.memory()))
}

// A node that is being shut down sends this signal, on which QEMU too ends with no error.
func TestAQEMUThatIsTerminatedHasNotPoweredOff(t *testing.T) {
	r := newRig(t, process.TrackAuto)
	v := r.create(false)
	v.run()
	require.NoError(t, v.PressPowerButton(t.Context()))
	all, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, p := range all {
		if dir, _ := p.Cwd(); dir == filepath.Join(r.driver.options.Dir, v.Config().ID) {
			require.NoError(t, syscall.Kill(p.PID, syscall.SIGTERM))
		}
	}
	require.ErrorContains(t, v.AwaitPowerOff(t.Context()), "QEMU was told to end")
	require.False(t, v.PoweredOff())
}
