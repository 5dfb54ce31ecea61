package store

import (
	"cmp"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A stagedBlock is the last that was staged for its page.
type stagedBlock struct {
	Block
	count int // of the page's blocks that are staged
}

// Stage shows readers blocks that have yet to be appended, from memory and without waiting for the disk.
// They hide what the store holds for their pages until each has been unstaged. Only Tree leaves them out.
func (s *Store) Stage(blocks []Block) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range blocks {
		if s.ahead == nil {
			s.ahead = s.index.tree.Clone()
		}
		s.staged[b.Number] = stagedBlock{b, s.staged[b.Number].count + 1}
		s.ahead.Set(b.Number, b.Hash)
	}
}

// Unstage undoes the earliest Stage that still holds, once its blocks have been appended.
func (s *Store) Unstage(blocks []Block) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range blocks {
		if last := s.staged[b.Number]; last.count > 1 {
			s.staged[b.Number] = stagedBlock{last.Block, last.count - 1}
		} else {
			delete(s.staged, b.Number)
			s.uncover(b.Number)
		}
	}
	if len(s.staged) == 0 {
		s.ahead = nil
	}
}

// uncover shows what has been appended for a page, unless a staged block hides it. The caller holds mu.
func (s *Store) uncover(n page.Number) {
	if _, hidden := s.staged[n]; s.ahead != nil && !hidden {
		s.ahead.Set(n, s.index.tree.Get(n))
	}
}

// shown returns a page's entry as readers see it. The caller holds mu.
func (s *Store) shown(n page.Number) entry {
	if b, ok := s.staged[n]; ok {
		return entry{number: n, hash: b.Hash, staged: new(b.Block)}
	}
	return s.index.get(n)
}

// shownTree returns the hashes that readers see. The caller holds mu.
func (s *Store) shownTree() *hashtree.Tree { return cmp.Or(s.ahead, s.index.tree) }
