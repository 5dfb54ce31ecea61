package site

import (
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// diskQueue is the part of a desktop that admits requests to its disk.
type diskQueue struct {
	held    []diskRequest // until the desktop has a writer and a lease, and no cutover blocks them
	stalled clock.Time    // the end of the last wait that was recorded

	acknowledged store.Position
}

type diskRequest struct {
	epoch cluster.Epoch
	run   func(*replica.Writer) // with nil once the epoch is over
}

// Write stores blocks in the given epoch, and calls done once they are acknowledged (D1).
// It waits through anything that the epoch may outlive, and otherwise fails with replica.ErrFenced.
// More is as in replica.Writer.Write.
func (a *Agent) Write(name string, epoch cluster.Epoch, blocks []store.Block, more bool, done func(error)) {
	start := a.now()
	a.request(name, epoch, func(w *replica.Writer) {
		if w == nil || a.desktops[name].diskIsSaved() {
			done(replica.ErrFenced)
			return
		}
		d, at := a.desktops[name], w.Next()
		w.Write(blocks, more, func(err error) {
			if err == nil {
				d.disk.acknowledged = at
			}
			if err == nil && start >= d.disk.stalled && a.now().Sub(start) > handoff.MaxFreeze {
				if d.disk.stalled = a.now(); d.unleased() { // which the next renewal ends
					a.holdStalls()
				}
				d.stalled(a.now().Sub(start), writeWaited)
			}
			if err == nil && (!a.Current() || d.cutOff() || d.stilled()) { // it has outlasted a lease
				a.Readable(name, epoch, false, func(_ *replica.Replica, err error) { done(err) })
			} else {
				done(err)
			}
			if d.departure != nil {
				d.reconcile()
			}
		})
	})
}

// Acknowledged returns the last record that the writer of a desktop's disk has had acknowledged, which covers all that can be read. It is zero before the first.
func (a *Agent) Acknowledged(name string) ledger.Bookmark {
	if d := a.desktops[name]; d != nil && d.writer() != nil && d.writer().Term() == d.disk.acknowledged.Term {
		return ledger.Bookmark{Branch: d.record.Lineage.Tip(), At: d.disk.acknowledged}
	}
	return ledger.Bookmark{}
}

// Readable calls done with the replica once it shows the disk of the given epoch and nothing
// older, waiting as Write does. A retiring process may go on reading the disk that it left.
func (a *Agent) Readable(name string, epoch cluster.Epoch, retiring bool, done func(*replica.Replica, error)) {
	if d := a.desktops[name]; retiring && d != nil && d.retiring != nil && d.retiring.Epoch() == epoch && d.held.Replica() != nil {
		done(d.held.Replica(), nil)
		return
	}
	a.request(name, epoch, func(w *replica.Writer) {
		if w == nil {
			done(nil, replica.ErrFenced)
		} else {
			done(a.desktops[name].held.Replica(), nil)
		}
	})
}

func (a *Agent) request(name string, epoch cluster.Epoch, run func(*replica.Writer)) {
	d := a.desktops[name]
	if d == nil {
		run(nil)
		return
	}
	d.disk.held = append(d.disk.held, diskRequest{epoch, run})
	d.syncDisk()
	d.enlist()
}

func (d *desktop) syncDisk() {
	for len(d.disk.held) > 0 {
		r, w := d.disk.held[0], d.writer()
		switch {
		case r.epoch != d.owned() && !d.mayHold(r.epoch):
			w = nil
		case r.epoch != d.owned() || !d.diskAnswers():
			return
		}
		d.disk.held = d.disk.held[1:]
		r.run(w)
	}
	if w := d.writer(); w != nil && !w.Drained() && d.departure != nil && d.departure.frozen {
		w.Advance() // writes that wait for this node's disk may now be spilled
	}
}

// diskAnswers reports whether the disk may be read and written now (M3, R10, N5).
func (d *desktop) diskAnswers() bool {
	w := d.writer()
	return w != nil && w.Term() == d.opened && !d.writesBlocked() && d.agent.Current() && !d.cutOff() && !d.stilled() &&
		d.agent.ledger.ErrIfDiskMayBeStale(d.record) == nil
}

// writesBlocked reports whether the disk must stay as it was at the pause (M3).
func (d *desktop) writesBlocked() bool {
	if p := d.departure; p != nil && p.source != nil {
		return p.frozen && p.blocked
	}
	return d.frozen()
}

// Feed writes blocks to the standby that this node keeps in the given term.
// It fails with replica.ErrFenced once it no longer does, or while an attempt has sealed the standby.
func (a *Agent) Feed(name string, term store.Term, blocks []store.Block, done func(error)) {
	if r := a.Standby(name, term); r != nil && !a.desktops[name].sealed() {
		r.Writer().Write(blocks, false, done)
	} else {
		done(replica.ErrFenced)
	}
}

// Standby returns the replica that this node keeps in the given term of the ledger, if it is ready to be fed.
func (a *Agent) Standby(name string, term store.Term) *replica.Replica {
	d := a.desktops[name]
	if d == nil || !d.record.KeptBy(a.cfg.Self) || d.record.Term != term || d.arrived() || d.writer() == nil || a.ledger.Orphaned(d.record) {
		return nil
	}
	return d.held.Replica()
}

// KeepCheckpoint has the standby that this node keeps in the term take a checkpoint, if it has that disk now.
func (a *Agent) KeepCheckpoint(name string, term store.Term, c ledger.Checkpoint) {
	if a.Standby(name, term) != nil {
		a.desktops[name].held.SpreadCheckpoint(c)
		a.desktops[name].reconcile()
	}
}

// Replica returns this node's copy of a desktop's disk, or nil if it has none that is usable.
func (a *Agent) Replica(name string) *replica.Replica { return a.folders.Replica(name) }
