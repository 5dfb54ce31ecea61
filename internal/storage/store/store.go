package store

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// ErrClosed is the error from reading or writing a store after Close.
var ErrClosed = errors.New("the store is closed")

// A Store is an open store, and is safe for concurrent use. Readers see each Append
// whole or not at all, and never wait for the disk to write.
//
// Once a write or a sync has failed, the store can still be read, but refuses to
// change until it is opened again.
type Store struct {
	fs    vfs.FS
	dir   string
	pages int
	sizes sizes
	bytes atomic.Int64 // the sum of the files' sizes

	room    *Room
	thrifty atomic.Bool

	// The locks are taken in this order.

	tidying sync.Mutex // held by Tidy
	rewrite *rewrite   // under way; changed under mu too
	serials serial     // the last given out

	writing sync.Mutex    // held to change the newest segment
	touched []page.Number // by its records
	filling atomic.Bool
	refusal error // from Tidy or Close; the newest segment remembers its own failures

	// Readers share files from before they consult the index until they have their
	// data, so that no segment is closed under them.
	files sync.RWMutex
	open  map[serial]*segment // nil once closed

	mu       sync.RWMutex // never held during I/O
	segments []*segment   // oldest first; empty once closed
	index    index
	former   former
	views    []*View
	stamp    Stamp
	staged   map[page.Number]stagedBlock
	ahead    *hashtree.Tree // the index's with the staged blocks; nil if there are none
}

// Append stores the blocks, later ones over earlier, along with the stamp. They
// can be read on return, and are durable after Sync. A crash keeps some prefix of
// the unsynced Appends, each of them whole. Append keeps no reference to blocks.
// It refuses, at no harm to the store, bad blocks, more than record.MaxSize bytes, or 4 GiB without a Tidy.
func (s *Store) Append(blocks []Block, stamp Stamp) error {
	entries, data := make([]entry, len(blocks)), make([][]byte, len(blocks))
	for i, b := range blocks {
		if err := errors.Join(s.checkRange(b.Number, 1), b.Check()); err != nil {
			return err
		}
		entries[i] = entry{number: b.Number, hash: b.Hash, extent: extent{length: uint16(len(b.Data)), checksum: record.Checksum(b.Data)}}
		data[i] = b.Data
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.change(func(newest *segment) error {
		h := head{stamp: stamp, entries: entries}
		body := newest.End() + record.Overhead + int64(h.size())
		if place(entries, newest.serial, body) > math.MaxUint32 {
			return fmt.Errorf("segment %s is full", newest.path(s.dir))
		}
		if err := newest.Append(h.encode(), data...); err != nil {
			return err
		}
		s.applyNewest(newest, h, body, newest.End())
		return nil
	})
}

// Sync makes every Append so far durable, and its loss damage. It waits for the disk twice.
func (s *Store) Sync() error { return s.persist((*segment).Sync) }

// Flush is Sync with one wait, for a copy that nothing relies on yet. What rots after a power cut may be dropped unnoticed.
func (s *Store) Flush() error { return s.persist((*segment).Flush) }

func (s *Store) persist(how func(newest *segment) error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.change(how)
}

// change runs f on the newest segment, unless the store refuses changes. The caller holds writing.
func (s *Store) change(f func(newest *segment) error) error {
	if s.refusal != nil {
		return s.refusal
	}
	s.mu.RLock()
	newest := s.newest()
	s.mu.RUnlock()
	before := newest.Size()
	err := f(newest)
	s.bytes.Add(newest.Size() - before)
	return err
}

func (s *Store) newest() *segment { return s.segments[len(s.segments)-1] }

// applyNewest shows readers a record of the newest segment, whose body lies between the offsets.
func (s *Store) applyNewest(newest *segment, h head, body, end int64) {
	s.filling.Store(s.fills(h, body, end))
	for _, e := range h.entries {
		s.touched = append(s.touched, e.number)
	}
	s.apply(newest, h, end)
}

func (s *Store) apply(seg *segment, h head, end int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range h.entries {
		s.former.note(&s.index, e.number)
		s.noteViews(e.number)
		s.index.set(e)
		s.uncover(e.number)
	}
	seg.used, seg.needs, seg.stamp, s.stamp = end, h.needs, h.stamp, h.stamp
}

func (s *Store) checkRange(first page.Number, count int) error {
	if end := int(first) + count; end > s.pages {
		return fmt.Errorf("page %d is beyond the end of a store of %d pages", end-1, s.pages)
	}
	return nil
}

// Stamp returns the stamp of the last Append, or the zero Stamp if there was none.
func (s *Store) Stamp() Stamp {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.stamp
}

// Tree returns the hashes of all pages as they have been appended, in a tree that is the caller's own.
func (s *Store) Tree() *hashtree.Tree {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.index.tree.Clone()
}

// ShareHashes has the store's hashes take no memory of their own where they are the same as a tree's.
func (s *Store) ShareHashes(other *hashtree.Tree) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index.tree.Share(other)
}

// Hash returns the hash of page n, which is page.Absent if the store lacks it.
func (s *Store) Hash(n page.Number) page.Hash {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.shownTree().Get(n)
}

// Len returns the number of pages that are not Absent.
func (s *Store) Len() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.shownTree().Len()
}

// Bytes returns the size of the store's files.
func (s *Store) Bytes() int64 { return s.bytes.Load() }

// Halt waits for the changes in progress, and refuses any more. The store can still be read, also while it is opened again.
func (s *Store) Halt() {
	s.tidying.Lock()
	defer s.tidying.Unlock()
	_ = s.refuse(ErrClosed)
}

// Close waits for the calls in progress and closes the files. It does not sync them.
func (s *Store) Close() error {
	for _, l := range []sync.Locker{&s.tidying, &s.writing, &s.files, &s.mu} {
		l.Lock()
		defer l.Unlock()
	}
	if s.rewrite != nil {
		s.room.giveBack(s.rewrite.taken, false)
		s.rewrite = nil
	}
	var err error
	for _, seg := range s.open {
		err = errors.Join(err, seg.Close())
	}
	s.former.follow(nil)
	s.open, s.segments, s.refusal = nil, nil, ErrClosed
	return err
}
