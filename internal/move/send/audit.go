package send

import (
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

// audit follows a move away. It hashes the paused memory in full, since the tree that the cutover checked misses what the tracker missed.
// If the two differ, the guest stays sealed until the site has taken on telling the desktop's.
func (m *Mover) audit(guest *machine.Machine, seal machine.Seal, full *fullHash) (*hashtree.Tree, error) {
	actual, err := guest.Audit()
	if now, _ := guest.Sealed(); now != seal { // the desktop stayed, and has run since
		return actual, err
	}
	if err == nil {
		full.settle(new(actual.Root()))
	}
	if err == nil && actual.Root() != seal.Memory {
		m.cfg.Log.Error("the memory at the pause differs from what was sent: the dirty-page tracker has missed a write", "desktop", seal.Name, "move", seal.MoveID)
		found := ledger.Mismatch(seal)
		found.Memory = actual.Root()
		if err := m.cfg.Site.Wait(m.ctx, func(done func(error)) { m.cfg.Site.Agent.ReportMismatch(found, func() { done(nil) }) }); err != nil {
			return nil, err // the daemon is ending, and the next one starts again
		}
	}
	guest.Audited()
	return actual, err
}

// ResumeAudits makes those that an earlier daemon left undone. It is called before the agent starts, which kills such guests.
func (m *Mover) ResumeAudits() {
	for _, guest := range m.cfg.Machines.Sealed() {
		seal, _ := guest.Sealed()
		release, ok := guest.Hold()
		if !ok {
			continue
		}
		full, from := m.hashes.expect(seal.Name, seal.MoveID), guest.Epoch()
		m.running.Go(func() {
			defer release()
			defer full.settle(nil)
			record, err := m.cfg.Site.Until(m.ctx, seal.Name, func(d *ledger.Desktop) bool { return d.Closed(seal.Epoch) })
			if err != nil || record.Presence == ledger.Resident && record.Epoch == from {
				return
			}
			if _, err := m.audit(guest, seal, full); err != nil {
				m.cfg.Log.Error("cannot audit the memory that the desktop left", "desktop", seal.Name, "error", err)
			}
		})
	}
}
