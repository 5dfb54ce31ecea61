package site

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/saves"
)

// dozeWithin is how long a process stays paused for its memory to be saved, which may have to wait for other desktops'.
const dozeWithin = 30 * time.Minute

// doze is the part of a desktop that saves its memory (Z1).
type doze struct {
	index   uint64 // of the doze that this daemon has paused the process for
	by      clock.Time
	failure error

	// written is set while the memory is on this node's disk, and the ledger has yet to be told on which disk of the desktop it may run.
	written func(disk page.Hash, err error)
	sealed  bool // from then on
}

// Saves returns the node's part in keeping sleepers' memory.
func (a *Agent) Saves() *saves.Keeper { return a.saves }

// resting reports whether the process must not run, since its memory is being saved or has a save that is not void yet (Z1, Z3).
func (d *desktop) resting() bool { return d.record.Dozing() || d.record.Save != nil }

// diskIsSaved reports whether the disk must stay as it is, for a save.
func (d *desktop) diskIsSaved() bool { return d.doze.sealed || d.record.Save != nil }

func (d *desktop) syncDoze() {
	rec, z := d.record, &d.doze
	dozing := rec.Dozing() && rec.HostedBy(d.agent.cfg.Self) && d.machine != nil
	if d.resting() {
		d.pausedBy = 0 // no user waits
	}
	if z.index != 0 && (!dozing || z.index != rec.Doze.Index) {
		written := z.written
		if *z = (doze{}); written != nil {
			written(page.Absent, ledger.ErrStale)
		}
	}
	if !dozing {
		return
	}
	if z.index == 0 {
		z.index, z.by = rec.Doze.Index, d.agent.now().Add(dozeWithin)
		if d.machine.Pause(); rec.Save == nil {
			d.save()
		}
	}
	if root, ok := d.stillDisk(); ok && z.written != nil {
		written := z.written
		z.written, z.sealed = nil, true
		written(root, nil)
	}
	if d.alarm.By(z.by); d.agent.now() >= z.by {
		z.failure, z.by = cmp.Or(z.failure, fmt.Errorf("it took over %v", dozeWithin)), d.agent.now().Add(dozeWithin)
	}
	if z.failure != nil {
		d.propose(ledger.FailDoze{Name: d.name, Doze: z.index, Why: fmt.Sprintf("%s could not save its memory: %v", d.agent.cfg.Self.Node, z.failure)})
	} else if z.written != nil {
		d.alarm.In(retryProposal)
	}
}

// stillDisk returns the root of the disk, if every write to it has been acknowledged.
func (d *desktop) stillDisk() (_ page.Hash, ok bool) {
	if w := d.writer(); w == nil || w.Term() != d.opened || !w.Drained() || len(d.disk.held) > 0 || !d.held.Replica().Usable() {
		return page.Absent, false
	}
	return d.held.Replica().Tree().Root(), true
}

func (d *desktop) save() {
	rec, m, index := d.record, d.machine, d.doze.index
	current := func() bool { return d.doze.index == index }
	d.agent.saves.Add(d.name, func(done func(saves.Key, ledger.Command, error)) {
		if !current() {
			done(saves.Key{}, nil, ledger.ErrStale)
			return
		}
		d.agent.cfg.Saves.Write(rec, m, func(memory page.Hash, err error) {
			key := saves.Key{Name: d.name, ID: rec.Spec.ID, Root: memory}
			if err != nil || !current() {
				done(key, nil, cmp.Or(err, ledger.ErrStale))
				return
			}
			d.doze.written = func(disk page.Hash, err error) {
				done(key, ledger.Saved{Name: d.name, Doze: index, Save: ledger.Save{Memory: memory, Disk: disk, Accelerator: string(m.Config().Accelerator), Epoch: rec.Epoch}}, err)
			}
			d.reconcile()
		})
	}, func(err error) {
		if err != nil && current() {
			d.doze.failure = err
			d.alarm.In(0)
		}
	})
}

// mayWake reports whether the disk is the one on which the save may run. If it is another, the save is given up (Z3).
func (d *desktop) mayWake() bool {
	root, still := d.stillDisk()
	if !still {
		d.alarm.In(retryProposal)
	} else if root != d.record.Save.Disk {
		d.propose(ledger.LoseSave{Name: d.name, Changed: d.record.Bed.Changed, Cause: "its disk was not the one that it went to sleep on"})
	}
	return still && root == d.record.Save.Disk
}

// noteUnloaded follows a failure to make a process for the desktop as it was in rec.
func (d *desktop) noteUnloaded(rec *ledger.Desktop, err error) {
	if errors.Is(err, saves.ErrGone) {
		d.propose(ledger.LoseSave{Name: d.name, Changed: rec.Bed.Changed, Cause: saves.ErrGone.Error()})
	}
}
