package store

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A View says where the blocks lay that a store had at one moment. Appends go on while it is open, and no rewrite finishes.
// It is for one goroutine.
type View struct {
	Tree  *hashtree.Tree
	Stamp Stamp

	store    *Store
	segments map[serial]string
	replaced map[page.Number]extent // since that moment; guarded by the store's mu
}

// A Location is where a block's data lies. It is zero for a block that has none.
type Location struct {
	Path     string // of the segment
	Offset   uint32
	Checksum uint32
	Length   uint16
}

// View returns what has been appended so far, and makes it durable. The caller closes it.
func (s *Store) View() (*View, error) {
	v := &View{store: s, segments: map[serial]string{}, replaced: map[page.Number]extent{}}
	s.tidying.Lock()
	for _, seg := range s.segments { // only Tidy and Close change segments
		v.segments[seg.serial] = seg.path(s.dir)
	}
	s.mu.Lock()
	v.Tree, v.Stamp, s.views = s.index.tree.Clone(), s.stamp, append(s.views, v)
	s.mu.Unlock()
	s.tidying.Unlock()
	if err := s.Sync(); err != nil {
		v.Close()
		return nil, err
	}
	return v, nil
}

// Locate returns where page n lay.
func (v *View) Locate(n page.Number) Location {
	v.store.mu.RLock()
	e, replaced := v.replaced[n]
	if !replaced {
		e = v.store.index.extent(n)
	}
	v.store.mu.RUnlock()
	if e.length == 0 {
		return Location{}
	}
	return Location{v.segments[e.file], e.offset, e.checksum, e.length}
}

// Close lets the store's segments be replaced again.
func (v *View) Close() {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	v.store.views = slices.DeleteFunc(v.store.views, func(other *View) bool { return other == v })
}

// noteViews is called just before page n is replaced in the index. The caller holds mu.
func (s *Store) noteViews(n page.Number) {
	for _, v := range s.views {
		if _, noted := v.replaced[n]; !noted {
			v.replaced[n] = s.index.extent(n)
		}
	}
}

// heldBack reports whether the rewrite under way has only to finish, and a view keeps it from that. The caller holds tidying.
func (s *Store) heldBack() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.views) > 0 && s.rewrite != nil && len(s.rewrite.todo) == 0
}

// Layout returns a number that changes whenever a segment is begun or replaced.
func (s *Store) Layout() (layout uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, seg := range s.segments {
		layout = layout*31 + uint64(seg.serial)
	}
	return layout
}
