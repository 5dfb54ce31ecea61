package machine

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
)

// A smaller memory is loaded in less time than its process takes to start.
const leastLeftover = 4 << 20

const pourChunk = 2048 // pages, which get huge ones in one call

// A leftover is the memory of a guest whose desktop has moved away. At a return it spares reading and unpacking the pages that
// have not changed since. It is only ever read: a sealed memory could not be given to another process.
type leftover struct {
	desktopID string
	region    *memory.Region
	audited   *hashtree.Tree
}

// Leftovers holds a node's, one for each desktop at most. It takes none until KeepOnly has been called, since nothing would free them.
type Leftovers struct {
	mu   sync.Mutex
	held map[string]*leftover
}

// Keep takes the memory of a guest that is retiring, and what Audit has found in it.
func (l *Leftovers) Keep(m *Machine, audited *hashtree.Tree) error {
	c := m.Config()
	if c.MemoryBytes < leastLeftover {
		return nil
	}
	region, err := m.Memory().Dup()
	if err == nil {
		l.swap(c.Desktop, &leftover{c.DesktopID, region, audited.Clone()}).free()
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

// Pour fills an empty guest with those of the wanted pages that its desktop's leftover had when it was audited, and frees that.
// It returns their hashes as of then, which only Settle can confirm.
func (l *Leftovers) Pour(ctx context.Context, into *Machine, wanted *hashtree.Tree, begin func() pace.Piece) (*hashtree.Tree, error) {
	left := l.swap(into.Config().Desktop, nil)
	defer left.free()
	if left == nil || left.desktopID != into.Config().DesktopID || left.audited.Pages() != wanted.Pages() {
		return hashtree.New(wanted.Pages()), nil
	}
	poured := wanted.Clone()
	for n := range hashtree.Diff(wanted, left.audited) {
		poured.Set(n, page.Absent)
	}
	return poured, parallel.Chunks(poured.Pages(), pourChunk, func(from, to int) error {
		defer begin().End()
		if err := ctx.Err(); err != nil {
			return err
		}
		var numbers []page.Number
		for n := page.Number(from); int(n) < to; n++ {
			if poured.Get(n) != page.Absent {
				numbers = append(numbers, n)
			}
		}
		into.Memory().Expect(page.Number(from), page.Number(to-1), len(numbers))
		return left.copyTo(into.Memory(), numbers)
	})
}

func (left *leftover) copyTo(dst *memory.Region, numbers []page.Number) error {
	for from, to := range page.Runs(numbers) {
		var failed error
		err := left.region.Visit(numbers[from], to-from, func(run []byte) { failed = dst.Write(numbers[from], run) })
		if err = errors.Join(err, failed); err != nil {
			return err
		}
	}
	return nil
}

func (left *leftover) free() {
	if left != nil {
		left.region.Close()
	}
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
