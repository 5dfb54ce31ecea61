package store

import (
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// An index holds each page's last entry.
type index struct {
	tree *hashtree.Tree

	// groups has the extents of the pages that are not Absent, by page number
	// over groupSize. No group is empty.
	groups map[page.Number]*group

	// live is, for each file, the space that those pages would take if each had a record
	// to itself. So a segment in which nothing was replaced is no larger than this.
	live map[serial]int64
}

func newIndex(pages int) index {
	return index{tree: hashtree.New(pages), groups: map[page.Number]*group{}, live: map[serial]int64{}}
}

func (x *index) get(n page.Number) entry {
	return entry{number: n, hash: x.tree.Get(n), extent: x.extent(n)}
}

func (x *index) extent(n page.Number) extent {
	g := x.groups[n/groupSize]
	if g == nil {
		return extent{}
	}
	return g.extent(int(n % groupSize))
}

func (x *index) set(e entry) {
	if e.hash == page.Absent {
		e.extent = extent{}
	}
	key, i := e.number/groupSize, int(e.number%groupSize)
	g := x.groups[key]
	if g == nil {
		if e.hash == page.Absent {
			return
		}
		g = new(group)
		x.groups[key] = g
	}
	if old := g.extent(i); old != (extent{}) {
		x.live[old.file] -= old.space()
	}
	x.live[e.file] += e.space()
	x.tree.Set(e.number, e.hash)
	g.set(i, e.extent)
	if e.hash == page.Absent && *g == (group{}) {
		delete(x.groups, key)
	}
}

// space returns the size of a record that holds this block alone and of its entry in a summary, or 0 if it is Absent.
func (e extent) space() int64 {
	if e == (extent{}) {
		return 0
	}
	return record.Overhead + headSize + 2*entrySize + int64(e.length)
}
