package store

import (
	"errors"
	"path/filepath"
	"sync"
	"syscall"
)

// A Room is the free space of a file system, which the rewrites of its stores share. It is safe for concurrent use, and
// sets no limit while it is nil or has not been Set.
type Room struct {
	mu          sync.Mutex
	free, floor int64
	spent       int64 // since free was measured
	taken       int64 // by rewrites under way
}

// Set gives the free bytes as last measured. Half of the floor is what writers leave for rewrites.
func (r *Room) Set(free, floor int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.free, r.floor, r.spent = free, floor, 0
}

// Spend counts bytes that are about to be appended, until the next Set.
func (r *Room) Spend(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.floor > 0 {
		r.spent += int64(bytes)
	}
}

// Short reports whether less than the floor was free, or well less may be by now.
func (r *Room) Short() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.free < r.floor || r.free-r.spent < r.floor*3/4
}

// state returns the largest segment whose rewrite is sure to fit, or zero for any, and whether space is getting short.
func (r *Room) state() (segment int64, short bool) {
	if r == nil {
		return 0, false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.floor / 4, r.free < 2*r.floor
}

// take sets bytes aside for a rewrite, if they leave some for the Appends meanwhile.
func (r *Room) take(bytes int64) bool {
	if r == nil {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.floor > 0 && bytes > 0 && r.taken+bytes > r.free-r.free/8 {
		return false
	}
	r.taken += bytes
	return true
}

// giveBack undoes take. A rewrite that found the disk full leaves no room for another until that has been measured again.
func (r *Room) giveBack(bytes int64, full bool) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taken -= bytes; full {
		r.free = 0
	}
}

// Share makes the store's rewrites keep to the room. It is called before Tidy is.
func (s *Store) Share(r *Room) { s.room = r }

// SetThrifty says whether the store should keep less garbage while space is short. That frees nothing if it has a snapshot.
func (s *Store) SetThrifty(on bool) { s.thrifty.Store(on) }

// errNoRoom ends a step that has done no harm, and that may succeed when there is more space.
var errNoRoom = errors.New("no room for a rewrite")

// dropIfFull gives a rewrite up after a write to its draft has found no space. The caller holds tidying.
func (s *Store) dropIfFull(w *rewrite, err error) error {
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	s.room.giveBack(w.taken, true)
	if w.taken = 0; w.draft.Log != nil {
		s.files.Lock()
		delete(s.open, w.draft.serial)
		s.files.Unlock()
		_ = w.draft.Close()
		w.dropped = true
	}
	s.setRewrite(nil)
	if err := s.fs.RemoveAll(filepath.Join(s.dir, draftName)); err != nil {
		return err
	}
	return errNoRoom
}
