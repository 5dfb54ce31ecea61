package qemu

import "github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"

// replug puts back the devices that the guest has ejected, as far as the monitor has told. A machine always
// has those of its model: no restart would bring one back, and the next move would.
//
// The slots cannot be made fixed, since an arriving machine gets its devices through them.
func (e *emulator) replug() {
	ejected := e.monitor.Last("DEVICE_DELETED").At
	if ejected.Equal(e.replugged) {
		return
	}
	e.replugged = ejected
	// QEMU refuses each whose slot is taken.
	_ = e.monitor.Execute("human-monitor-command", qmp.Args{"command-line": "device_add " + e.disk}, nil)
	for _, device := range e.extras {
		_ = e.monitor.Execute("device_add", device, nil)
	}
}
