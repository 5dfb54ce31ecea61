package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A Shelf holds the memory of each desktop that its node hosts or keeps, and keeps the node's standbys within their quota.
type Shelf struct {
	dir   string
	quota int64
	site  *site.Handle
	log   *slog.Logger
	wake  chan struct{}

	mu     sync.Mutex
	slots  map[string]*slot // by desktop
	review map[string]bool  // whose copies may no longer be wanted
}

// A slot is one desktop's copy. Only the holder of its turn uses it.
type slot struct {
	turn   chan struct{}
	memory *Memory // once opened
	id     string  // of the desktop that it belongs to; empty if there is none. It is changed under the shelf's lock too.

	shown atomic.Pointer[Memory] // memory, for those who do not hold the turn
}

// OpenShelf finds the copies in dir. It removes none until it is run. A quota of zero means half the file system.
func OpenShelf(dir string, quota int64, h *site.Handle, log *slog.Logger) (*Shelf, error) {
	s := &Shelf{dir: dir, quota: quota, site: h, log: log, wake: make(chan struct{}, 1), slots: map[string]*slot{}, review: map[string]bool{}}
	if err := vfs.OS.MkdirAll(dir); err != nil {
		return nil, err
	}
	if quota == 0 {
		size, _, err := vfs.Space(dir)
		if err != nil {
			return nil, fmt.Errorf("read the size of %s: %w", dir, err)
		}
		s.quota = size / 2
	}
	folders, err := vfs.OS.List(dir)
	for _, folder := range folders {
		name, id := site.SplitFolder(folder)
		s.slot(name).id = id
	}
	return s, err
}

func (s *Shelf) slot(name string) *slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slots[name] == nil {
		s.slots[name] = &slot{turn: make(chan struct{}, 1)}
	}
	return s.slots[name]
}

func (s *Shelf) path(name, id string) string { return filepath.Join(s.dir, site.Folder(name, id)) }

// Take waits for sole use of a desktop's copy, which is empty if there is none or it is damaged.
func (s *Shelf) Take(ctx context.Context, name string, spec ledger.Spec, img *image.Image) (m *Memory, release func(), err error) {
	sl := s.slot(name)
	select {
	case sl.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, nil, context.Cause(ctx)
	}
	return s.use(name, sl, spec, img)
}

// TakeIdle is Take, but returns no copy and no error if the copy is in use. A copy may still be read after
// its release, though its pages may then be found lost.
func (s *Shelf) TakeIdle(name string, spec ledger.Spec, img *image.Image) (m *Memory, release func(), err error) {
	sl := s.slot(name)
	select {
	case sl.turn <- struct{}{}:
		return s.use(name, sl, spec, img)
	default:
		return nil, nil, nil
	}
}

// Tree returns the hashes of a desktop's copy, even while that is in use. It returns nil if the copy cannot be opened.
func (s *Shelf) Tree(name string, spec ledger.Spec, img *image.Image) *hashtree.Tree {
	if m, release, _ := s.TakeIdle(name, spec, img); m != nil {
		defer release()
	}
	if m := s.slot(name).shown.Load(); m != nil {
		if tree := m.Tree(); tree.Pages() == page.Count(spec.MemoryBytes) {
			return tree
		}
	}
	return nil
}

// use opens the copy for the holder of its turn.
func (s *Shelf) use(name string, sl *slot, spec ledger.Spec, img *image.Image) (m *Memory, release func(), err error) {
	release = func() {
		if sl.memory != nil {
			sl.memory.Hurry(false)
		}
		<-sl.turn
		s.Changed(name)
	}
	if sl.id != spec.ID {
		s.remove(name, sl)
	}
	if _, err := os.Stat(s.path(name, spec.ID)); sl.memory != nil && (err != nil || sl.memory.failed.Load()) {
		sl.close()
	}
	if s.setOwner(sl, spec.ID); sl.memory == nil {
		pages, err := s.open(name, spec)
		if err != nil {
			release()
			return nil, nil, err
		}
		sl.memory = newMemory(pages, img, s.log.With("desktop", name))
	}
	sl.shown.Store(sl.memory)
	return sl.memory, release, nil
}

func (s *Shelf) open(name string, spec ledger.Spec) (*store.Store, error) {
	dir := s.path(name, spec.ID)
	pages, err := store.Open(vfs.OS, dir, page.Count(spec.MemoryBytes))
	if !errors.Is(err, store.ErrDamaged) {
		return pages, err
	}
	s.log.Warn("a standby is damaged, and will be sent again", "desktop", name, "error", err)
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	return store.Open(vfs.OS, dir, page.Count(spec.MemoryBytes))
}

func (sl *slot) close() {
	if sl.memory != nil {
		_ = sl.memory.close() // what it has lost will be sent again
		sl.memory = nil
		sl.shown.Store(nil)
	}
}

func (s *Shelf) remove(name string, sl *slot) {
	if sl.close(); sl.id == "" {
		return
	}
	if err := os.RemoveAll(s.path(name, sl.id)); err != nil {
		s.log.Error("cannot remove a standby", "desktop", name, "error", err)
	}
	s.setOwner(sl, "")
}

// Changed says that the ledger's record of a desktop has changed. It does not block.
func (s *Shelf) Changed(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slots[name] != nil {
		s.review[name] = true
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// Erase durably removes the copy of a deleted desktop. It fails while that is in use.
func (s *Shelf) Erase(name, id string) error {
	sl := s.slot(name)
	select {
	case sl.turn <- struct{}{}:
		if sl.id == id {
			s.remove(name, sl)
		}
		<-sl.turn
		s.Changed(name) // in case tidy found the turn taken
	default: // perhaps for good, by a later desktop of the name
		if s.owner(sl) == id {
			return errors.New("its memory is in use")
		}
	}
	return cmp.Or(os.RemoveAll(s.path(name, id)), vfs.OS.SyncDir(s.dir))
}

func (s *Shelf) owner(sl *slot) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return sl.id
}

func (s *Shelf) setOwner(sl *slot, id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sl.id = id
}

// tidy removes the copies of desktops that are deleted, or that this node neither hosts nor keeps.
func (s *Shelf) tidy() {
	s.mu.Lock()
	names := s.review
	s.review = map[string]bool{}
	s.mu.Unlock()
	for name := range names {
		sl := s.slot(name)
		select {
		case sl.turn <- struct{}{}:
		default:
			continue // its release asks again
		}
		wanted := true
		s.site.Do(func() {
			d := s.site.Agent.State().Desktop(name)
			wanted = d.Host.Node == s.site.Agent.Self().Node && d.Spec.ID == sl.id && d.Deletion == nil
		})
		if !wanted {
			s.remove(name, sl)
		}
		<-sl.turn
	}
}

// Close closes the copies, once nothing uses them.
func (s *Shelf) Close() {
	for _, sl := range s.slots {
		sl.close()
	}
}
