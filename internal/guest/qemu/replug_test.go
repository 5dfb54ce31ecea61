//go:build external

package qemu

import (
	"testing"

	"github.com/driftdesk/driftdesk/internal/guest/process"
)

func TestAGuestGetsBackTheDevicesThatItEjects(t *testing.T) {
	const each = "for s in 2 8 9 10; do echo 0 >$s/power || echo bro''ken; until [ -e ../devices/$(cat $s/address).0 ]; do sleep 0.1; done; done"
	newRig(t, process.TrackAuto).running("cd /sys/bus/pci/slots; "+each+"; echo all are ba''ck").says("all are back", 1)
}

func TestAGuestThatEjectsItsDiskAndRestartsAtOnceBoots(t *testing.T) {
	newRig(t, process.TrackAuto).running("echo 0 >/sys/bus/pci/slots/2/power; reboot -nf").says("small# ", 1)
}
