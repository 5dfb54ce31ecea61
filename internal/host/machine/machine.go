// Package machine keeps a node's guests: it creates them, serves their disks, keeps the
// hashes of their memory, and clears up after them.
package machine

import (
	"sync"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/guest"
)

// hashChunk is how many pages are copied and hashed at a time, and stay in a core's cache meanwhile.
const hashChunk = 32

// A Machine is a guest and the hash tree of its memory, in which a page of zeros is Absent.
type Machine struct {
	guest.Guest
	pool *Pool

	holders sync.RWMutex // read-held to keep the guest open

	mu   sync.Mutex
	tree *hashtree.Tree // as of the last scan; nil when any page may differ

	hashed atomic.Pointer[hashtree.Tree] // a clone of some earlier tree, for those who must not wait for mu
	prints atomic.Pointer[fingerprints]
	passed atomic.Int64 // pages, by sweeps and rehearsals

	suspects   suspects
	requests   requests
	retirement retirement
}

// Hold keeps the memory readable, even after the process has ended, until release is called. It fails if it is too late.
func (m *Machine) Hold() (release func(), ok bool) { return m.holders.RUnlock, m.holders.TryRLock() }

// Sum returns the hash under which a tree of memory holds a page.
func Sum(content []byte) page.Hash { return inMemory(page.Sum(content)) }

func inMemory(h page.Hash) page.Hash {
	if h == page.Zero {
		return page.Absent
	}
	return h
}

// Scan returns the hashes of the memory, at a cost that follows what the guest has written since the last Scan.
// They are exact if the guest is still, and the tracker has missed nothing or a check has found it. A page that is being written is put right by a later Scan.
func (m *Machine) Scan() (*hashtree.Tree, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	tree := m.tree
	m.tree = nil
	dirty, err := m.written()
	switch {
	case err != nil:
	case tree == nil:
		tree, err = m.sweep(m.Tracker(), pace.Begin)
	default:
		hashes := make([]page.Hash, len(dirty))
		err = parallel.Chunks(len(dirty), hashChunk, func(from, to int) error { return m.hash(dirty[from:to], hashes[from:to], m.Tracker().Visit) })
		tree.SetAll(dirty, hashes)
	}
	if err != nil {
		return nil, err
	}
	m.publish(tree)
	return tree.Clone(), nil
}

// publish takes over a tree. The caller holds mu.
func (m *Machine) publish(tree *hashtree.Tree) {
	m.tree = tree
	m.hashed.Store(tree.Clone())
}

// likely returns the hashes that pages have unless they have changed lately. They are only for reading.
func (m *Machine) likely() *hashtree.Tree {
	if tree := m.hashed.Load(); tree != nil {
		return tree
	}
	return hashtree.New(m.Memory().Pages())
}

// Share has the machine's hashes take no memory of their own where they are the same as a tree's.
func (m *Machine) Share(other *hashtree.Tree) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tree != nil {
		m.tree.Share(other)
		m.publish(m.tree)
	}
}

func (m *Machine) hash(numbers []page.Number, hashes []page.Hash, visit visitor) error {
	h := m.newHasher()
	defer h.finish(hashes)
	return visitPages(numbers, visit, func(i int, content []byte) { h.add(hashes, i, numbers[i], content) })
}

// ReadHashed is Read, and also gives the hashes of what it has read. That is at least as new as the last Scan.
// It hashes only the pages that have changed since then.
func (m *Machine) ReadHashed(numbers []page.Number, hashes []page.Hash, buf []byte) error {
	prints, likely := m.fingerprints(), m.likely()
	return visitPages(numbers, m.Tracker().Visit, func(i int, content []byte) {
		copy(page.At(buf, i), content)
		hashes[i] = prints.sum(numbers[i], page.At(buf, i), likely.Get(numbers[i]))
	})
}

// Read fills buf with the given pages, which are ascending.
func (m *Machine) Read(numbers []page.Number, buf []byte) error {
	return visitPages(numbers, m.Tracker().Visit, func(i int, content []byte) { copy(page.At(buf, i), content) })
}

// Tree returns the hashes of a guest that has settled and never run, or nil.
func (m *Machine) Tree() *hashtree.Tree {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tree == nil {
		return nil
	}
	return m.tree.Clone()
}

// A visitor is the Visit of a region, or of its tracker.
type visitor func(first page.Number, count int, use func([]byte)) error

// visitPages calls use with each of the pages, and its index.
func visitPages(numbers []page.Number, visit visitor, use func(i int, content []byte)) error {
	var from, to int
	each := func(run []byte) {
		for i := from; i < to; i++ {
			use(i, page.At(run, i-from))
		}
	}
	for from, to = range page.Runs(numbers) {
		if err := visit(numbers[from], to-from, each); err != nil {
			return err
		}
	}
	return nil
}
