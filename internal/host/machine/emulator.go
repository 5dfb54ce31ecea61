package machine

import "github.com/driftdesk/driftdesk/internal/guest"

// Emulator returns nil for a nil machine, and for a guest whose memory always holds all its state.
func (m *Machine) Emulator() (e guest.Emulator) {
	if m != nil {
		e, _ = m.Guest.(guest.Emulator)
	}
	return e
}
