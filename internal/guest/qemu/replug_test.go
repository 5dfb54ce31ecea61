//go:build external

package qemu

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
)

func TestAGuestGetsBackTheDevicesThatItEjects(t *testing.T) {
	const each = "for s in 2 8 9 10; do echo 0 >$s/power || echo bro''ken; until [ -e ../devices/$(cat $s/address).0 ]; do sleep 0.1; done; done"
	newRig(t, process.TrackAuto).running("cd /sys/bus/pci/slots; "+each+"; echo all are ba''ck").says("all are back", 1)
}

func TestAGuestThatEjectsItsDiskAndRestartsAtOnceBoots(t *testing.T) {
	newRig(t, process.TrackAuto).running("echo 0 >/sys/bus/pci/slots/2/power; reboot -nf").says("small# ", 1)
}

func TestAGuestThatEjectsItsDiskAndRestartsJustBeforeAPauseBoots(t *testing.T) {
	v, monitor := watched(t, "")
	v.pause()
	v.console.waiting = uint64(copy(v.console.untaken[:], "echo 0 >/sys/bus/pci/slots/2/power\n"))
	v.Resume() // which puts the next check off
	require.NoError(t, monitor.Await("DEVICE_DELETED", func(qmp.Event) bool { return true }))
	require.NoError(t, monitor.Execute("system_reset", nil, nil))
	time.Sleep(checkEvery / 2) // in which the firmware looks for a disk, and which nothing shows
	v.pause()
	next := v.successor()
	require.NoError(t, next.Restore(t.Context()))
	next.run()
	next.says("small# ", 1)
}
