package snapshots

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	// A take looks this often whether the writes that it waits for have ended, and for this long.
	takePoll     = 5 * time.Millisecond
	takePatience = 5 * time.Second

	// mostTaking bounds the scheduled snapshots that a node takes at once.
	mostTaking = 8

	// lastPart is the part of a period that is left when its snapshot no longer waits for a checkpoint.
	lastPart = 8
)

// The reasons for which a snapshot is not taken.
var (
	ErrNameTaken = errors.New("already has a snapshot of that name")
	ErrTooMany   = fmt.Errorf("already has %d named snapshots, which is the most: delete one first", MostNamed)
	ErrNoRoom    = errors.New("is short of disk space, and takes no more snapshots")
	ErrTooLarge  = errors.New("has snapshots that take as much space as its user may give them: delete some, or ask an operator")
	ErrChurned   = fmt.Errorf("has had %d snapshots deleted, so only an operator can take more", mostDeleted)
	ErrPledged   = errors.New("takes no more named snapshots, since they could grow to over half of its disk: delete some first")
	ErrUnsteady  = errors.New("is moving or waits for its disk, so no snapshot can be taken just now")
)

// Take takes a named snapshot of a desktop that this node hosts, unless it has had one for that request. The caller gives its ID, Name and By.
// Once done is called this node has it, and the others have been asked to fetch it.
func (s *Shelf) Take(name string, snap Snapshot, done func(error)) {
	c, err := s.hosted(name)
	if err = cmp.Or(err, s.node.State().Desktop(name).ErrIfRollingBack(), s.node.State().ErrIfNoSnapshots()); err != nil {
		done(err)
		return
	}
	if c.takes > 0 { // which may be of the same name
		s.node.Loop.After(gather, func() { s.Take(name, snap, done) })
		return
	}
	c.takes++
	end := func(err error) {
		c.takes--
		done(err)
	}
	c.list(func(found *Catalog) {
		snap.Kind = Named
		switch _, taken := found.Taken(snap.ID); {
		case taken || found.Deleted(snap.ID) || s.album(c.Desktop) != nil && s.album(c.Desktop).requests[requestOf(snap.ID)]:
			end(nil)
		case slices.ContainsFunc(found.Snapshots, func(other Snapshot) bool { return other.Name == snap.Name && other.ShowsTo(snap.By.User, c.record()) }):
			end(fmt.Errorf("desktop %s %w", name, ErrNameTaken))
		case found.count(Named, snap.By.User, c.record()) >= MostNamed:
			end(fmt.Errorf("desktop %s %w", name, ErrTooMany))
		case s.errIfNoRoom(c.record(), snap.By.User) != nil:
			end(s.errIfNoRoom(c.record(), snap.By.User))
		default:
			s.Need(name, snap.ID) // so that even a peer which is cramped takes it
			c.take(snap, end)
		}
	})
}

// count returns how many snapshots of a kind are from a desktop's present user, or else from operators.
func (c *Catalog) count(kind Kind, byUser bool, d *ledger.Desktop) (count int) {
	for _, s := range c.Snapshots {
		if s.Kind == kind && s.By.User == byUser && (!byUser || s.IsOf(d)) {
			count++
		}
	}
	return count
}

// Checkpointing says that the disk of a desktop which this node hosts has just been read for a checkpoint at another site.
func (s *Shelf) Checkpointing(name string) {
	if c := s.curators[name]; c != nil && !c.over() {
		c.keepSchedule(true)
	}
}

// keepSchedule takes a snapshot in each period, unless the disk is as it was at the last. It does so with the period's first checkpoint,
// which takes the snapshot's blocks to another site at no further cost, or else towards the period's end.
func (c *curator) keepSchedule(checkpointing bool) {
	schedule, now, rec := c.cfg.Schedule, c.node.Loop.Wall(), c.record()
	if schedule.Every == 0 {
		return
	}
	slot, left := schedule.slot(c.ID, now)
	wait := left - schedule.Every/lastPart
	due := wait <= 0 || slot != c.slot+1
	c.alarm.In((wait+schedule.Every)%schedule.Every + time.Millisecond)
	pass := func() {
		if due {
			c.slot, c.delay = slot, delay{}
		}
	}
	switch {
	case slot == c.slot || rec.Presence != ledger.Resident || !due && !checkpointing:
	case c.node.State().Version < ledger.Version6 || c.young(now) || c.catalog != nil && !c.lacks(c.catalog, slot):
		pass()
	case c.takes > 0 || c.taking >= mostTaking || c.port.Writer(c.Name) == nil || rec.RollingBack() || c.space.cramped():
		c.space.skipped = c.space.cramped()
		c.delayed(nil)
		c.alarm.In(firstRetry/4 + c.spread())
	default:
		c.takes, c.taking = c.takes+1, c.taking+1
		end := func(err error) {
			if c.taking--; err == nil {
				c.takes, c.slot, c.delay = c.takes-1, slot, delay{}
			} else {
				c.delayed(err)
				c.node.Loop.After(firstRetry, func() { c.takes--; c.step() })
			}
		}
		c.list(func(found *Catalog) {
			if c.lacks(found, slot) {
				c.take(Snapshot{ID: ID(c.node.Rand.Uint64() | 1), Kind: Scheduled}, end)
			} else {
				c.takes, c.taking = c.takes-1, c.taking-1
				pass()
			}
		})
	}
}

// young reports whether the desktop may be under half a period old, so that it has no past worth keeping.
func (c *curator) young(now time.Time) bool {
	rec := c.record()
	dates := []time.Time{c.since, rec.BootedAt}
	if len(rec.Moves) > 0 {
		dates = append(dates, rec.Moves[0].Requested)
	}
	scheduled := slices.ContainsFunc(c.Held(c.Desktop), func(s Snapshot) bool { return s.Kind == Scheduled })
	return !scheduled && !slices.ContainsFunc(dates, func(t time.Time) bool { return !t.IsZero() && now.Sub(t).Abs() > c.cfg.Schedule.Every/2 })
}

// lacks reports whether the schedule has no snapshot from the slot, and may have none of the disk as it is.
func (c *curator) lacks(found *Catalog, slot int64) bool {
	i := slices.IndexFunc(found.Snapshots, func(s Snapshot) bool { return s.Kind == Scheduled })
	if i < 0 {
		return true
	}
	last, r := found.Snapshots[i], c.cfg.Folders.Replica(c.Name)
	taken, _ := c.cfg.Schedule.slot(c.ID, last.At)
	return taken != slot && (r == nil || !r.Holds(last.Root) || !last.IsOf(c.record()))
}

// A take holds up no write. It views the store once that has all that was acknowledged before it began,
// and keeps the view once all in it has been acknowledged too, by the same writer.
type take struct {
	*curator
	snap    Snapshot
	writer  *replica.Writer
	replica *replica.Replica
	giveUp  clock.Time
	view    *store.View
	done    func(error)
}

func (c *curator) take(snap Snapshot, done func(error)) {
	t := &take{curator: c, snap: snap, writer: c.port.Writer(c.Name), replica: c.cfg.Folders.Replica(c.Name), giveUp: c.node.Now().Add(takePatience), done: done}
	if t.snap.At = c.node.Loop.Wall(); t.writer == nil || t.replica == nil || c.record().RollingBack() != (snap.Kind == Undo) {
		t.end(ErrUnsteady)
		return
	}
	acknowledged := t.replica.Acknowledged()
	t.await(func() bool { return t.replica.Stamp().Position.Compare(acknowledged) >= 0 }, t.look)
}

func (t *take) await(ready func() bool, then func()) {
	switch {
	case t.over() || t.port.Writer(t.Name) != t.writer:
		t.end(ErrUnsteady)
	case ready():
		then()
	case t.node.Now() > t.giveUp:
		t.end(ErrUnsteady)
	default:
		t.node.Loop.After(takePoll, func() { t.await(ready, then) })
	}
}

func (t *take) look() {
	var err error
	t.node.Loop.Go(func() { t.view, err = t.replica.Store().View() }, func() {
		if err != nil {
			t.end(fmt.Errorf("%w: %w", ErrUnsteady, err))
		} else {
			t.await(func() bool { return t.replica.Acknowledged().Compare(t.view.Stamp.Position) >= 0 }, t.keep)
		}
	})
}

func (t *take) keep() {
	rec, a, snap := t.record(), t.newAlbum(t.Desktop), t.snap
	snap.Serial, snap.Root, snap.DiskBytes = snap.At.Unix(), t.view.Tree.Root(), rec.Spec.DiskBytes
	snap.User, snap.Generation, snap.Unassigned = rec.Tenant().User, rec.Tenant().Generation, rec.User == ""
	snap.Branch, snap.Position = rec.Lineage.Tip(), rec.Reached(t.view.Stamp.Position)
	if len(t.catalog.Snapshots) > 0 {
		snap.Serial = max(snap.Serial, t.catalog.Snapshots[0].Serial+1)
	}
	snap.Name = cmp.Or(snap.Name, snap.defaultName())
	a.loaded(func() {
		note := a.nextNote()
		a.work(func(ar *archive.Archive) error {
			draft := ar.Begin(t.view.Tree.Clone())
			defer draft.Close()
			_, err := draft.Commit(snap.moment(), note, t.view)
			return err
		}, func(err error) {
			if t.stir(0); errors.Is(err, syscall.ENOSPC) && snap.Kind == Named {
				err = fmt.Errorf("is on node %s, which %w: %w", t.node.Self.Node, ErrNoRoom, err)
			} else if err != nil {
				err = fmt.Errorf("%w: %w", ErrUnsteady, err)
			}
			t.end(err)
		})
	})
}

func (s Snapshot) moment() archive.Moment {
	return archive.Moment{ID: s.ID, Label: wire.Append(nil, s)}
}

func (t *take) end(err error) {
	if t.view != nil {
		t.view.Close()
	}
	if err != nil {
		err = fmt.Errorf("desktop %s %w", t.Name, err)
	}
	t.done(err)
}
