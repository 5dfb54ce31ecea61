package qemu

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
)

// ejectionToldWithin is how late QEMU may tell of an ejection, which it does only once it has freed the device.
// A guest that restarted this shortly before was still in its firmware, so the ejection came first.
const ejectionToldWithin = time.Second

// replug puts back the devices that the guest has ejected, as far as the monitor has told. A machine always
// has those of its model: no restart would bring one back, and the next move would.
//
// The slots cannot be made fixed, since an arriving machine gets its devices through them.
// It reports whether the guest has restarted without its disk.
func (e *emulator) replug() (stranded bool) {
	ejected := e.monitor.Last("DEVICE_DELETED").At
	if ejected.Equal(e.replugged) {
		return false
	}
	e.replugged = ejected
	// QEMU refuses each whose slot is taken.
	var refusal string
	err := e.monitor.Execute("human-monitor-command", qmp.Args{"command-line": "device_add " + e.disk}, &refusal)
	for _, device := range e.extras {
		_ = e.monitor.Execute("device_add", device, nil)
	}
	return err == nil && refusal == "" && e.monitor.Last("RESET").At.After(ejected.Add(-ejectionToldWithin))
}

// reset returns once a running machine has restarted. Its firmware looks for a disk only once.
func (e *emulator) reset() error {
	last := e.monitor.Last("RESET").At
	if err := e.monitor.Execute("system_reset", nil, nil); err != nil {
		return err
	}
	return e.monitor.Await("RESET", func(event qmp.Event) bool { return !event.At.Equal(last) })
}
