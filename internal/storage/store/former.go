package store

import (
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A store can go on reading the blocks that a copy elsewhere still has, after they have been replaced here, so that their
// successors can be sent as differences. Such a block stays where it is in the log, and moves to memory only when its
// segment is rewritten. It takes no disk, and is dropped once it would take more memory than this.
const (
	mostFormer      = 64 << 20  // for one store
	mostFormerInAll = 256 << 20 // for the process
	formerOverhead  = 128       // for each block
)

var formerRoom = semaphore.NewWeighted(mostFormerInAll)

// former is guarded by the store's mu.
type former struct {
	tree   *hashtree.Tree // of the other copy, or nil
	blocks map[page.Number]formerBlock
	bytes  int64
}

// A formerBlock has the hash that the tree gives it.
type formerBlock struct {
	extent
	data []byte // once it has left the log
}

// KeepFormer says what another copy holds, in a tree that becomes the store's. Nil means that there is none.
func (s *Store) KeepFormer(tree *hashtree.Tree) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.former.follow(tree)
}

// AdvanceFormer says that the other copy has been sent some blocks.
func (s *Store) AdvanceFormer(numbers []page.Number, hashes []page.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, n := range numbers {
		if s.former.tree != nil {
			s.former.drop(n)
			s.former.tree.Set(n, hashes[i])
		}
	}
}

// ReadVersion fills dst with page n as it is or was with hash h, and reports whether it could.
func (s *Store) ReadVersion(n page.Number, h page.Hash, dst []byte) bool {
	if h == page.Absent || s.checkRange(n, 1) != nil {
		return false
	}
	s.files.RLock()
	defer s.files.RUnlock()
	s.mu.RLock()
	e := s.index.get(n)
	if b, kept := s.former.blocks[n]; e.hash != h && kept && s.former.tree.Get(n) == h {
		e = b.entry(n, h)
	} else if e.hash != h {
		e = s.shown(n)
	}
	s.mu.RUnlock()
	if e.hash != h {
		return false
	}
	blocks, err := s.blocks(nil, []entry{e})
	return err == nil && blocks[0].Unpack(dst) == nil
}

func (b formerBlock) entry(n page.Number, h page.Hash) entry {
	if b.data != nil {
		return entry{number: n, hash: h, staged: &Block{Number: n, Hash: h, Data: b.data}}
	}
	return entry{number: n, hash: h, extent: b.extent}
}

func (f *former) follow(tree *hashtree.Tree) {
	for n := range f.blocks {
		if tree == nil || tree.Get(n) != f.tree.Get(n) {
			f.drop(n)
		}
	}
	f.tree = tree
}

// note is called just before page n is replaced in the index.
func (f *former) note(x *index, n page.Number) {
	if f.tree == nil {
		return
	}
	if old := x.extent(n); old.length > 0 && x.tree.Get(n) == f.tree.Get(n) {
		f.keep(n, formerBlock{extent: old})
	}
}

func (f *former) keep(n page.Number, b formerBlock) {
	f.drop(n)
	if size := b.size(); f.bytes+size <= mostFormer && formerRoom.TryAcquire(size) {
		if f.blocks == nil {
			f.blocks = map[page.Number]formerBlock{}
		}
		f.blocks[n], f.bytes = b, f.bytes+size
	}
}

func (f *former) drop(n page.Number) {
	if b, kept := f.blocks[n]; kept {
		f.bytes -= b.size()
		formerRoom.Release(b.size())
		if delete(f.blocks, n); len(f.blocks) == 0 {
			f.blocks = nil // a map never shrinks
		}
	}
}

func (b formerBlock) size() int64 { return int64(formerOverhead + len(b.data)) }

// rescueFormer moves to memory the former blocks in a rewrite's run, which the index no longer points into.
func (s *Store) rescueFormer(w *rewrite) {
	var entries []entry
	s.mu.RLock()
	for n, b := range s.former.blocks {
		if b.data == nil && w.holds(b.extent) {
			entries = append(entries, b.entry(n, s.former.tree.Get(n)))
		}
	}
	s.mu.RUnlock()
	slices.SortFunc(entries, func(a, b entry) int { return int(a.number) - int(b.number) }) // so that whole files are kept or dropped
	for part := range slices.Chunk(entries, lockedPages) {
		blocks, err := s.blocks(nil, part) // only Tidy and Close change open
		s.mu.Lock()
		for i, e := range part {
			switch {
			case s.former.blocks[e.number].extent != e.extent:
			case err != nil:
				s.former.drop(e.number)
			default:
				s.former.keep(e.number, formerBlock{data: slices.Clone(blocks[i].Data)})
			}
		}
		s.mu.Unlock()
	}
}
