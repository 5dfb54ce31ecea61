package source

import (
	"errors"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/host/save"
)

var errSaveUnread = errors.New("a page of the saved memory cannot be read")

// saved is the memory of a desktop that is asleep. It is opened again after a failure, since its copies may be on other nodes by then.
type saved struct {
	tree *hashtree.Tree

	mu    sync.Mutex
	pages save.Pages // nil after a failure
	ends  []func()
}

// openSaved is called with s.opening held.
func (s *Source) openSaved() error {
	s.saved.mu.Lock()
	open := s.saved.pages != nil
	if s.saved.mu.Unlock(); open {
		return nil
	}
	pages, end, err := s.cfg.Sleepers.Read(s.ctx, s.Record.Name)
	if err != nil {
		return err
	}
	tree := pages.Tree().Clone() // so that further clones do not write to it
	if tree.Root() != s.Record.Save.Memory {
		end()
		return errors.New("the desktop is no longer asleep")
	}
	s.saved.mu.Lock()
	defer s.saved.mu.Unlock()
	if s.saved.pages, s.saved.ends = pages, append(s.saved.ends, end); s.saved.tree == nil {
		s.saved.tree = tree
	}
	return nil
}

// ReadHashed is as machine.Machine's.
func (m *saved) ReadHashed(numbers []page.Number, hashes []page.Hash, buf []byte) error {
	m.mu.Lock()
	pages := m.pages
	if m.mu.Unlock(); pages == nil {
		return errSaveUnread
	}
	copy(hashes, pages.Read(numbers, func(i int) []byte { return page.At(buf, i) }))
	for i, n := range numbers {
		if hashes[i] != m.tree.Get(n) {
			m.mu.Lock()
			m.pages = nil
			m.mu.Unlock()
			return errSaveUnread
		}
	}
	return nil
}

func (m *saved) close() {
	for _, end := range m.ends {
		end()
	}
}

// Asleep reports whether the memory that is sent is a save.
func (s *Source) Asleep() bool { return s.Record.Asleep() && !s.diskOnly }

func (s *Source) readMemory(numbers []page.Number, hashes []page.Hash, buf []byte) error {
	if s.Asleep() {
		return s.saved.ReadHashed(numbers, hashes, buf)
	}
	return s.guest.ReadHashed(numbers, hashes, buf)
}
