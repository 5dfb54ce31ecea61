package store

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// A segmentID numbers a store's segments in the order that they were begun.
type segmentID uint32

const firstSegment segmentID = 1

// A span names a file by the segments that it stands for.
type span struct{ first, last segmentID }

const (
	nameFormat = "%010d-%010d.seg"

	// nextName is the file of an empty segment that is about to follow the newest.
	nextName = "next"
)

func (s span) name() string { return fmt.Sprintf(nameFormat, s.first, s.last) }

func (s span) path(dir string) string { return filepath.Join(dir, s.name()) }

// A serial tells an open file from any that it replaces. It is never zero, and never written down.
type serial uint32

type segment struct {
	span
	*record.Log
	serial serial

	unreadable atomic.Bool // in part, so no repair is appended to it for long

	// Guarded by the store's mu.
	stamp Stamp     // of its last record
	used  int64     // bytes, without the zeros after the records
	needs segmentID // by its last record as it was opened
	drops int       // entries of its summary that drop a page
}

// newSegment returns a segment that has no log yet. The caller holds tidying.
func (s *Store) newSegment(name span) *segment {
	s.serials++
	return &segment{span: name, serial: s.serials}
}

// adopt lets readers use a segment, and makes it Close's to close.
func (s *Store) adopt(seg *segment) {
	s.files.Lock()
	defer s.files.Unlock()
	s.open[seg.serial] = seg
	s.bytes.Add(seg.Size())
}

func (seg *segment) summary() (head, error) {
	r, err := seg.Summary()
	if err != nil {
		return head{}, err
	}
	return decodeHead(seg.serial, r)
}

func drops(entries []entry) (count int) {
	for _, e := range entries {
		if e.hash == page.Absent {
			count++
		}
	}
	return count
}

// listSegments returns the segments in dir, oldest first, and each before those that it covers.
func listSegments(fs vfs.FS, dir string) ([]span, error) {
	names, err := fs.List(dir)
	return spansOf(names), err
}

// Newest returns which of a folder's names is the segment that a store appends to, if any is.
func Newest(names []string) string {
	if spans := spansOf(names); len(spans) > 0 {
		return spans[len(spans)-1].name()
	}
	return ""
}

func spansOf(names []string) (spans []span) {
	for _, name := range names {
		var s span
		if _, err := fmt.Sscanf(name, nameFormat, &s.first, &s.last); err == nil && name == s.name() && s.first <= s.last {
			spans = append(spans, s)
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last)) })
	return spans
}

// reach returns the last segment that a head in the folder may need.
func reach(names []string) (last segmentID) {
	for _, s := range spansOf(names) {
		last = max(last, s.last)
	}
	if slices.Contains(names, nextName) {
		last++
	}
	return last
}

// widest splits a list of segments into those that make up the store, and those that a rewrite has replaced.
func widest(found []span) (spans, covered []span, _ error) {
	next := firstSegment
	for _, s := range found {
		switch {
		case s.first == next:
			spans, next = append(spans, s), s.last+1
		case s.last < next:
			covered = append(covered, s)
		default:
			return nil, nil, missing(next)
		}
	}
	if len(spans) == 0 {
		return nil, nil, missing(next)
	}
	return spans, covered, nil
}

func missing(id segmentID) error { return fmt.Errorf("%w: segment %d is missing", ErrDamaged, id) }
