package codec

import (
	"math/bits"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	anchorSize   = 32
	usualAnchors = 24 // room for one page's
	slotsPerPage = 2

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

// NewIndex returns an index for a memory of so many pages. It takes 0.4% of that memory's size.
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
		slot, check := x.slot(a.Hash)
		*slot = check<<checkAt | uint64(ref.Source)<<sourceAt | uint64(ref.Number)<<offsetBits | uint64(a.At)
	}
}

// hints returns where each anchor was last seen, if it has been.
func (x *Index) hints(found Anchors) (hints []Splice) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, a := range found {
		slot, check := x.slot(a.Hash)
		if from := (Ref{Source(*slot >> sourceAt & 3), page.Number(*slot >> offsetBits)}); *slot>>checkAt == check && from.Source != None {
			hints = append(hints, Splice{a.At, anchorSize, from, int(*slot % page.Size)})
		}
	}
	return hints
}

// Match is Matcher.Match for one page, with only this index.
func (x *Index) Match(p *Page, read func(ref Ref, dst []byte) bool) Anchors {
	pages := []Page{*p}
	found := Matcher{Indexes: []*Index{x}, Read: read}.Match(pages)
	*p = pages[0]
	return found[0]
}

// Anchors are about one in 256 of a page's strings. Their content alone chooses them, so the same are chosen at any offset.
type Anchors []Anchor

// An Anchor is one such string.
type Anchor struct {
	At   int
	Hash uint64
}

// A Hint says that the anchor at some offset of a page may be anywhere in another.
type Hint struct {
	At   int
	From Ref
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
			found = append(found, Anchor{len(content) - len(rest), xxh3.Hash(rest[:anchorSize])})
			rest = rest[wordSize:]
		}
	}
	return found
}
