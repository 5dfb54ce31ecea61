package qemu

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
)

// watchKeyboard tells the relay when the guest has read the keys that it was sent.
func (v *supervisor) watchKeyboard(now clock.Time) {
	if now < v.lookAt {
		return
	}
	if answer := v.users.screen.KeyboardQuery(); answer != nil {
		v.lookAt = now.Add(pollWatched)
		v.qemu.aside(func() { answer(v.qemu.keyboardIsEmpty()) })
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
