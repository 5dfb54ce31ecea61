package machine

import (
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

// sweepChunk is how many pages of a whole memory one core takes between rests.
const sweepChunk = 512

// A reader is a region, or its tracker.
type reader interface {
	Visit(first page.Number, count int, use func([]byte)) error
	Read(first page.Number, dst []byte) error
}

// Audit hashes the whole memory as it is, trusting no tracker, no fingerprint and no earlier hash.
func (m *Machine) Audit() (*hashtree.Tree, error) { return m.sweep(m.Memory(), pace.Begin) }

// Passed returns the bytes that passes over the whole memory have gone through so far.
func (m *Machine) Passed() int64 { return m.passed.Load() * page.Size }

// sweep hashes the whole memory.
func (m *Machine) sweep(r reader, begin func() pace.Piece) (*hashtree.Tree, error) {
	var setting sync.Mutex
	tree := hashtree.New(m.Memory().Pages())
	return tree, parallel.Chunks(tree.Pages(), sweepChunk, func(from, to int) error {
		defer begin().End()
		defer m.passed.Add(int64(to - from))
		first, h := page.Number(from), m.newHasher()
		var found [sweepChunk]page.Hash
		err := m.visitData(r, first, to-from, func(n page.Number, content []byte) { h.add(found[:], int(n-first), n, content) })
		h.finish(found[:])
		setting.Lock()
		defer setting.Unlock()
		for i, hash := range found[:to-from] {
			if hash != page.Absent {
				tree.Set(first+page.Number(i), hash)
			}
		}
		tree.Root() // while other cores read
		return err
	})
}

// visitData calls use with each page of a run that may not be a hole, and fills no hole.
// Where the kernel can tell which those are, it copies nothing.
func (m *Machine) visitData(r reader, first page.Number, count int, use func(n page.Number, content []byte)) error {
	if held, known := m.Memory().Held(make([]page.Number, 0, count), first, count); known {
		return visitPages(held, r.Visit, func(i int, content []byte) { use(held[i], content) })
	}
	return m.readData(r, first, count, use)
}

func (m *Machine) readData(r reader, first page.Number, count int, use func(n page.Number, content []byte)) error {
	buf, end := page.Borrow(hashChunk), first+page.Number(count)
	defer page.Return(buf)
	n, err := m.Memory().NextData(first)
	for n < end && err == nil {
		part := min(hashChunk, int(end-n))
		err = r.Read(n, buf[:part*page.Size])
		for i := range part {
			use(n, page.At(buf, i))
			n++
		}
	}
	return err
}
