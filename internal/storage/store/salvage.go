package store

import (
	"cmp"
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
	found, err := listSegments(fs, dir)
	if err != nil {
		return nil, false, err
	} else if len(found) == 0 {
		return nil, false, fmt.Errorf("%s holds no store", dir)
	}
	spans, covered, gap := widest(found)
	unsealed := func(name span) bool { _, err := s.summaryOf(name); return err != nil }
	whole = gap == nil && s.checkCovered(spans, covered) == nil && !slices.ContainsFunc(spans[:len(spans)-1], unsealed)
	next, filling := firstSegment, false
	newest := slices.MaxFunc(found, func(a, b span) int { return cmp.Compare(a.last, b.last) }).last
	for _, name := range found {
		if name.last < next { // a rewrite has replaced it
			continue
		}
		seg, sound, rewritten := s.newSegment(name), false, false
		seg.Log, sound, err = record.Salvage(fs, name.path(dir), func(r record.Record) {
			if len(r.Head) == 0 { // a rewrite's data, which its summary lists
				rewritten = true
				return
			}
			h, err := decodeHead(seg.serial, r)
			if err != nil || s.check(h, newest) != nil {
				whole = false
			}
			if h.needs = 0; err == nil && s.check(h, 0) == nil {
				filling = h.stamp.Position == s.stamp.Position && (filling || len(h.entries) > 0 && (!rewritten || h.stamp == Stamp{}))
				s.apply(seg, h, r.End)
			}
		})
		if err != nil {
			return nil, false, errors.Join(err, s.Close())
		}
		s.adopt(seg)
		s.segments, next, whole = append(s.segments, seg), name.last+1, whole && sound
	}
	return s, whole && !filling, nil
}
