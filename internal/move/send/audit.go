package send

import (
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

// MissedWrite is in each line of the log that tells of one, which the lab looks for.
const MissedWrite = "the dirty-page tracker has missed a write"

// audit follows a move away. It hashes the paused memory in full, since the pause may have had no room for a check.
// The guest stays sealed until the site's ledger has the result.
func (m *Mover) audit(guest *machine.Machine, seal machine.Seal, full *fullHash) (*hashtree.Tree, error) {
	actual, err := guest.Audit()
	if now, _ := guest.Sealed(); now != seal { // the desktop stayed, and has run since
		return actual, err
	}
	if err == nil {
		full.settle(new(actual.Root()))
	}
	if err == nil && actual.Root() == seal.Memory {
		found := ledger.Match{Name: seal.Name, ID: seal.ID, Epoch: seal.Epoch}
		if err := m.cfg.Site.Wait(m.ctx, func(done func(error)) { m.cfg.Site.Agent.ReportMatch(found, func() { done(nil) }) }); err != nil {
			return nil, err // the daemon is ending, and the next one starts again
		}
	}
	if err == nil && actual.Root() != seal.Memory {
		m.cfg.Log.Error("the memory at the pause differs from what was sent: "+MissedWrite, "desktop", seal.Name, "move", seal.MoveID)
		found := ledger.Mismatch(seal)
		found.Memory = actual.Root()
		if err := m.cfg.Site.Wait(m.ctx, func(done func(error)) { m.cfg.Site.Agent.ReportMismatch(found, func() { done(nil) }) }); err != nil {
			return nil, err // the daemon is ending, and the next one starts again
		}
	}
	if m.ctx.Err() == nil { // or else nobody may have asked for a match yet
		guest.Audited()
	}
	return actual, err
}

// auditing keeps the agent from saying that it cannot vouch for a move of the desktop, until done is called.
func (m *Mover) auditing(name string) (done func()) {
	end := func() {}
	m.cfg.Site.Do(func() { end = m.cfg.Site.Agent.Auditing(name) })
	return func() {
		if m.ctx.Err() == nil { // or else the next daemon may yet make the audit
			m.cfg.Site.Do(end)
		}
	}
}

// ResumeAudits makes those that an earlier daemon left undone. It is called before the agent starts, which kills such guests.
func (m *Mover) ResumeAudits() {
	for _, guest := range m.cfg.Machines.Sealed() {
		m.ResumeAudit(guest)
	}
}

// ResumeAudit does so for one guest, if it is sealed. It is called before the agent is given that.
func (m *Mover) ResumeAudit(guest *machine.Machine) {
	seal, sealed := guest.Sealed()
	if !sealed {
		return
	}
	release, ok := guest.Hold()
	if !ok {
		return
	}
	full, from := m.hashes.expect(seal.Name, seal.MoveID), guest.Epoch()
	done := m.auditing(seal.Name)
	m.running.Go(func() {
		defer release()
		defer done()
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
