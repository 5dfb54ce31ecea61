package copies

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	rollbackBlocks = 512 // in one write
	rollbackPoll   = 50 * time.Millisecond

	// rollbackPatience is how long the replicas may keep a rollback waiting.
	rollbackPatience = 10 * time.Second
)

// ErrNoCheckpoint means that a node cannot supply the checkpoint that was asked for. Another may.
var ErrNoCheckpoint = errors.New("has no sound copy of the checkpoint")

// A rollback puts an orphaned standby's disk back to its keeper's checkpoint.
type rollback struct {
	*Holding
	term     store.Term
	from     ledger.Checkpoint
	snapshot *store.Store
	root     page.Hash // of its blocks, in a disk of the present size
	giveUp   clock.Time
	done     func(ledger.Recover, error)
}

// RollBack makes the replicas of a standby that this node has adopted hold the checkpoint with the given root.
// It calls done with the command that says so (R3). The checkpoint stays, so it can be done again after any failure.
//
// With onlySound, it reads every block first, and refuses if one has rotted. Otherwise it tries to piece a sound copy together from its own and its neighbours', and goes on in any case.
func (f *Folders) RollBack(name, id string, root page.Hash, onlySound bool, done func(ledger.Recover, error)) {
	f.rollBackBy(f.node.Now().Add(rollbackPatience), name, id, root, onlySound, done)
}

func (f *Folders) rollBackBy(giveUp clock.Time, name, id string, root page.Hash, onlySound bool, done func(ledger.Recover, error)) {
	h := f.holdings[name]
	opening := f.node.State().Desktop(name).KeptBy(f.node.Self) && (h == nil || !h.checkpoints.loaded || h.replica == nil || !h.Fits())
	if opening && f.node.Now() < giveUp { // as it is for another size
		f.node.Loop.After(rollbackPoll, func() { f.rollBackBy(giveUp, name, id, root, onlySound, done) })
		return
	}
	if opening || h != nil && (h.checkpoints.busy || !h.checkpoints.loaded) {
		done(ledger.Recover{}, fmt.Errorf("the checkpoint of desktop %s is in use: %w", name, ledger.ErrStale))
		return
	}
	c, ok := f.Checkpoint(name, id)
	if !ok || c.Root != root || h.checkpoints.kept.DiskBytes > h.diskBytes {
		done(ledger.Recover{}, fmt.Errorf("node %s %w of desktop %s", f.node.Self.Node, ErrNoCheckpoint, name))
		return
	}
	r := &rollback{Holding: h, term: h.record.Term, from: c, done: done}
	if onlySound {
		r.open(true)
	} else {
		h.borrow(*h.checkpoints.kept, h.record.Copies(), func(error) { r.open(false) })
	}
}

func (r *rollback) open(verify bool) {
	open := r.snapshotOpener()
	r.checkpoints.busy = true
	r.read(func() (err error) {
		if r.snapshot, err = open(); err != nil {
			return err
		}
		r.root = r.snapshot.Tree().Root()
		var blocks []store.Block
		for next, last := page.Number(0), !verify; !last && err == nil; {
			if blocks, last, err = readPart(r.snapshot, next); len(blocks) > 0 {
				next = blocks[len(blocks)-1].Number + 1
			}
		}
		return err
	}, r.step)
}

// read reads the snapshot off the loop, and goes on if it could.
func (r *rollback) read(work func() error, then func()) {
	var err error
	r.node.Loop.Go(func() { err = work() }, func() {
		if r.giveUp = r.node.Now().Add(rollbackPatience); err != nil {
			r.end(ledger.Recover{}, fmt.Errorf("node %s %w of desktop %s: %w", r.node.Self.Node, ErrNoCheckpoint, r.name, err))
		} else {
			then()
		}
	})
}

func (r *rollback) current() bool {
	rec := r.record
	return r.node.State().Orphaned(rec) && rec.Recovery == nil && rec.KeptBy(r.node.Self) && rec.Term == r.term
}

func (r *rollback) step() {
	switch ready := r.desktop.Writer() != nil && r.desktop.Writer().Drained() && r.replica.Idle(); {
	case !r.current():
		r.end(ledger.Recover{}, fmt.Errorf("the recovery of desktop %s was %w", r.name, ledger.ErrStale))
	case ready && !r.replica.Holds(r.root):
		r.write()
	case ready && !r.desktop.Writer().Copying() && len(r.level()) >= 2:
		recovery := ledger.Recovery{Checkpoint: r.from, Floor: r.replica.Stamp().Position}
		r.end(ledger.Recover{Sighting: r.record.Sighting(), Recovery: recovery, Term: r.term, Replicas: r.level()}, nil)
	case r.node.Now() >= r.giveUp:
		r.end(ledger.Recover{}, fmt.Errorf("site %s %w that hold the disk of desktop %s", r.node.Site(), ledger.ErrDegraded, r.name))
	default:
		r.node.Loop.After(rollbackPoll, r.step)
	}
}

// level returns the listed replicas that are in step, this one first.
func (r *rollback) level() []cluster.Member {
	return slices.DeleteFunc(r.desktop.InStep(), func(m cluster.Member) bool { return !slices.Contains(r.record.Replicas, m) })
}

func (r *rollback) write() {
	var blocks []store.Block
	held := r.replica.Tree()
	r.read(func() (err error) {
		blocks, err = r.snapshot.Changes(held, rollbackBlocks)
		return err
	}, func() {
		if w := r.desktop.Writer(); w != nil && r.current() {
			w.Write(blocks, false, func(error) { r.node.Loop.After(0, r.step) })
		} else {
			r.step()
		}
	})
}

func (r *rollback) end(c ledger.Recover, err error) {
	r.withCheckpoints(func(string) error {
		if r.snapshot == nil {
			return nil
		}
		return r.snapshot.Close()
	}, func(error) { r.done(c, err) })
}
