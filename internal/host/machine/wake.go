package machine

import (
	"context"
	"errors"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// VisitData calls use with each page of a run that may not be zeros, ascending. It trusts no tracker, and fills no hole.
func (m *Machine) VisitData(first page.Number, count int, use func(n page.Number, content []byte)) error {
	return m.visitData(m.Memory(), first, count, use)
}

// Place has fill write some neighbouring pages, ascending, straight into a guest that has neither run nor settled.
// If fill succeeds, it vouches that it has found them there with the hashes in the tree. Calls for different pages may overlap.
func (m *Machine) Place(numbers []page.Number, tree *hashtree.Tree, fill func(dst func(i int) []byte) error) error {
	first, last, prints := numbers[0], numbers[len(numbers)-1], m.fingerprints()
	m.Memory().Expect(first, last, len(numbers))
	var failed error
	err := m.Memory().Edit(first, int(last-first)+1, func(run []byte) {
		dst := func(i int) []byte { return page.At(run, int(numbers[i]-first)) }
		if failed = fill(dst); failed == nil {
			for i, n := range numbers {
				prints.note(n, dst(i), tree.Get(n))
			}
		}
	})
	return errors.Join(err, failed)
}

// SettleAs is Settle for a guest that has been given each page of the tree by Place, and nothing else. It hashes nothing again.
func (m *Machine) SettleAs(tree *hashtree.Tree) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	err := m.Tracker().Reset()
	if err == nil {
		m.publish(tree.Clone())
	}
	return err
}

// Wake readies a guest whose memory has been loaded from a save, and tells it the time. Resume should follow soon.
func (m *Machine) Wake(ctx context.Context) error {
	if e := m.Emulator(); e != nil {
		return e.Wake(ctx)
	}
	return m.Answer(ctx)
}
