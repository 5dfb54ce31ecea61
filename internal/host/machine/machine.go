// Package machine keeps a node's guests: it creates them, serves their disks, keeps the
// hashes of their memory, and clears up after them.
package machine

import (
	"bytes"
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
	pool *Pool

	holders sync.RWMutex // read-held to keep the guest open

	mu     sync.Mutex
	tree   *hashtree.Tree // as of the last scan; nil when any page may differ
	prints prints         // of the pages in tree

	suspects   suspects
	scanned    scanned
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
	m.scanned.replace(hashed{})
	dirty, err := m.written()
	switch {
	case err != nil:
	case tree == nil:
		m.prints = make(prints, m.Memory().Pages())
		tree, err = m.hashAll(m.prints, m.Tracker().Visit)
	case m.scanned.takes(len(dirty)):
		err = m.hashAndKeep(tree, dirty)
	default:
		err = hashInto(tree, m.prints, dirty, m.Tracker().Visit)
	}
	if err != nil {
		return nil, err
	}
	m.tree = tree
	return tree.Clone(), nil
}

// KeepScanned says whether what scans find is about to be read. They then keep it for ReadHashed, which takes RAM.
func (m *Machine) KeepScanned(on bool) { m.scanned.want(on) }

func (m *Machine) hashAndKeep(tree *hashtree.Tree, numbers []page.Number) error {
	p := hashed{numbers, make([]page.Hash, len(numbers)), page.Borrow(len(numbers))}
	if err := parallel.Chunks(len(numbers), hashChunk, func(from, to int) error {
		return m.copyAndHash(m.prints, numbers[from:to], p.hashes[from:to], p.content[from*page.Size:to*page.Size])
	}); err != nil {
		return err
	}
	for i, n := range numbers {
		tree.Set(n, p.hashes[i])
	}
	m.scanned.replace(p)
	return nil
}

// ReadHashed is Read, and also gives the hashes of what it has read. That is at least as new as the last Scan.
func (m *Machine) ReadHashed(numbers []page.Number, hashes []page.Hash, buf []byte) error {
	for i, n := range numbers {
		if dst := page.At(buf, i); !m.scanned.read(n, dst, &hashes[i]) {
			if err := m.copyAndHash(nil, numbers[i:i+1], hashes[i:i+1], dst); err != nil {
				return err
			}
		}
	}
	return nil
}

// Read fills buf with the given pages, which are ascending.
func (m *Machine) Read(numbers []page.Number, buf []byte) error {
	return visitPages(numbers, m.Tracker().Visit, func(i int, content []byte) { copy(page.At(buf, i), content) })
}

// copyAndHash hashes the copies, since the guest may go on writing.
func (m *Machine) copyAndHash(p prints, numbers []page.Number, hashes []page.Hash, buf []byte) error {
	err := m.Read(numbers, buf)
	for i, n := range numbers {
		hashes[i] = p.sum(n, page.At(buf, i))
	}
	return err
}

// Audit hashes the whole memory as it is, trusting no tracker and no earlier hash.
func (m *Machine) Audit() (*hashtree.Tree, error) { return m.hashAll(nil, m.Memory().Visit) }

func (m *Machine) hashAll(p prints, visit visitor) (*hashtree.Tree, error) {
	numbers, err := m.Memory().Data()
	if err != nil {
		return nil, err
	}
	tree := hashtree.New(m.Memory().Pages())
	for some := range slices.Chunk(numbers, hashPiece) {
		piece := pace.Begin()
		err := hashInto(tree, p, some, visit)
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
	m.prints = make(prints, m.Memory().Pages())
	tree, err := m.hashAll(m.prints, m.Memory().Visit)
	if err == nil {
		m.tree = tree
	}
	return err
}

// Fill writes pages, given ascending with their content end to end, into a guest that has never run.
// Once it has settled, they are read back and hashed.
func (m *Machine) Fill(numbers []page.Number, buf []byte) error {
	return m.fill(numbers, buf, func() error { return hashInto(m.tree, m.prints, numbers, m.Memory().Visit) })
}

// FillHashed is Fill for content that the caller has just hashed. What is read back is compared with that, which costs far less than hashing it.
func (m *Machine) FillHashed(numbers []page.Number, hashes []page.Hash, buf []byte) error {
	return m.fill(numbers, buf, func() error {
		return visitPages(numbers, m.Memory().Visit, func(i int, back []byte) {
			if bytes.Equal(back, page.At(buf, i)) {
				m.prints[numbers[i]].Store(fingerprint(page.At(buf, i)))
				m.tree.Set(numbers[i], inMemory(hashes[i]))
			} else {
				m.tree.Set(numbers[i], m.prints.sum(numbers[i], back))
			}
		})
	})
}

// fill calls rehash, with the lock, if the guest has settled.
func (m *Machine) fill(numbers []page.Number, buf []byte, rehash func() error) error {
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
	return rehash()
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

func hashInto(tree *hashtree.Tree, p prints, numbers []page.Number, visit visitor) error {
	hashes := make([]page.Hash, len(numbers))
	err := parallel.Chunks(len(numbers), hashChunk, func(from, to int) error {
		return visitPages(numbers[from:to], visit, func(i int, content []byte) { hashes[from+i] = p.sum(numbers[from+i], content) })
	})
	for i, n := range numbers {
		tree.Set(n, hashes[i])
	}
	return err
}
