package codec

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	mostReads = 8 // of other pages, for one page

	// A stretch with fewer different bytes than this costs zstd less than a splice would.
	leastVariety = 16

	// A splice that ends this near the edge of its page is looked for in the neighbour too.
	nearEdge = 512
)

// A Matcher finds splices: stretches of pages that the receiver holds elsewhere. Anchors find one place in a file
// that has moved, and the matcher follows it both ways from there, so that even a sparse index finds all of the file.
type Matcher struct {
	Indexes []*Index

	// Hints, unless it is nil, appends the blocks of layers that may have some of the anchors.
	Hints func(dst []Hint, anchors Anchors) []Hint

	// Read gives a page as the receiver holds it, and reports whether that is known. It may be asked for any number.
	Read func(ref Ref, dst []byte) bool
}

// Match sets the splices of each page with content of its own, unless that is so like its old version that it
// will go as a diff. It returns the anchors of those that it searched for. Calls with other pages may be concurrent.
func (m Matcher) Match(pages []Page) []Anchors {
	s := search{Matcher: m, other: page.Borrow(1)}
	defer page.Return(s.other)
	found := make([]Anchors, len(pages))
	for i := range pages {
		if p := &pages[i]; p.HasContent() && (p.Old == nil || !nearlyEqual(p.Old, p.Content)) {
			if s.begin(p); i > 0 {
				s.follow(&pages[i-1])
			}
			found[i] = AnchorsOf(p.Content)
			s.lookUp(found[i])
		}
	}
	for i := len(pages) - 2; i >= 0; i-- {
		if found[i] != nil {
			s.begin(&pages[i])
			s.follow(&pages[i+1])
		}
	}
	return found
}

// A search works on one page at a time.
type search struct {
	Matcher
	page  *Page
	reads int
	other []byte // the last page that was read
	has   Ref    // which that is
	hints []Hint
	left  Anchors
}

func (s *search) begin(p *Page) { s.page, s.reads = p, 0 }

// follow tries what lies beside the source of a neighbour's nearer end.
func (s *search) follow(neighbour *Page) {
	step, list := int(s.page.Number)-int(neighbour.Number), neighbour.Splices
	if neighbour.Same.Source != None {
		list = []Splice{{Length: page.Size, From: neighbour.Same}}
	}
	switch last := len(list) - 1; {
	case last < 0:
	case step == 1 && list[last].At+list[last].Length >= page.Size-nearEdge:
		s.align(list[last].From, list[last].Offset-list[last].At+page.Size, 0)
	case step == -1 && list[0].At <= nearEdge:
		s.align(list[0].From, list[0].Offset-list[0].At-page.Size, page.Size-1)
	}
}

// lookUp tries the places of the anchors that no splice covers yet.
func (s *search) lookUp(anchors Anchors) {
	uncovered := func() Anchors {
		s.left = slices.DeleteFunc(append(s.left[:0], anchors...), func(a Anchor) bool { return s.covers(a.At) })
		return s.left
	}
	for _, x := range s.Indexes {
		for _, hint := range x.hints(uncovered()) {
			s.align(hint.From, hint.Offset-hint.At, hint.At)
		}
	}
	if s.Hints == nil {
		return
	}
	s.hints = s.Hints(s.hints[:0], uncovered())
	for _, hint := range s.hints {
		if !s.covers(hint.At) && s.read(hint.From) {
			if offset := bytes.Index(s.other, s.page.Content[hint.At:][:anchorSize]); offset >= 0 {
				s.align(hint.From, offset-hint.At, hint.At)
			}
		}
	}
}

func (s *search) covers(at int) bool {
	return slices.ContainsFunc(s.page.Splices, func(c Splice) bool { return c.At <= at && at < c.At+c.Length })
}

// align compares the page with the bytes that begin shift bytes after the start of another, unless it has a splice at the given offset.
// Those bytes lie in two pages. It reads the one opposite that offset, and the other only if the likeness goes on towards it.
func (s *search) align(from Ref, shift, at int) {
	start := int(from.Number.Offset()) + shift
	if s.covers(at) || start+at < 0 {
		return
	}
	n := (start + at) / page.Size
	first, end := s.compare(from.Source, n, start)
	switch seam := n*page.Size - start; {
	case first == end:
	case seam > 0 && first <= seam+nearEdge && !s.covers(seam-1):
		s.compare(from.Source, n-1, start)
	case seam < 0 && end >= seam+page.Size-nearEdge && !s.covers(seam+page.Size):
		s.compare(from.Source, n+1, start)
	}
}

// compare adds the splices from page n of a source, in which the page would begin at the given byte. It returns the range that they span.
func (s *search) compare(source Source, n, start int) (first, end int) {
	p, from, shift := s.page, Ref{source, page.Number(n)}, start-n*page.Size
	if n < 0 || n > math.MaxUint32 || !s.read(from) {
		return 0, 0
	}
	first = page.Size
	for at, length := range equalRuns(p.Content, s.other, shift) {
		p.Splices, first, end = append(p.Splices, Splice{at, length, from, at + shift}), min(first, at), at+length
	}
	p.Splices = disjoint(p.Splices)
	return min(first, end), end
}

func (s *search) read(ref Ref) bool {
	if ref != s.has && s.reads < mostReads {
		if s.reads, s.has = s.reads+1, (Ref{}); s.Read(ref, s.other) {
			s.has = ref
		}
	}
	return ref == s.has
}

func nearlyEqual(old, now []byte) bool { return differsByLess(old, now, largeDiff) }

// differsByLess reports whether fewer than so many bytes lie in words that differ.
func differsByLess(old, now []byte, limit int) bool {
	differing := 0
	for at := 0; at < page.Size && differing < limit; at += wordSize {
		if word(old, at) != word(now, at) {
			differing += wordSize
		}
	}
	return differing < limit
}

// equalRuns yields the offset and length of each stretch of p that is worth a splice, and that other has shift bytes further on.
func equalRuns(p, other []byte, shift int) iter.Seq2[int, int] {
	return func(yield func(at, length int) bool) {
		first, end := max(0, -shift), min(page.Size, page.Size-shift)
		for at := first; at+wordSize <= end; at += wordSize {
			if word(p, at) != word(other, at+shift) {
				continue
			}
			from := at
			for from > first && p[from-1] == other[from-1+shift] {
				from--
			}
			for at+wordSize <= end && word(p, at) == word(other, at+shift) {
				at += wordSize
			}
			for at < end && p[at] == other[at+shift] {
				at++
			}
			if at-from >= shortestSplice && variety(p[from:at]) >= leastVariety && !yield(from, at-from) {
				return
			}
		}
	}
}

// variety estimates, from below, how many different bytes a stretch has.
func variety(stretch []byte) int {
	var seen uint64
	for _, b := range stretch {
		seen |= 1 << ((b ^ b>>6*21) % 64)
	}
	return bits.OnesCount64(seen)
}

// disjoint sorts splices, and trims or drops those that overlap.
func disjoint(list []Splice) []Splice {
	slices.SortFunc(list, func(a, b Splice) int { return cmp.Or(a.At-b.At, b.Length-a.Length) })
	kept, done := list[:0], 0
	for _, c := range list {
		if overlap := max(done-c.At, 0); c.Length-overlap >= shortestSplice {
			kept, done = append(kept, Splice{c.At + overlap, c.Length - overlap, c.From, c.Offset + overlap}), c.At+c.Length
		}
	}
	return kept
}
