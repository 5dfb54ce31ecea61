package sim

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	diskPages     = 300
	desktopMemory = 1 << 30
	ampleRoom     = 4096 // desktops

	// failoverWithin is how long after failover_after a desktop must be running again.
	failoverWithin = 4 * time.Second

	// mustRecord allows for a daemon that knows when a stop began only to within a renewal of its lease.
	mustRecord = handoff.MaxFreeze + consensus.Renewal
)

// A desktop is what one desktop's processes have seen, on whichever nodes, and the judge of it.
type desktop struct {
	attended bool // its user is connected

	w        *world
	name, id string
	layers   []page.Hash

	processes []*process
	last      *process // to have run
	epoch     cluster.Epoch
	memory    uint64
	stoppedAt time.Duration
	boots     int
	lapses    int // of its lease

	disk history
	past past
	slumber
	reader *process // the last to have read the disk
	writes int      // acknowledged
	idle   bool     // its user types, but nothing is written

	// limit bounds each stop, and each wait for the disk, unless the world is stormy.
	limit   time.Duration
	longest time.Duration // stop
	owner   *node
	inDoubt bool // READY has left and RELEASE has not arrived

	unseen     bool          // it last stopped with its whole machine, which no daemon can tell from a pause of its own
	unrecorded time.Duration // when its last stop began that operators must be shown

	record  *ledger.Desktop // the newest of the site that owns it; nil until it is granted its name
	index   uint64          // of record, in that site's log
	deleted bool

	yielded map[cluster.Site][]cluster.Epoch // in which a site's ledger had it, when a plan said that it has left and that its disks there are set aside
	exposed bool                             // the nodes that are gone may have had writes that no other has
	atRisk  bool                             // an operator has accepted that it may lose writes
	givenUp bool                             // or has discarded it

	forgottenOn []*node // whose snapshots a script has kept every ledger from knowing of
}

func (w *world) desktop(name, id string) *desktop {
	d := w.byID[id]
	if d == nil {
		d = &desktop{w: w, name: name, id: id, disk: newHistory(), idle: w.think == 0, limit: handoff.MaxFreeze}
		w.desktops, w.byID[id] = append(w.desktops, d), d
	}
	return d
}

func (d *desktop) spec() ledger.Spec {
	return ledger.Spec{ID: d.id, Layers: d.layers, MemoryBytes: desktopMemory, DiskBytes: diskPages * page.Size}
}

func (d *desktop) exists() bool { return d.record != nil && !d.deleted }

// running returns the process that runs now, or nil.
func (d *desktop) running() *process {
	if d.last != nil {
		if d.last.update(); d.last.running {
			return d.last
		}
	}
	return nil
}

func (d *desktop) started(p *process) {
	w := d.w
	if w.logf(p.node, "RUNS %v", p); p.node.daemon != nil {
		d.goesBack(p.node.daemon)
	}
	if p != d.last && d.running() != nil {
		w.failf("C1: %v runs beside %v", p, d.last)
	}
	if (p == d.last) != (p.epoch == d.epoch) || p.epoch < d.epoch {
		w.failf("C2: %v runs after %v, which had epoch %d", p, d.last, d.epoch)
	}
	if d.record != nil && d.record.Deletion != nil && p.epoch == d.record.Epoch {
		w.failf("%v runs, and is deleted", p)
	}
	if p.memory != 0 && p.memory != d.memory {
		w.failf("C3: %v continues from a stale image", p)
	}
	if d.checkWaking(p); d.last != nil && !d.shutDown() {
		if p.memory == 0 && d.voided != d.memory && !slices.ContainsFunc(d.processes, d.lostMemory) {
			w.failf("C5: %v boots, though no host of its memory crashed or was long silent", p)
		}
	}
	if d.last != nil && !d.shutDown() && !d.dozed {
		d.longest = max(d.longest, w.now-d.stoppedAt)
		d.waited("was stopped", d.stoppedAt)
		if w.now-d.stoppedAt > mustRecord && !w.stormy && !d.unseen {
			d.unrecorded = d.stoppedAt
		}
	}
	if p.memory == 0 {
		d.boots++
	}
	d.last, d.epoch, d.owner, d.inDoubt, d.dozed = p, p.epoch, p.node, false, d.record != nil && d.record.Dozing()
	d.touch(p)
	d.processes = slices.DeleteFunc(d.processes, (*process).Exited)
}

// shutDown reports whether an order to stop the desktop was under way in the life of its last process, which has ended or been saved.
// A node that lags may create that process after the answer, in an epoch that the order had already ended.
func (d *desktop) shutDown() bool {
	return (d.last.exited || d.dozed) && slices.ContainsFunc(d.w.orders, func(o *order) bool {
		stops := d.trashedBy(o) || d.rolledBackBy(o) || o.command == ledger.Command(ledger.SetPower{Name: d.name})
		return stops && (!o.done || o.doneAt >= d.last.created || o.stopped == d && o.epoch > d.last.epoch)
	})
}

// lostMemory reports whether p held the desktop's memory, and met a fault that memory need not survive.
func (d *desktop) lostMemory(p *process) bool {
	held := d.woken <= d.epoch || p.epoch >= d.woken // a save had taken the place of any earlier process
	return p.memory == d.memory && held && (p.doomed || p.node.trouble.marooned || p.node.revocableSince(p.created))
}

func (d *desktop) stopped(p *process, at time.Duration) {
	d.w.logf(p.node, "STOPS %v, at %.4f", p, at.Seconds())
	d.stoppedAt, d.unseen = at, p.node.frozen
}

func (d *desktop) touch(p *process) {
	p.memory = d.w.next()
	d.memory = p.memory
}

func (d *desktop) waited(how string, since time.Duration) {
	if length := d.w.now - since; length > d.limit && !d.w.stormy {
		d.w.failf("C4: %s %s for %v, and the limit is %v", d.name, how, length, d.limit)
	}
}

func (d *desktop) answered(p *process, r *request) {
	if r.write != nil {
		if err := d.disk.acknowledged(r.write); err != nil {
			d.w.failf("C2: %v: %w", p, err)
		}
		d.writes++
		d.noteDisk()
	}
	if p == d.last && !p.exited {
		d.waited("waited for its disk", r.began)
	}
}

func (d *desktop) read(p *process, content []store.Block) {
	if p != d.last || p.exited {
		return // it will never act on the answer
	}
	if d.atRisk && d.reader != p {
		d.disk, d.atRisk = historyOf(content), false
	}
	d.reader = p
	for i, got := range content {
		if p.writing(i) {
			continue
		}
		if err := d.disk.read(i, got); err != nil {
			d.w.failf("C3: %v: %w", p, err)
		}
	}
}

// observe notes a record that a daemon has applied.
func (w *world) observe(by *daemon, rec *ledger.Desktop) {
	w.traceRecord(by, rec)
	if part := brokenPart(rec); part != "" {
		w.failf("the record of %s on %s breaks the invariant of its %s: %+v", rec.Name, by.node, part, *rec)
	}
	d, index := w.byID[rec.Spec.ID], by.agent.State().Index
	if d != nil {
		d.goesBack(by)
	}
	if old := w.named(rec.Name); old != nil && rec.Epoch > old.record.Epoch {
		// A snapshot can take a daemon past a deletion, to the name's next desktop.
		if old == d && rec.Presence == ledger.Deleted || old != d && by.site == old.record.Site {
			old.vanished()
			w.noteErasures(by)
		}
	}
	switch {
	case d == nil:
	case rec.Presence != ledger.Resident:
	case rec.Held && d.record != nil && rec.Site != d.record.Site && rec.Unproven <= d.record.Epoch: // a stale copy takes epochs in failovers, and runs in none
	case d.record == nil:
		if w.named(d.name) != nil {
			w.failf("two desktops are named %s", d.name)
		}
		w.holders[d.name] = d
		fallthrough
	case rec.Epoch > d.record.Epoch || rec.Site == d.record.Site && index > d.index:
		d.record, d.index = rec, index
		d.followRollback()
		d.followSleep()
	}
}

// named returns the desktop that has the name now, or nil.
func (w *world) named(name string) *desktop {
	if d := w.holders[name]; d != nil && d.exists() {
		return d
	}
	return nil
}
