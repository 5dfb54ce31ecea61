package machine

import (
	"maps"
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
)

// A smaller memory is loaded in less time than its process takes to start.
const leastLeftover = 4 << 20

// A leftover is the memory of a guest whose desktop has moved away. The process that the desktop returns to starts with it,
// so that only what has changed must be loaded and hashed. It is bytes alone: no process, epoch or lease comes with it.
type leftover struct {
	of     guest.Config
	ended  <-chan struct{} // the process that had it
	region *memory.Region
	prints *fingerprints
	writes sync.WaitGroup // of Follow, which begin only while it is held
}

// Leftovers holds a node's, one for each desktop at most. It takes none until KeepOnly has been called, since nothing would free them.
type Leftovers struct {
	mu   sync.Mutex
	held map[string]*leftover
}

// Keep takes the memory of a guest that is retiring.
func (l *Leftovers) Keep(m *Machine) error {
	c := m.Config()
	if c.MemoryBytes < leastLeftover {
		return nil
	}
	region, err := m.Memory().Dup()
	if err == nil {
		l.swap(c.Desktop, &leftover{of: c, ended: m.Done(), region: region, prints: m.fingerprints()}).free()
	}
	return err
}

// swap replaces a desktop's leftover, and returns the one that is no longer held. Either may be nil.
func (l *Leftovers) swap(desktop string, next *leftover) *leftover {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held == nil {
		return next
	}
	last := l.held[desktop]
	if l.held[desktop] = next; next == nil {
		delete(l.held, desktop)
	}
	return last
}

// take returns the leftover that a new guest may start with, or nil. No two processes ever have one memory.
func (l *Leftovers) take(c guest.Config) *leftover {
	left := l.swap(c.Desktop, nil)
	if left.suits(c) {
		left.writes.Wait()
		return left
	}
	left.free()
	return nil
}

func (left *leftover) suits(c guest.Config) bool {
	return left != nil && chans.Closed(left.ended) && left.of.DesktopID == c.DesktopID && left.of.MemoryBytes == c.MemoryBytes
}

// Follow puts pages that the desktop's standby is given, with the hashes just made of them, into any leftover of it.
// That costs less than to read, unpack and hash them again at its return, when a user is waiting. A sealed leftover takes none.
func (l *Leftovers) Follow(desktop string, spec ledger.Spec, numbers []page.Number, hashes []page.Hash, content []byte) {
	l.mu.Lock()
	left := l.held[desktop]
	if !left.suits(configOf(desktop, spec)) || left.region.Sealed() {
		l.mu.Unlock()
		return
	}
	left.writes.Add(1)
	defer left.writes.Done()
	l.mu.Unlock()
	for i, n := range numbers { // the next process's check finds any that fails
		if h := inMemory(hashes[i]); h == page.Absent {
			_ = left.region.Zero(n, 1)
		} else if left.region.Write(n, page.At(content, i)) == nil {
			left.prints.note(n, page.At(content, i), h)
		}
	}
}

func (left *leftover) free() {
	if left != nil {
		left.region.Close()
	}
}

// Awaited reports whether a desktop has a leftover whose process has yet to end.
func (l *Leftovers) Awaited(desktop string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.held[desktop] != nil && !chans.Closed(l.held[desktop].ended)
}

// Desktops returns the names of those that have a leftover.
func (l *Leftovers) Desktops() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.held))
}

// KeepOnly frees the leftovers that are not wanted.
func (l *Leftovers) KeepOnly(wanted func(desktop string) bool) {
	l.mu.Lock()
	if l.held == nil {
		l.held = map[string]*leftover{}
	}
	l.mu.Unlock()
	for _, desktop := range slices.DeleteFunc(l.Desktops(), wanted) {
		l.swap(desktop, nil).free()
	}
}
