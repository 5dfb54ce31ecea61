// Package choice decides which guest a desktop gets when nobody has named one.
//
// A stand-in writes its workload all over its disk. So a disk that boots gets a virtual machine,
// and a stand-in that nobody has asked for writes only to a blank one.
package choice

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/standin"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// diskless is the usual workload, less its disk.
const diskless = "disk_off = true\n"

// Choose returns the kind of guest for a disk, and the Args to give it. The Args that were asked for may be either kind's.
// An error follows the image's name.
func Choose(disk Content, asked string) (kind, args string, _ error) {
	var settings qemu.Settings
	var profile workload.Profile
	forQEMU := config.Decode([]byte(asked), &settings) == nil // also if they say nothing
	forStandIn := config.Decode([]byte(asked), &profile) == nil
	switch {
	case disk.Bootable && (forQEMU || !forStandIn):
		return qemu.Command, asked, nil
	case forQEMU && !forStandIn:
		return "", "", fmt.Errorf("is not bootable, and CPUs and SSH keys are for a virtual machine: to make one all the same, name the guest %s", qemu.Command)
	case forQEMU && !disk.Blank:
		return standin.Command, diskless, nil
	case disk.Name == "" || profile.DiskOff || !forStandIn: // the driver says what is wrong with a profile
		return standin.Command, asked, nil
	}
	return "", "", fmt.Errorf("has %s, which this workload would write over: to allow that, name the guest %s", disk.Name, standin.Command)
}

// Harmless reports whether Args are those of a stand-in that never uses its disk. Choose then gives the same for any disk, which need not be read.
func Harmless(asked string) bool {
	var profile workload.Profile
	return config.Decode([]byte(asked), &profile) == nil && profile.DiskOff
}

// Notice tells of a stand-in that was given other Args than were asked for, to keep it off its disk.
func Notice(image, desktop string) string {
	return fmt.Sprintf("image %s may hold data but has nothing to boot, so %s is a stand-in that leaves its disk alone", image, desktop)
}
