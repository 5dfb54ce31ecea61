package qemu

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
)

// watchKeyboard tells the relay when the guest has read the keys and clicks that it was sent.
func (v *supervisor) watchKeyboard(now clock.Time) {
	if now < v.lookAt {
		return
	}
	if answer := v.users.screen.KeyboardQuery(); answer != nil {
		v.lookAt = now.Add(pollWatched)
		v.qemu.aside(func() { answer(v.qemu.keyboardIsEmpty() && v.qemu.tabletIsEmpty()) })
	}
}

// keyboardIsEmpty reads the status of the keyboard's controller, which that does not change.
func (e *emulator) keyboardIsEmpty() bool {
	const statusPort, outputFull = 0x64, 1
	var said string
	var port, status int
	_ = e.monitor.Execute("human-monitor-command", qmp.Args{"command-line": fmt.Sprint("i /b ", statusPort)}, &said) // it fails only as QEMU ends
	_, _ = fmt.Sscanf(said, "portb[%v] = %v", &port, &status)
	return status&outputFull == 0
}

// tabletIsEmpty reports whether the guest has given back every buffer of the tablet's queue. With no tablet, or no driver, there is no queue.
func (e *emulator) tabletIsEmpty() bool {
	const buffers = 64
	var devices []struct{ Path, Name string }
	_ = e.monitor.Execute("x-query-virtio", nil, &devices)
	for _, device := range devices {
		var rings struct{ Avail, Used struct{ Idx uint16 } }
		if device.Name == "virtio-input" && e.monitor.Execute("x-query-virtio-queue-element", qmp.Args{"path": device.Path, "queue": 0}, &rings) == nil {
			return rings.Avail.Idx-rings.Used.Idx >= buffers
		}
	}
	return true
}
