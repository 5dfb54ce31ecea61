package snapshots

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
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
	// The time begins again whenever another of its rollbacks gets on, since they all wait in the same queues.
	RollbackPatience = time.Minute

	// roomPatience lets nodes drop scheduled snapshots and standbys, before a rollback that has run out of room goes back.
	roomPatience = 15 * time.Second

	// leaveAfter lets a full host hear of peers that filled with it, and bring them level. The failover would choose a host that is ahead again.
	leaveAfter = 2 * time.Second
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

	left       difference // from that
	wrote      clock.Time // last
	weighed    bool       // it has tried to find that
	retreating bool       // to the undo
}

// rollBack begins this node's part, if that is due.
func (c *curator) rollBack() {
	if c.rollback != nil || !c.record().RollingBack() {
		c.writerless = 0
		return
	}
	if w := c.port.Writer(c.Name); w == nil {
		c.awaitWriter()
	} else {
		c.rollback = &rollback{curator: c, epoch: c.record().Epoch, writer: w, giveUp: c.node.Now().Add(RollbackPatience)}
		c.list(c.rollback.advance)
	}
}

// awaitWriter gives up a rollback that has yet to write, if the disk long takes no writes. That needs only the ledger.
func (c *curator) awaitWriter() {
	rec, now := c.record(), c.node.Now()
	c.alarm.In(takePoll * 4)
	c.leaveIfFull()
	if c.writerless = cmp.Or(c.writerless, now); rec.Rollback.Stage == ledger.Saving && now.Sub(max(c.writerless, c.advanced)) > RollbackPatience {
		c.writerless = now
		c.node.Propose(ledger.AdvanceRollback{Name: c.Name, Epoch: rec.Epoch, Stage: ledger.Abandoned}, nil)
	}
}

// leaveIfFull lets another replica finish the rollback. No move can take a disk that is a mixture.
func (c *curator) leaveIfFull() {
	switch epoch := c.record().Epoch; {
	case !c.space.Short():
		c.fullIn = 0
	case c.fullIn != epoch:
		c.fullIn, c.fullSince = epoch, c.node.Now()
	case c.node.Now().Sub(c.fullSince) >= leaveAfter:
		c.port.Cramped(c.Name)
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
	r.leaveIfFull()
	plan, late := r.record().Rollback, r.node.Now() > max(r.giveUp, r.advanced.Add(RollbackPatience))
	to, undo := ID(plan.To), ID(plan.Undo)
	twice := func(id ID) bool { return len(found.Sound(id, r.node.Site())) >= 2 }
	own := func(id ID) bool { return slices.Contains(found.Sound(id, r.node.Site()), r.node.Self.Node) }
	switch _, saved := found.Find(undo); {
	case plan.Stage == ledger.Rewriting && (r.retreating || late && !own(to)) && r.Holds(r.Desktop, undo):
		r.retreating = true
		r.open(undo, r.write)
	case plan.Stage == ledger.Rewriting && own(to):
		r.retreating = to == undo
		r.open(to, r.write)
	case plan.Stage == ledger.Rewriting:
		r.again()
	case twice(undo) && twice(to) && own(to) && (!late || !r.weighed):
		r.weighed = true
		r.open(to, r.begin)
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
		if r.giveUp = r.node.Now().Add(RollbackPatience); stage != ledger.Abandoned {
			r.advanced = r.node.Now()
		}
		r.list(r.advance)
	})
}

// open finds the blocks in which the disk differs from a snapshot.
func (r *rollback) open(id ID, then func()) {
	own := r.cfg.Folders.Replica(r.Name)
	if !own.Idle() || !r.writer.Drained() {
		r.again()
		return
	}
	disk := own.Tree().Clone()
	r.Read(r.Desktop, id, func(reader *archive.Reader, err error) {
		if r.from, r.reader = id, reader; err != nil {
			r.again()
			return
		}
		var d difference
		r.node.Loop.Go(func() { d = differ(disk, reader) }, func() {
			if r.left, r.wrote = d, r.node.Now(); r.current() {
				then()
			}
		})
	})
}

// begin is the last look at the room while the disk is as it was. Other rollbacks may have taken it since the order.
func (r *rollback) begin() {
	if r.errIfUnfitting(r.left.bytes(), false) == nil {
		r.reach(ledger.Rewriting)
	} else {
		r.left = difference{}
		r.reach(ledger.Abandoned)
	}
}

// write makes the holes last, since going back would have to fill them again. Going back, it makes them first, which frees room.
func (r *rollback) write() {
	switch {
	case !r.current():
	case len(r.left.holes) > 0 && (r.retreating || len(r.left.data) == 0):
		r.put(&r.left.holes)
	case len(r.left.data) == 0 && r.from != ID(r.record().Rollback.To):
		r.reach(ledger.Abandoned)
	case len(r.left.data) == 0:
		r.reach(ledger.RolledBack)
	case r.hasRoom():
		r.spend(int64(min(len(r.left.data), rollbackBlocks)) * page.Size)
		r.put(&r.left.data)
	case !r.retreating && r.node.Now().Sub(r.wrote) > roomPatience && r.Holds(r.Desktop, ID(r.record().Rollback.Undo)):
		r.node.Log.Warn("a rollback has run out of disk space, and puts the disk back as it was", "desktop", r.Name)
		r.retreating = true
		r.again()
	default:
		r.leaveIfFull()
		r.node.Loop.After(rollbackPoll, r.write)
	}
}

// put writes the first of some blocks, and takes them off their list.
func (r *rollback) put(list *[]page.Number) {
	var blocks []store.Block
	var err error
	numbers, reader := (*list)[:min(len(*list), rollbackBlocks)], r.reader
	r.node.Loop.Go(func() { blocks, err = reader.Get(numbers) }, func() {
		if r.Failed(r.Desktop, r.from, err); err != nil {
			r.again()
		} else if r.current() {
			r.writer.Write(blocks, false, func(err error) {
				if err != nil {
					r.again()
					return
				}
				*list, r.wrote = (*list)[len(blocks):], r.node.Now()
				r.measure(r.write)
			})
		}
	})
}
