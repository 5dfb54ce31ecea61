package store

import "github.com/driftdesk/driftdesk/internal/base/page"

// Next returns the first page at or after n that the store holds, if there is one.
func (s *Store) Next(n page.Number) (page.Number, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.shownTree().Next(n)
}
