package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// Salvage opens what is left of a store that may be damaged, as one that can only be read. It changes no file.
// Unless whole is true, any page may show an older version than was stored, or be absent. That includes
// a store whose last blocks did not move its position, since it may have been half-way through catching up.
func Salvage(fs vfs.FS, dir string, pages int) (_ *Store, whole bool, _ error) {
	s := &Store{fs: fs, dir: filepath.Clean(dir), pages: pages, sizes: defaultSizes, open: map[serial]*segment{}, index: newIndex(pages), staged: map[page.Number]stagedBlock{}}
	s.refusal = errors.New("a salvaged store cannot be changed")
	names, err := fs.List(dir)
	found, newest := spansOf(names), reach(names)
	if err != nil {
		return nil, false, err
	} else if len(found) == 0 {
		return nil, false, fmt.Errorf("%s holds no store", dir)
	}
	spans, covered, gap := widest(found)
	unsealed := func(name span) bool { _, _, err := s.summaryOf(name); return err != nil }
	whole = gap == nil && s.checkCovered(spans, covered) == nil && !slices.ContainsFunc(spans[:len(spans)-1], unsealed)
	next := firstSegment
	for _, name := range found {
		if name.last < next { // a rewrite has replaced it
			continue
		}
		seg, sound := s.newSegment(name), false
		seg.Log, sound, err = record.Salvage(fs, name.path(dir), func(r record.Record) {
			if len(r.Head) == 0 { // a rewrite's data, which its summary lists
				return
			}
			h, err := decodeHead(seg.serial, r)
			if err != nil || s.check(h, newest) != nil {
				whole = false
			}
			if err == nil && s.check(h, h.needs) == nil {
				s.filling.Store(s.fills(h, r.Body, r.End))
				s.apply(seg, h, r.End)
			}
		})
		if err != nil {
			return nil, false, errors.Join(err, s.Close())
		}
		s.adopt(seg)
		s.segments, next, whole = append(s.segments, seg), name.last+1, whole && sound
	}
	return s, whole && !s.Filling() && s.checkBases() == nil, nil
}

// Take durably adds the pages that only the other store has, but for those that have rotted. The stamp stays as it is.
func (s *Store) Take(other *Store) error {
	var batch []Block
	for n, more := other.Next(0); more; {
		if s.Hash(n) == page.Absent {
			blocks, _ := other.Get([]page.Number{n})
			batch = append(batch, blocks...)
		}
		if n, more = other.Next(n + 1); !more || len(batch)*page.Size >= s.sizes.step {
			if err := errors.Join(s.Append(batch, s.Stamp()), s.Flush()); err != nil {
				return err
			}
			if _, err := s.Tidy(); err != nil {
				return err
			}
			batch = nil
		}
	}
	return nil
}
