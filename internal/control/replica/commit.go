package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A commit is one turn of work on a store, off the loop.
type commit struct {
	first   bool // of this daemon
	lazy    bool // the first only shows what is there, so that a host's restart waits for no slow disk
	reopen  bool
	staged  []change
	changes []change
	size    int // of all that awaits this sync
	sync    bool
	began   clock.Time

	// promised means that a desktop's write may be acknowledged after the sync.
	promised bool

	// awaited means that a running desktop or a cutover waits for it.
	awaited bool

	// written is the bytes of a desktop's own writes among all that awaits this sync, as the desktop counts them.
	written int64

	// What is durable, before it and then after.
	stamp   store.Stamp
	tree    *hashtree.Tree
	filling bool

	spilled []change    // by an earlier daemon
	files   []spillFile // that hold them
	untidy  bool
	err     error
}

func (c *commit) run(r *Replica) {
	if c.awaited {
		defer vfs.Await(r.cfg.FS, r.cfg.Dir)()
	}
	if c.sync && c.written > largeWrite && r.cfg.Storing != nil {
		defer r.cfg.Storing(r.cfg.Desktop, c.written)()
	}
	if c.reopen {
		if c.err = c.open(r); c.err != nil {
			return
		}
	}
	c.err = c.write(r, r.Store())
}

func (c *commit) open(r *Replica) (err error) {
	if old := r.Store(); old != nil {
		old.Halt()
		defer func() {
			// Opening writes, which a full or failing disk may refuse for long. The desktop can leave only while its disk can be read.
			if errors.Is(err, store.ErrDamaged) || r.Store() != old {
				_ = old.Close() // it has failed already
			}
		}()
	}
	open := store.Reopen
	if c.first {
		open = r.cfg.Prereads.Resume
	}
	s, err := open(r.cfg.FS, r.cfg.Dir, r.cfg.Pages)
	if err != nil {
		return err
	}
	if !c.first && !c.follows(s) {
		return errors.Join(fmt.Errorf("%w: %s has lost writes while it was in use", store.ErrDamaged, r.cfg.Dir), s.Close())
	}
	s.Share(r.cfg.Room)
	for _, ch := range c.staged {
		s.Stage(ch.written())
	}
	if r.store.Store(s); !c.first {
		return nil
	}
	c.spilled, c.files, err = readSpills(r.cfg.Spills.FS, r.cfg.SpillDir, s.Stamp().Position)
	return err
}

func (c *commit) write(r *Replica, s *store.Store) error {
	// Tidying goes on beside commits. Only a writer that has outrun it is made to help.
	for steps := 1 + c.size/tidyPerStep; steps > 0 && c.sync && !c.lazy && s.Overgrown(); steps-- {
		_, err := s.Tidy()
		if _, rot := errors.AsType[*store.RotError](err); rot {
			break // its repair is one of these commits
		}
		if err != nil {
			return err
		}
	}
	c.stamp = s.Stamp()
	changes := c.changes
	if !c.lazy { // or else they are queued, since the first to be stored waits for a sync
		changes = slices.Concat(c.spilled, changes)
	}
	for _, ch := range changes {
		next := c.stamp
		next.Opened = max(next.Opened, ch.opened)
		if ch.position != nil {
			next.Position, next.Branch = *ch.position, ch.branch
		}
		if !ch.mend && len(ch.blocks) > 0 || ch.position != nil && (!ch.opening || next.Position.Term.Epoch != next.Since.Term.Epoch) {
			next.Since = next.Position
		}
		if ch.mend && s.Hash(ch.blocks[0].Number) != ch.blocks[0].Hash || len(ch.blocks) == 0 && next == c.stamp && !ch.touch {
			continue
		}
		if err := r.keepDisplaced(s, ch); err != nil {
			return err
		}
		if err := s.Append(ch.blocks, next); err != nil {
			return err
		}
		c.stamp = next
	}
	if !c.sync {
		return nil
	}
	if sync := s.Flush; !c.lazy {
		if c.promised {
			sync = s.Sync
		}
		if err := sync(); err != nil {
			return err
		}
	}
	c.tree, c.filling, c.untidy = s.Tree(), s.Filling(), s.Untidy()
	return nil
}
