package machine

import (
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A guest's memory lasts only while its process or a daemon holds it. So the process of a desktop that has
// moved away ends only after its audit, and meanwhile keeps what a later daemon would need to make that.

// A Seal says what a cutover took a paused guest's memory to be. Its Memory is the root that was checked.
type Seal ledger.Mismatch

type retirement struct {
	mu    sync.Mutex
	asked bool // for by Retire
}

// Seal has a paused guest keep s until it is resumed or Audited.
func (m *Machine) Seal(s Seal) { m.SetNote(wire.Append(nil, s)) }

// Sealed returns what this daemon or an earlier one gave to Seal, unless the guest has been resumed or audited since.
func (m *Machine) Sealed() (s Seal, ok bool) {
	ok = wire.Decode(m.Note(), &s) == nil
	return s, ok
}

// Retire is the guest's, but is put off while the guest is sealed.
func (m *Machine) Retire() {
	m.retirement.mu.Lock()
	defer m.retirement.mu.Unlock()
	if m.retirement.asked = true; m.Note() == nil {
		m.Guest.Retire()
	}
}

// Audited lets a guest that has been retired end.
func (m *Machine) Audited() {
	m.retirement.mu.Lock()
	defer m.retirement.mu.Unlock()
	if m.SetNote(nil); m.retirement.asked {
		m.Guest.Retire()
	}
}

// Sealed returns the guests that are.
func (p *Pool) Sealed() (sealed []*Machine) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.machines {
		if m.Note() != nil {
			sealed = append(sealed, m)
		}
	}
	return sealed
}
