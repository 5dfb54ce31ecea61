package sim

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A past is what a desktop's disk may have been at each time, by which its snapshots are judged.
type past struct {
	disks      []datedDisk
	snapshots  []*knownSnapshot
	rollback   ledger.Rollback // as last seen
	rolledBack uint64          // the Undo of the last rollback that has ended
}

type datedDisk struct {
	since time.Time
	disk  history
}

// A knownSnapshot is one that the world has seen on some node.
type knownSnapshot struct {
	snapshots.Snapshot
	content []store.Block
	safe    bool // it has been on two nodes
	forfeit bool // an operator has deleted it, or has lost the only site that had it
}

func (d *desktop) noteDisk() {
	if d.w.schedule != (snapshots.Schedule{}) {
		d.past.disks = append(d.past.disks, datedDisk{wall(d.w.now), d.disk.clone()})
	}
}

func (p *past) snapshot(id snapshots.ID) *knownSnapshot {
	if i := slices.IndexFunc(p.snapshots, func(s *knownSnapshot) bool { return s.ID == id }); i >= 0 {
		return p.snapshots[i]
	}
	return nil
}

func (d *desktop) rolledBackBy(o *order) bool {
	c, ok := o.command.(ledger.RollBack)
	return ok && c.Name == d.name
}

// followRollback holds the disk to exactly its snapshot, from the moment that a rollback has ended.
func (d *desktop) followRollback() {
	r, was := d.record.Rollback, d.past.rollback
	if d.past.rollback = r; was.Stage != 0 && was.Stage < ledger.RolledBack && r.Undo != was.Undo { // it ended in the very entry that began another
		for _, o := range d.w.orders {
			if c, _ := o.command.(ledger.RollBack); d.rolledBackBy(o) && (c.To == was.To || !o.done) && d.past.snapshot(snapshots.ID(c.To)) != nil {
				for i, wr := range historyOf(d.past.snapshot(snapshots.ID(c.To)).content) {
					d.disk[i] = append(d.disk[i], wr...)
				}
			}
		}
		d.noteDisk()
	}
	if r.Stage == ledger.RolledBack && r.Undo != d.past.rolledBack {
		d.w.logf("world", "%s has been rolled back", d.name)
		d.disk, d.past.rolledBack = historyOf(d.past.snapshot(snapshots.ID(r.To)).content), r.Undo
		d.noteDisk()
	}
}
