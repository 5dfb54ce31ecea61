package replica

import (
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A commit is one turn of work on a store, off the loop.
type commit struct {
	reopen  bool
	changes []change
	size    int // of all that awaits this sync
	sync    bool

	stamp  store.Stamp
	tree   *hashtree.Tree
	untidy bool
	err    error
}

func (c *commit) run(r *Replica) {
	if c.reopen {
		if old := r.Store(); old != nil {
			_ = old.Close() // it has failed already
		}
		s, err := store.Open(r.cfg.FS, r.cfg.Dir, r.cfg.Pages)
		if c.err = err; err != nil {
			return
		}
		r.store.Store(s)
	}
	c.err = c.write(r.Store())
}

func (c *commit) write(s *store.Store) error {
	// Tidying goes on beside commits. Only a writer that has outrun it is made to help.
	for steps := 1 + c.size/tidyPerStep; steps > 0 && c.sync && s.Overgrown(); steps-- {
		if _, err := s.Tidy(); err != nil {
			return err
		}
	}
	c.stamp = s.Stamp()
	for _, ch := range c.changes {
		next := c.stamp
		next.Opened = max(next.Opened, ch.opened)
		if ch.position != nil {
			next.Position = *ch.position
		}
		if !ch.mend && len(ch.blocks) > 0 || ch.position != nil && (!ch.opening || next.Position.Term.Epoch != next.Since.Term.Epoch) {
			next.Since = next.Position
		}
		if ch.mend && s.Hash(ch.blocks[0].Number) != ch.blocks[0].Hash || len(ch.blocks) == 0 && next == c.stamp && !ch.touch {
			continue
		}
		if err := s.Append(ch.blocks, next); err != nil {
			return err
		}
		c.stamp = next
	}
	if !c.sync {
		return nil
	}
	if err := s.Sync(); err != nil {
		return err
	}
	c.tree, c.untidy = s.Tree(), s.Untidy()
	return nil
}
