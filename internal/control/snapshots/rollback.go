package snapshots

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	rollbackBlocks = 512 // in one write
	rollbackPoll   = 100 * time.Millisecond

	// RollbackPatience is how long a host keeps a desktop stopped for a snapshot that it cannot get. It then leaves the disk as it was.
	RollbackPatience = time.Minute
)

// ErrTooManyUndos refuses a rollback whose undo there is no place for.
var ErrTooManyUndos = fmt.Errorf("keeps the disks from before %d rollbacks, which is the most: first delete an undo snapshot that is not needed", MostUndos)

// ErrIfNoRollback says why the user of a desktop that this node hosts, or else an operator, may begin no rollback now. The catalog is a fresh one.
// An operator may on a node that is short of space, as when a guest has just spoilt its whole disk.
func (s *Shelf) ErrIfNoRollback(name string, found *Catalog, byUser bool) error {
	d := s.node.State().Desktop(name)
	if d.RollingBack() {
		return nil
	}
	if err := s.node.State().ErrIfDiskMayBeStale(d); err != nil { // the order would wait for as long, and then take its sender by surprise
		return fmt.Errorf("desktop %s cannot be rolled back yet: %w", name, err)
	}
	if err := found.errIfNoUndo(d, byUser); err != nil || !byUser {
		return err
	}
	return s.errIfNoRoom(d, byUser)
}

func (c *Catalog) errIfNoUndo(d *ledger.Desktop, byUser bool) error {
	if c.count(Undo, byUser, d) >= MostUndos {
		return fmt.Errorf("desktop %s %w", d.Name, ErrTooManyUndos)
	}
	return nil
}

// A rollback is one writer's part in the one that the ledger has. Each stage can be done again, so any later host carries on.
type rollback struct {
	*curator
	epoch  cluster.Epoch
	writer *replica.Writer
	giveUp clock.Time
	from   ID
	reader *archive.Reader // of that
}

// rollBack begins this node's part, if that is due.
func (c *curator) rollBack() {
	if c.rollback != nil || !c.record().RollingBack() {
		return
	}
	if w := c.port.Writer(c.Name); w == nil {
		c.alarm.In(takePoll * 4)
	} else {
		c.rollback = &rollback{curator: c, epoch: c.record().Epoch, writer: w, giveUp: c.node.Now().Add(RollbackPatience)}
		c.list(c.rollback.advance)
	}
}

// current reports whether the writer still is. If not, it ends this part.
func (r *rollback) current() bool {
	if !r.over() && r.record().Epoch == r.epoch && r.port.Writer(r.Name) == r.writer && r.cfg.Folders.Replica(r.Name) != nil {
		return true
	}
	r.closeReader()
	r.rollback = nil
	r.alarm.In(0)
	return false
}

func (r *rollback) closeReader() {
	if r.reader != nil {
		r.node.Loop.Go(r.reader.Close, func() {})
	}
	r.reader = nil
}

// again looks once more after a wait, which grows while nothing is gained.
func (r *rollback) again() {
	r.closeReader()
	waited := RollbackPatience - r.giveUp.Sub(r.node.Now())
	r.node.Loop.After(min(rollbackPoll+waited/8, RollbackPatience/8), func() { r.list(r.advance) })
}

func (r *rollback) advance(found *Catalog) {
	if !r.current() {
		return
	}
	plan, late := r.record().Rollback, r.node.Now() > r.giveUp
	to, undo := ID(plan.To), ID(plan.Undo)
	twice := func(id ID) bool { return len(found.Sound(id, r.node.Site())) >= 2 }
	own := func(id ID) bool { return slices.Contains(found.Sound(id, r.node.Site()), r.node.Self.Node) }
	switch _, saved := found.Find(undo); {
	case plan.Stage == ledger.Rewriting && own(to):
		r.open(to, ledger.RolledBack)
	case plan.Stage == ledger.Rewriting && late && r.Holds(r.Desktop, undo):
		r.open(undo, ledger.Abandoned)
	case plan.Stage == ledger.Rewriting:
		r.again()
	case twice(undo) && twice(to) && own(to):
		r.reach(ledger.Rewriting)
	case late:
		r.reach(ledger.Abandoned)
	case !saved:
		r.take(Snapshot{ID: undo, Kind: Undo, By: plan.By}, func(error) { r.again() })
	default:
		r.again()
	}
}

func (r *rollback) reach(stage ledger.RollbackStage) {
	r.closeReader()
	r.node.Propose(ledger.AdvanceRollback{Name: r.Name, Epoch: r.epoch, Stage: stage}, func(error) {
		r.giveUp = r.node.Now().Add(RollbackPatience)
		r.list(r.advance)
	})
}

// open finds the blocks in which the disk differs from a snapshot. A disk that has grown since keeps its size.
func (r *rollback) open(id ID, end ledger.RollbackStage) {
	own := r.cfg.Folders.Replica(r.Name)
	if !own.Idle() || !r.writer.Drained() {
		r.again()
		return
	}
	disk := own.Tree()
	r.Read(r.Desktop, id, func(reader *archive.Reader, err error) {
		if r.from, r.reader = id, reader; err != nil {
			r.again()
			return
		}
		var differing []page.Number
		r.node.Loop.Go(func() {
			differing = slices.Collect(hashtree.Diff(disk, archive.Resized(reader.Tree(), disk.Pages())))
		}, func() { r.write(differing, end) })
	})
}

func (r *rollback) write(left []page.Number, end ledger.RollbackStage) {
	switch {
	case !r.current():
		return
	case len(left) == 0:
		r.reach(end)
		return
	case r.space.Short(): // as for any other write
		r.node.Loop.After(rollbackPoll, func() { r.write(left, end) })
		return
	}
	var blocks []store.Block
	var err error
	r.node.Loop.Go(func() { blocks, err = r.reader.Get(left[:min(len(left), rollbackBlocks)]) }, func() {
		if r.Failed(r.Desktop, r.from, err); err != nil {
			r.again()
		} else if r.current() {
			r.writer.Write(blocks, false, func(err error) {
				if err != nil {
					r.again()
				} else {
					r.node.Loop.After(0, func() { r.write(left[len(blocks):], end) })
				}
			})
		}
	})
}
