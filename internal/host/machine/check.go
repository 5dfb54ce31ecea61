package machine

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

// Pages that a check takes between rests, and that one core takes at a time.
const checkPiece, checkChunk = 8192, 256

// Check reads all of the memory, trusting no tracker, and has the next Scan hash each page that is not as it was last hashed.
// If the guest is still and Check succeeds, that Scan is exact whatever the tracker has missed.
//
// Unless it is in a hurry, it gives way to desktops. It returns for how long it has worked.
func (m *Machine) Check(ctx context.Context, hurry bool) (worked time.Duration, _ error) {
	m.mu.Lock()
	tree := m.tree
	if tree != nil {
		tree = tree.Clone()
	}
	m.mu.Unlock()
	if tree == nil { // the first Scan hashes every page
		return 0, nil
	}
	began := time.Now()
	data, err := m.Memory().Data()
	if err != nil {
		return 0, err
	}
	m.suspects.add(outside(tree, data)...)
	worked = time.Since(began)
	for some := range slices.Chunk(data, checkPiece) {
		rest := func() {}
		if !hurry {
			rest = pace.Begin().End
		}
		began = time.Now()
		err := parallel.Chunks(len(some), checkChunk, func(from, to int) error { return m.check(ctx, tree, some[from:to]) })
		worked += time.Since(began)
		if rest(); err != nil {
			return worked, err
		}
	}
	return worked, nil
}

// suspects are the pages that checks have found changed since the last scan. It is safe for concurrent use.
type suspects struct {
	mu    sync.Mutex
	pages []page.Number
}

func (s *suspects) add(numbers ...page.Number) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pages = append(s.pages, numbers...)
}

func (s *suspects) take() (numbers []page.Number) {
	s.mu.Lock()
	defer s.mu.Unlock()
	numbers, s.pages = s.pages, nil
	return numbers
}

// written returns, ascending, the pages that the tracker reports and those that checks have found.
func (m *Machine) written() ([]page.Number, error) {
	suspects := m.suspects.take()
	scan := m.Tracker().Scan
	if m.Paused() {
		scan = m.Tracker().Peek
	}
	tracked, err := scan()
	if err != nil {
		return nil, err
	}
	missed := slices.DeleteFunc(suspects, func(n page.Number) bool {
		_, found := slices.BinarySearch(tracked, n)
		return found
	})
	if len(missed) == 0 {
		return tracked, nil
	}
	err = visitPages(missed, m.Memory().Visit, func(i int, content []byte) { m.Tracker().Wrote(missed[i], content) }) // it may keep a copy
	return slices.Compact(slices.Sorted(slices.Values(append(tracked, missed...)))), err
}

func (m *Machine) check(ctx context.Context, tree *hashtree.Tree, numbers []page.Number) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	prints := m.fingerprints()
	return visitPages(numbers, m.Memory().Visit, func(i int, content []byte) {
		if h := tree.Get(numbers[i]); !prints.vouch(numbers[i], content, h) && (h != page.Absent || !page.IsZero(content)) {
			m.suspects.add(numbers[i])
		}
	})
}

// outside returns the pages that were not zeros, and are not among the given ones, which are ascending.
func outside(tree *hashtree.Tree, data []page.Number) (holes []page.Number) {
	for n := range page.Number(tree.Pages()) {
		if len(data) > 0 && data[0] == n {
			data = data[1:]
		} else if tree.Get(n) != page.Absent {
			holes = append(holes, n)
		}
	}
	return holes
}
