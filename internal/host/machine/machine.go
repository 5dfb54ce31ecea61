// Package machine keeps a node's guests: it creates them, serves their disks, keeps the
// hashes of their memory, and clears up after them.
package machine

import (
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/guest"
)

// Pages that one core takes at a time.
const (
	hashChunk = 32
	fillChunk = 256
)

// hashPiece is how many pages of a whole memory are hashed between rests.
const hashPiece = 2048

// A Machine is a guest and the hash tree of its memory, in which a page of zeros is Absent.
type Machine struct {
	guest.Guest

	holders sync.RWMutex // read-held to keep the guest open

	mu   sync.Mutex
	tree *hashtree.Tree // as of the last scan; nil when any page may differ
}

// Hold keeps the memory readable, even after the process has ended, until release is called. It fails if it is too late.
func (m *Machine) Hold() (release func(), ok bool) { return m.holders.RUnlock, m.holders.TryRLock() }

// Sum returns the hash under which a tree of memory holds a page.
func Sum(content []byte) page.Hash {
	if h := page.Sum(content); h != page.Zero {
		return h
	}
	return page.Absent
}

// Scan returns the hashes of the memory, at a cost that follows what the guest has written since the last Scan.
// They are exact if the guest is still. Otherwise, any page that they have wrong is put right by a later Scan.
func (m *Machine) Scan() (*hashtree.Tree, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	tree := m.tree
	m.tree = nil
	dirty, err := m.Tracker().Scan()
	if err == nil && tree == nil {
		tree, err = m.hashAll(m.Tracker().Read)
	} else if err == nil {
		err = hashInto(tree, dirty, m.Tracker().Read)
	}
	if err != nil {
		return nil, err
	}
	m.tree = tree
	return tree.Clone(), nil
}

// Read fills buf with the given pages, which are ascending.
func (m *Machine) Read(numbers []page.Number, buf []byte) error {
	return readRuns(numbers, buf, m.Tracker().Read)
}

// Audit hashes the whole memory as it is, trusting no tracker and no earlier hash.
func (m *Machine) Audit() (*hashtree.Tree, error) { return m.hashAll(m.Memory().Peek) }

func (m *Machine) hashAll(read func(page.Number, []byte) error) (*hashtree.Tree, error) {
	numbers, err := m.Memory().Data()
	if err != nil {
		return nil, err
	}
	tree := hashtree.New(m.Memory().Pages())
	for some := range slices.Chunk(numbers, hashPiece) {
		piece := pace.Begin()
		err := hashInto(tree, some, read)
		if piece.End(); err != nil {
			return nil, err
		}
	}
	return tree, nil
}

// Settle hashes the memory of a guest that has never run, and takes it as clean.
func (m *Machine) Settle() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tree = nil
	if err := m.Tracker().Reset(); err != nil {
		return err
	}
	tree, err := m.Audit()
	if err == nil {
		m.tree = tree
	}
	return err
}

// Fill writes pages, given ascending with their content end to end, into a guest that has never run.
// Once it has settled, they are read back and hashed.
func (m *Machine) Fill(numbers []page.Number, buf []byte) error {
	err := parallel.Chunks(len(numbers), fillChunk, func(from, to int) error {
		return m.write(numbers[from:to], buf[from*page.Size:to*page.Size])
	})
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tree == nil {
		return nil
	}
	for from, to := range page.Runs(numbers) {
		m.Tracker().Wrote(numbers[from], buf[from*page.Size:to*page.Size])
	}
	defer m.tree.Root() // now, so that the freeze has only its own pages to rehash
	return hashInto(m.tree, numbers, m.Memory().Peek)
}

// write leaves holes for pages of zeros.
func (m *Machine) write(numbers []page.Number, buf []byte) error {
	for from := 0; from < len(numbers); {
		zero, to := page.IsZero(page.At(buf, from)), from+1
		for to < len(numbers) && numbers[to] == numbers[to-1]+1 && page.IsZero(page.At(buf, to)) == zero {
			to++
		}
		var err error
		if zero {
			err = m.Memory().Zero(numbers[from], to-from)
		} else {
			err = m.Memory().Write(numbers[from], buf[from*page.Size:to*page.Size])
		}
		if err != nil {
			return err
		}
		from = to
	}
	return nil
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

func readRuns(numbers []page.Number, buf []byte, read func(page.Number, []byte) error) error {
	for from, to := range page.Runs(numbers) {
		if err := read(numbers[from], buf[from*page.Size:to*page.Size]); err != nil {
			return err
		}
	}
	return nil
}

func hashInto(tree *hashtree.Tree, numbers []page.Number, read func(page.Number, []byte) error) error {
	hashes := make([]page.Hash, len(numbers))
	err := parallel.Chunks(len(numbers), hashChunk, func(from, to int) error {
		buf := page.Borrow(hashChunk)
		defer page.Return(buf)
		if err := readRuns(numbers[from:to], buf, read); err != nil {
			return err
		}
		for i := from; i < to; i++ {
			hashes[i] = Sum(page.At(buf, i-from))
		}
		return nil
	})
	for i, n := range numbers {
		tree.Set(n, hashes[i])
	}
	return err
}
