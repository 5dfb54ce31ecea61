package machine

import (
	"errors"
	"os"
)

// Resume is the guest's. It first seals the memory, so that from then on every write passes the tracker.
func (m *Machine) Resume() {
	if p := m.pool; p != nil && !m.Memory().Sealed() && p.Seals != nil && p.Seals() {
		p.seal(m)
	}
	m.Guest.Resume()
}

func (p *Pool) seal(m *Machine) {
	report := func(err error) {
		if err != nil && !errors.Is(err, os.ErrClosed) { // a move's check is exact all the same
			p.log.Warn("cannot seal a desktop's memory", "desktop", m.Config().Desktop, "error", err)
		}
	}
	report(m.Memory().Seal())
	p.watchers.Go(func() { report(m.Memory().Disarm()) })
}
