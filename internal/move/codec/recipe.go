package codec

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/move/codec/deflate"
)

// A batch may end with recipes: their count, and then for each the six numbers of its fields, with at counted from header. The bytes that they make are sent as zeros.

const (
	pageBits     = 8 * page.Size
	originPages  = 24 // that are read of one block of a layer
	leastRecoded = 64 // tokens, which take at least a bit each
)

// A recipe makes a stretch of a DEFLATE block from the tokens of one in a layer.
type recipe struct {
	header, at  int // the bits at which the block and the stretch start: in a Page from its own start, and in a batch from the first page's
	from        place
	skip, count int // tokens there
}

// A place is a bit of a layer.
type place struct {
	source Source
	bit    int
}

// An origin is a DEFLATE block of a layer.
type origin struct {
	place
	end     int // bit
	tokens  []deflate.Token
	anchors Anchors // only at the sender
}

// readOrigin returns the block that find chooses in the pages from the given one on, or nil. An error may have cut it short.
func readOrigin(first Ref, read func(Ref, []byte) bool, find func(data []byte) *deflate.Block) *origin {
	data, pages := page.Borrow(originPages), 0
	defer page.Return(data)
	for pages < originPages && read(Ref{first.Source, first.Number + page.Number(pages)}, page.At(data, pages)) {
		pages++
	}
	block, base := find(data[:pages*page.Size]), int(first.Number)*pageBits
	if block == nil {
		return nil
	}
	tokens, end := block.Tokens(make([]deflate.Token, 0, usualTokens), data[:pages*page.Size])
	return &origin{place: place{first.Source, base + block.Start}, end: base + end, tokens: tokens}
}

func (p place) origin(read func(Ref, []byte) bool) *origin {
	return readOrigin(Ref{p.source, page.Number(p.bit / pageBits)}, read, func(data []byte) *deflate.Block { return deflate.At(data, p.bit%pageBits) })
}

func appendRecipes(dst []byte, pages []Page) []byte {
	var list []byte
	count := uint64(0)
	for i := range pages {
		for _, r := range pages[i].recipes {
			for _, n := range [...]int{i*pageBits + r.header, r.at - r.header, int(r.from.source), r.from.bit, r.skip, r.count} {
				list = binary.AppendUvarint(list, uint64(n))
			}
			count++
		}
	}
	if count == 0 {
		return dst
	}
	return append(binary.AppendUvarint(dst, count), list...)
}

func readRecipes(r *reader, pages int) []recipe {
	if len(r.rest) == 0 {
		return nil
	}
	list := make([]recipe, max(r.number(min(len(r.rest), pages*pageBits/leastRecoded)), 1))
	for i := range list {
		header := r.number(pages * pageBits)
		at := header + r.number(pages*pageBits-header)
		from := place{Source(r.number(math.MaxUint32)), r.number(math.MaxUint32 * pageBits)}
		if list[i] = (recipe{header, at, from, r.number(originPages * pageBits), r.number(originPages * pageBits)}); !from.source.IsLayer() {
			r.fail("a recipe from source %d", from.source)
		}
	}
	return list
}

// cook fills in what the recipes make, and hashes those pages again.
func cook(b Batch, list []recipe, held Held) error {
	const together = 32 // neighbours share their blocks
	blocks, done, last := make([]*deflate.Block, len(list)), 0, (*deflate.Block)(nil)
	for i, r := range list {
		if last == nil || last.Start != r.header {
			last = deflate.At(b.Content, r.header)
		}
		if blocks[i] = last; last == nil || r.at < done {
			return ErrMismatch
		}
		done = r.at
	}
	ends := make([]int, len(list))
	err := parallel.Chunks(len(list), together, func(from, to int) error {
		var o *origin
		var failure error
		for i := from; i < to; i++ {
			r, own := list[i], b.Content
			if i+1 < len(list) {
				own = own[:list[i+1].at/8]
			}
			if o == nil || o.place != r.from {
				o = r.from.origin(func(ref Ref, dst []byte) bool { failure = held.Read(ref, dst); return failure == nil })
			}
			if o == nil || r.skip+r.count > len(o.tokens) {
				return fmt.Errorf("rebuild a compressed stretch: %w", cmp.Or(failure, ErrMismatch))
			}
			tokens := o.tokens[r.skip:][:r.count]
			blocks[i].Write(own, r.at, tokens)
			ends[i] = min(r.at+blocks[i].Width(tokens), 8*len(own))
		}
		return nil
	})
	next := 0
	for i, r := range list {
		for next = max(next, r.at/pageBits); next*pageBits < ends[i]; next++ {
			b.Hashes[next] = page.Sum(page.At(b.Content, next))
		}
	}
	return err
}
