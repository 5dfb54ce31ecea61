package store

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// A RotError reports a block whose data is no longer what was stored, or cannot be read.
// Appending the block again repairs it.
type RotError struct {
	Number page.Number
	Hash   page.Hash // of the content that the block should have
}

func (e *RotError) Error() string {
	return fmt.Sprintf("stored block %d with hash %s has rotted", e.Number, e.Hash.Short())
}

// maxGap is the most unwanted bytes that a read spans to save a call: enough for
// the head between two small Appends.
const maxGap = 1024

var scratches = sync.Pool{New: func() any { return new([]byte) }}

// Get returns the given pages as they are stored, in the same order. A page that
// the store lacks has the hash page.Absent.
func (s *Store) Get(numbers []page.Number) ([]Block, error) { return s.GetIn(nil, numbers) }

// GetIn is Get, but reads the data into room as far as that goes.
func (s *Store) GetIn(room []byte, numbers []page.Number) ([]Block, error) {
	if len(numbers) > 0 {
		if err := s.checkRange(slices.Max(numbers), 1); err != nil {
			return nil, err
		}
	}
	s.files.RLock()
	defer s.files.RUnlock()
	return s.blocks(room, s.lookUpWith(s.shown, len(numbers), func(i int) page.Number { return numbers[i] }))
}

// Changes returns the first pages, up to limit, whose hashes differ from those in the tree. They are
// all as they were at one moment. So if there are fewer than limit, they bring the tree to that moment.
func (s *Store) Changes(since *hashtree.Tree, limit int) ([]Block, error) {
	s.files.RLock()
	defer s.files.RUnlock()
	since.Root() // hashed now, and not while Append waits
	var entries []entry
	s.mu.Lock()
	for n := range hashtree.Diff(since, s.shownTree()) {
		if entries = append(entries, s.shown(n)); len(entries) == limit {
			break
		}
	}
	s.mu.Unlock()
	return s.blocks(nil, entries)
}

// blocks reads entries that were looked up while the caller has held files.
func (s *Store) blocks(room []byte, entries []entry) ([]Block, error) {
	data, err := s.fetch(room, entries)
	if err != nil {
		return nil, err
	}
	blocks := make([]Block, len(entries))
	for i, e := range entries {
		if blocks[i], err = e.block(data[i]); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

// Read unpacks a run of whole pages into dst and returns their hashes. It leaves
// the Absent ones untouched. After an error, the others hold nothing of use.
func (s *Store) Read(first page.Number, dst []byte) ([]page.Hash, error) {
	if len(dst)%page.Size != 0 {
		return nil, fmt.Errorf("cannot read %d bytes: not a whole number of pages", len(dst))
	}
	hashes := make([]page.Hash, len(dst)/page.Size)
	if err := s.checkRange(first, len(hashes)); err != nil {
		return nil, err
	}
	s.files.RLock()
	defer s.files.RUnlock()
	entries := s.lookUpWith(s.shown, len(hashes), func(i int) page.Number { return first + page.Number(i) })
	for i, r := range runs(entries) {
		if err := s.unpack(r, dst[i*page.Size:][:len(r.entries)*page.Size]); err != nil {
			return nil, err
		}
	}
	for i, e := range entries {
		hashes[i] = e.hash
	}
	return hashes, nil
}

// lookUp returns the entries that have been appended for some pages.
func (s *Store) lookUp(count int, number func(i int) page.Number) []entry {
	return s.lookUpWith(s.index.get, count, number)
}

func (s *Store) lookUpWith(get func(page.Number) entry, count int, number func(i int) page.Number) []entry {
	entries := make([]entry, count)
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := range entries {
		entries[i] = get(number(i))
	}
	return entries
}

// fetch returns each entry's data, unchecked.
func (s *Store) fetch(room []byte, entries []entry) ([][]byte, error) {
	data := make([][]byte, 0, len(entries))
	for _, r := range runs(entries) {
		var span []byte
		if size := int(r.end - r.start); size <= len(room) {
			span, room = room[:size], room[size:]
		} else {
			span = make([]byte, size)
		}
		if err := s.readSpan(r, span); err != nil {
			return nil, err
		}
		for _, e := range r.entries {
			data = append(data, r.data(span, e))
		}
	}
	return data, nil
}

// unpack fills dst with a run's pages. If the disk has them just as dst wants
// them, it reads them straight in.
func (s *Store) unpack(r run, dst []byte) error {
	span, length := dst, int(r.end-r.start)
	direct := length == len(dst) && !slices.ContainsFunc(r.entries, func(e entry) bool { return e.length != page.Size })
	if !direct {
		scratch := scratches.Get().(*[]byte)
		defer scratches.Put(scratch)
		*scratch = slices.Grow((*scratch)[:0], length)
		span = (*scratch)[:length]
	}
	if err := s.readSpan(r, span); err != nil {
		return err
	}
	for i, e := range r.entries {
		b, err := e.block(r.data(span, e))
		if err != nil {
			return err
		}
		// An encoding that was bad when it was appended needs the same repair as rot.
		if !direct && b.Unpack(dst[i*page.Size:]) != nil {
			return &RotError{Number: e.number, Hash: e.hash}
		}
	}
	return nil
}

func (s *Store) readSpan(r run, span []byte) error {
	if s.open == nil {
		return ErrClosed
	}
	if len(span) == 0 {
		return nil
	}
	seg := s.open[r.file]
	err := seg.ReadAt(span, r.start)
	if errors.Is(err, record.ErrUnreadable) {
		return s.readEach(seg, r, span)
	}
	if err != nil {
		return fmt.Errorf("read %d bytes at offset %d of %s: %w", len(span), r.start, seg.path(s.dir), err)
	}
	return nil
}

// readEach reads a run's blocks without the bytes between them. The first that cannot be read has rotted.
func (s *Store) readEach(seg *segment, r run, span []byte) error {
	for _, e := range r.entries {
		if e.length == 0 {
			continue
		}
		if err := seg.ReadAt(r.data(span, e), int64(e.offset)); err != nil {
			seg.unreadable.Store(true)
			return fmt.Errorf("%w: %w", &RotError{Number: e.number, Hash: e.hash}, err)
		}
	}
	return nil
}

// block checks data against the entry.
func (e entry) block(data []byte) (Block, error) {
	if e.staged != nil {
		return *e.staged, nil
	}
	if record.Checksum(data) != e.checksum || string(data) == rottenData {
		return Block{}, &RotError{Number: e.number, Hash: e.hash}
	}
	return Block{Number: e.number, Hash: e.hash, Data: data}, nil
}

// A run is a series of entries whose data, if they have any, lies in order in one
// span of a segment.
type run struct {
	entries    []entry
	file       serial
	start, end int64
}

// runs splits entries into runs, and yields each with the index of its first entry.
func runs(entries []entry) iter.Seq2[int, run] {
	return func(yield func(int, run) bool) {
		for first, next := 0, 0; first < len(entries); first = next {
			var r run
			for next < len(entries) && r.extend(entries[next].extent) {
				next++
			}
			if r.entries = entries[first:next]; !yield(first, r) {
				return
			}
		}
	}
}

// extend widens the span to cover e, if e can be part of the run.
func (r *run) extend(e extent) bool {
	switch {
	case e.length == 0:
		return true
	case r.start == r.end:
		r.file, r.start = e.file, int64(e.offset)
	case e.file != r.file || int64(e.offset) < r.end || int64(e.offset) > r.end+maxGap:
		return false
	}
	r.end = e.end()
	return true
}

// data returns e's part of the run's span.
func (r run) data(span []byte, e entry) []byte {
	if e.length == 0 {
		return nil
	}
	return span[int64(e.offset)-r.start:][:e.length:e.length]
}
