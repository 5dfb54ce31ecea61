package store

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

const (
	// draftName is the file of a rewrite that has not finished.
	draftName = "draft"

	// lockedPages is how many entries a rewrite looks up or moves under one hold of the index's lock.
	lockedPages = 256
)

// A rewrite copies what is alive in a run of sealed segments, in the order of the pages, to a file that then
// takes the run's place. Later segments still win over it, so it needs no ordering with Appends. Its
// records have no heads: only its summary is ever read.
type rewrite struct {
	run     []*segment
	draft   *segment
	todo    []page.Number
	summary head
	basis   basis
	taken   int64 // of the room
	dropped bool
}

func (w *rewrite) holds(e extent) bool {
	return slices.ContainsFunc(w.run, func(seg *segment) bool { return seg.serial == e.file })
}

func (s *Store) startRewrite(run []*segment, taken int64) (err error) {
	w := &rewrite{run: run, taken: taken, draft: s.newSegment(span{run[0].first, run[len(run)-1].last})}
	defer func() {
		if err != nil {
			s.room.giveBack(w.taken, false)
		}
	}()
	for _, seg := range run {
		h, err := seg.summary()
		if errors.Is(err, record.ErrUnreadable) || errors.Is(err, ErrDamaged) {
			h, err = s.recall(seg)
		}
		if err != nil {
			return err
		}
		w.summary.stamp, w.basis.source = h.stamp, record.Checksum(h.encode())
		for entries := range slices.Chunk(h.entries, lockedPages) {
			for i, now := range s.lookUp(len(entries), func(i int) page.Number { return entries[i].number }) {
				switch {
				case now.file == seg.serial:
					w.todo = append(w.todo, now.number)
				case now.hash == page.Absent && entries[i].hash == page.Absent && run[0].first != firstSegment:
					w.todo = append(w.todo, now.number) // an older segment may hold the page
				}
			}
		}
	}
	w.todo = distinct(w.todo)
	if err := s.checkFiles(); err != nil {
		return err
	}
	if w.draft.Log, err = record.Create(s.fs, filepath.Join(s.dir, draftName)); err != nil {
		return s.dropIfFull(w, err)
	}
	s.adopt(w.draft)
	s.setRewrite(w)
	return nil
}

// recall stands in for a segment's summary. It has the pages that are alive there, and drops those that an older segment has in vain.
func (s *Store) recall(seg *segment) (head, error) {
	h := head{stamp: seg.stamp}
	for _, older := range s.segments[:slices.Index(s.segments, seg)] { // only Tidy and Close change segments
		theirs, err := older.summary()
		if err != nil {
			return head{}, err
		}
		for _, e := range theirs.entries {
			h.entries = append(h.entries, entry{number: e.number, hash: page.Absent})
		}
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for key, g := range s.index.groups {
		for i := range groupSize {
			if g.extent(i).file == seg.serial {
				h.entries = append(h.entries, s.index.get(key*groupSize+page.Number(i)))
			}
		}
	}
	return h, nil
}

func (s *Store) setRewrite(w *rewrite) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rewrite = w
}

func (s *Store) continueRewrite() error {
	w := s.rewrite
	before := w.draft.Size()
	defer func() {
		if w.dropped {
			s.bytes.Add(-before)
		} else {
			s.bytes.Add(w.draft.Size() - before)
		}
	}()
	if len(w.todo) == 0 {
		return s.finishRewrite(w)
	}
	var entries []entry
	todo := w.todo
	for size := 0; size < s.sizes.step && len(todo) > 0; {
		count := min(len(todo), (s.sizes.step-size+page.Size-1)/page.Size, lockedPages)
		for _, e := range s.lookUp(count, func(i int) page.Number { return todo[i] }) {
			if size += entrySize; w.holds(e.extent) || e.hash == page.Absent {
				entries, size = append(entries, e), size+int(e.length)
			}
		}
		todo = todo[count:]
	}
	data, err := s.fetch(nil, entries) // only Tidy and Close change open
	if err != nil {
		return err
	}
	w.todo = todo
	body := w.draft.End() + record.Overhead
	end := place(entries, w.draft.serial, body)
	if w.summary.entries = append(w.summary.entries, entries...); end == body {
		return nil
	}
	// Syncing as it goes leaves the disk little to flush when an Append needs it.
	return s.dropIfFull(w, errors.Join(w.draft.Append(nil, data...), w.draft.Flush()))
}

func (s *Store) finishRewrite(w *rewrite) error {
	// Whatever replaced the blocks that were left out must be durable before they go.
	s.mu.RLock()
	w.summary.needs, w.basis.end = s.newest().last, max(s.newest().used, record.Start)
	s.mu.RUnlock()
	if err := cmp.Or(s.Flush(), s.checkFiles()); err != nil {
		return err
	}
	if err := cmp.Or(w.draft.Append(nil, w.basis.encode()), w.draft.Seal(w.summary.encode())); err != nil {
		return s.dropIfFull(w, err)
	}
	if err := s.fs.Rename(filepath.Join(s.dir, draftName), w.draft.path(s.dir)); err != nil {
		return err
	}
	if err := s.fs.SyncDir(s.dir); err != nil {
		return err
	}
	s.repoint(w)
	s.rescueFormer(w)
	defer s.room.giveBack(w.taken, false)

	s.files.Lock()
	for _, old := range w.run {
		delete(s.open, old.serial)
		s.bytes.Add(-old.Size())
	}
	s.files.Unlock()
	var err error
	for _, old := range w.run {
		if err = errors.Join(err, old.Close()); old.span != w.draft.span {
			err = errors.Join(err, s.fs.Remove(old.path(s.dir)))
		}
	}
	return err
}

// repoint puts the draft in the run's place, and moves to it the pages that are still in the run.
func (s *Store) repoint(w *rewrite) {
	for entries := range slices.Chunk(w.summary.entries, lockedPages) {
		s.mu.Lock()
		for _, e := range entries {
			if w.holds(s.index.extent(e.number)) {
				s.index.set(e)
			}
		}
		s.mu.Unlock()
	}
	dropped := drops(w.summary.entries)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, old := range w.run {
		delete(s.index.live, old.serial)
	}
	at := slices.Index(s.segments, w.run[0])
	w.draft.used, w.draft.drops, w.draft.stamp = w.draft.End(), dropped, w.summary.stamp
	s.segments, s.rewrite = slices.Replace(s.segments, at, at+len(w.run), w.draft), nil
}
