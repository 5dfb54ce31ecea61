package store

import "slices"

const groupSize = 16

// A group holds the extents of neighbouring pages. The extent of an Absent page is zero.
// Most groups lie end to end in one file, as long writes and rewrites leave them, and then take half the memory.
type group struct {
	scattered *[groupSize]start // nil if they lie so
	first     start
	checksums [groupSize]uint32
	sizes     [groupSize]uint16 // one more than the length, or zero if the page is Absent
}

// A start is where an extent begins.
type start struct {
	file   serial
	offset uint32
}

func (g *group) extent(i int) extent {
	if g.sizes[i] == 0 {
		return extent{}
	}
	at := g.first
	if g.scattered != nil {
		at = g.scattered[i]
	} else {
		for _, size := range g.sizes[:i] {
			at = at.after(size)
		}
	}
	return extent{file: at.file, offset: at.offset, checksum: g.checksums[i], length: g.sizes[i] - 1}
}

func (s start) after(size uint16) start { return start{s.file, s.offset + uint32(max(size, 1)-1)} }

func (g *group) set(i int, e extent) {
	if g.continuedBy(i, e) {
		g.checksums[i], g.sizes[i] = e.checksum, e.length+1
		return
	}
	starts := g.starts()
	if starts[i], g.checksums[i], g.sizes[i] = (start{e.file, e.offset}), e.checksum, e.length+1; e == (extent{}) {
		g.sizes[i] = 0
	}
	var joined bool
	if g.first, joined = g.joined(&starts); joined {
		g.scattered = nil
	} else if g.scattered == nil {
		g.scattered = new(starts)
	} else {
		*g.scattered = starts
	}
}

// continuedBy reports whether a page would be the last of a group that lies end to end, as most pages of a long write are.
func (g *group) continuedBy(i int, e extent) bool {
	end := g.first
	for _, size := range g.sizes[:i] {
		end = end.after(size)
	}
	return g.scattered == nil && e != extent{} && end == start{e.file, e.offset} && slices.Max(g.sizes[i:]) == 0
}

// starts returns each page's. Those of Absent pages mean nothing.
func (g *group) starts() (starts [groupSize]start) {
	if g.scattered != nil {
		return *g.scattered
	}
	at := g.first
	for i, size := range &g.sizes {
		starts[i], at = at, at.after(size)
	}
	return starts
}

// joined reports whether the pages would lie end to end with these starts, and from where.
func (g *group) joined(starts *[groupSize]start) (first start, _ bool) {
	var next start
	for i, size := range &g.sizes {
		switch {
		case size == 0:
			continue
		case first == start{}:
			first = starts[i]
		case starts[i] != next:
			return start{}, false
		}
		next = starts[i].after(size)
	}
	return first, true
}
