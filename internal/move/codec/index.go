package codec

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	anchorSize   = 32
	usualAnchors = 24 // room for one page's
	slotsPerPage = 4
	mostReads    = 8 // of other pages, for one page

	// A stretch with fewer different bytes than this costs zstd less than a splice would.
	leastVariety = 16

	// A slot is a check, a source, a page number and an offset, from the top bit down.
	offsetBits = 12
	sourceAt   = offsetBits + 32
	checkAt    = sourceAt + 2
)

// An Index finds content that has moved: a stretch of one page at any offset of another. It only gives hints, which
// Match compares, so what has been overwritten need never be removed. It is safe for concurrent use.
type Index struct {
	mu    sync.RWMutex
	slots []uint64
}

// NewIndex returns an index for a memory of so many pages. It takes under 1% of that memory's size.
func NewIndex(pages int) *Index { return &Index{slots: make([]uint64, max(pages, 1)*slotsPerPage)} }

// slot returns the place of an anchor, and the check that tells it from others there.
func (x *Index) slot(hash uint64) (_ *uint64, check uint64) {
	i, rest := bits.Mul64(hash, uint64(len(x.slots)))
	return &x.slots[i], rest >> checkAt
}

// Add notes the anchors of a page that the receiver holds.
func (x *Index) Add(ref Ref, found Anchors) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, a := range found {
		slot, check := x.slot(a.hash)
		*slot = check<<checkAt | uint64(ref.Source)<<sourceAt | uint64(ref.Number)<<offsetBits | uint64(a.at)
	}
}

// hints returns where each anchor was last seen, if it has been.
func (x *Index) hints(found Anchors) (hints []Splice) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, a := range found {
		slot, check := x.slot(a.hash)
		if from := (Ref{Source(*slot >> sourceAt & 3), page.Number(*slot >> offsetBits)}); *slot>>checkAt == check && from.Source != None {
			hints = append(hints, Splice{a.at, anchorSize, from, int(*slot % page.Size)})
		}
	}
	return hints
}

// Match sets the splices of a page with content of its own, unless it is so like its old version that it will go as a diff.
// It calls read for what the receiver holds in other pages, which reports whether that is known. It returns any anchors that it looked up.
func (x *Index) Match(p *Page, read func(ref Ref, dst []byte) bool) Anchors {
	if p.Old != nil && nearlyEqual(p.Old, p.Content) {
		return nil
	}
	other := page.Borrow(1)
	defer page.Return(other)
	var list []Splice
	found, reads := AnchorsOf(p.Content), 0
	for _, hint := range x.hints(found) {
		if reads == mostReads || slices.ContainsFunc(list, func(c Splice) bool { return c.At <= hint.At && hint.At < c.At+c.Length }) {
			continue
		}
		if reads++; read(hint.From, other) {
			shift := hint.Offset - hint.At
			for at, length := range equalRuns(p.Content, other, shift) {
				list = append(list, Splice{at, length, hint.From, at + shift})
			}
		}
	}
	p.Splices = disjoint(list)
	return found
}

// nearlyEqual reports whether fewer than largeDiff bytes lie in words that differ.
func nearlyEqual(old, now []byte) bool {
	differing := 0
	for at := 0; at < page.Size && differing < largeDiff; at += wordSize {
		if word(old, at) != word(now, at) {
			differing += wordSize
		}
	}
	return differing < largeDiff
}

// Anchors are about one in 256 of a page's strings. Their content alone chooses them, so the same are chosen at any offset.
type Anchors []anchor

type anchor struct {
	at   int
	hash uint64
}

// AnchorsOf tests eight offsets at a time: each byte of mixed depends on three bytes of the page, and a zero marks an anchor.
func AnchorsOf(content []byte) Anchors {
	const ones, lows = 0x0101010101010101, 0x0f0f0f0f0f0f0f0f
	found := make(Anchors, 0, usualAnchors)
	for rest := content; len(rest) >= wordSize+anchorSize; rest = rest[wordSize:] {
		next := word(rest, 1)
		mixed := word(rest, 0) ^ (next&lows<<4 | next>>4&lows) ^ word(rest, 3) ^ 0x5b*ones
		if zeros := (mixed - ones) &^ mixed & (0x80 * ones); zeros != 0 {
			rest = rest[bits.TrailingZeros64(zeros)/8&7:]
			found = append(found, anchor{len(content) - len(rest), xxh3.Hash(rest[:anchorSize])})
			rest = rest[wordSize:]
		}
	}
	return found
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
