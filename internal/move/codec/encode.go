package codec

import (
	"bytes"
	"encoding/binary"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

// Encode appends a batch to dst. It is safe for concurrent use.
//
// Content and Old are whole pages, and must not change during the call. Decode refuses the batch
// unless the pages are ascending, at most MaxPages, and true to their hashes.
func Encode(dst []byte, pages []Page, level Level) []byte {
	sent, target := findCopies(pages)
	deltas := make([]delta, len(pages)/chunkPages+1)
	level.each(len(deltas), func(chunk int) {
		for i := chunk * chunkPages; i < min((chunk+1)*chunkPages, len(pages)); i++ {
			if sent[i] == whole && level == Dense {
				sent[i] = deltas[chunk].chooseDense(&pages[i])
			} else if sent[i] == whole {
				sent[i] = deltas[chunk].choose(&pages[i], levels[level].primed)
			}
		}
	})
	streams, dictionary := gather(pages, sent, target, deltas)
	defer giveBack(streams[wholes], streams[noises], dictionary)

	sum := digest(len(pages), func(i int) (page.Number, page.Hash) { return pages[i].Number, pages[i].Hash })
	v, used := byte(version), streams[:streamCount]
	if level == Dense {
		v, used = denseVersion, streams[:]
	}
	dst = append(binary.AppendUvarint(append(dst, v), uint64(len(pages))), sum[:]...)
	return appendRecipes(appendHeaps(appendStreams(dst, used, dictionary, level), pages, sent, level), pages)
}

// each calls do for each of [0, n).
func (l Level) each(n int, do func(i int)) {
	size := n
	if l == Urgent || l == Quick {
		size = 1
	}
	_ = parallel.Chunks(n, size, func(from, to int) error {
		for i := from; i < to; i++ {
			do(i)
		}
		return nil
	})
}

// findCopies settles the pages whose content need not be sent, and marks the others whole.
func findCopies(pages []Page) (sent []kind, target []int64) {
	sent, target = make([]kind, len(pages)), make([]int64, len(pages))
	first := make(map[page.Hash]int64, len(pages))
	for i := range pages {
		switch p := &pages[i]; {
		case p.Hash == page.Absent:
			sent[i] = absent
		case p.Hash == page.Zero:
			sent[i] = zero
		case p.Same.Source.IsLayer():
			sent[i], target[i] = fromLayer, int64(p.Same.Number)
		case p.Same.Source != None:
			sent[i], target[i] = kind(p.Same.Source), int64(p.Same.Number)
		case p.partial:
			sent[i] = whole
		default:
			if earlier, ok := first[p.Hash]; ok {
				sent[i], target[i] = twin, earlier
			} else {
				sent[i], first[p.Hash] = whole, int64(i)
			}
		}
	}
	return sent, target
}

// gather sorts what is to be sent into the streams.
func gather(pages []Page, sent []kind, target []int64, deltas []delta) (streams [denseStreams][]byte, dictionary []byte) {
	var (
		pieces [streamCount][][]byte
		words  *model
		olds   [][]byte
		last   [kindCount]int64
		layer  Source
		next   page.Number
		lists  splicer
	)
	for i, k := range sent {
		p := &pages[i]
		streams[gaps], next = binary.AppendUvarint(streams[gaps], uint64(p.Number-next)), p.Number+1
		streams[kinds] = append(streams[kinds], byte(k))
		switch k {
		case fromLayer:
			streams[targets], layer = binary.AppendVarint(streams[targets], int64(p.Same.Source)-int64(layer)), p.Same.Source
			fallthrough
		case fromBase, fromDisk, fromMemory, twin:
			streams[targets], last[k] = binary.AppendVarint(streams[targets], target[i]-last[k]), target[i]
		case rewritten:
			olds = append(olds, p.Old)
			fallthrough
		case whole:
			streams[splices], pieces[wholes] = lists.write(streams[splices], pieces[wholes], p)
		case modelled, remodelled:
			if words == nil {
				words = new(model)
			}
			streams[splices], _ = lists.write(streams[splices], nil, p)
			words.write(&streams, p.Content, p.oldOrZeros(), p.Splices)
		case heaped, reheaped:
			streams[splices], _ = lists.write(streams[splices], nil, p)
		case noise:
			streams[splices], pieces[noises] = lists.write(streams[splices], pieces[noises], p)
		}
	}
	for _, d := range deltas {
		pieces[shapes], pieces[changes] = append(pieces[shapes], d.shapes), append(pieces[changes], d.changes)
	}
	streams[shapes], streams[changes] = bytes.Join(pieces[shapes], nil), bytes.Join(pieces[changes], nil)
	streams[wholes], streams[noises] = join(pieces[wholes]), join(pieces[noises])
	return streams, join(olds)
}

// join returns the pieces end to end, in a borrowed buffer.
func join(pieces [][]byte) []byte {
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	joined := borrow(size)[:0]
	for _, piece := range pieces {
		joined = append(joined, piece...)
	}
	return joined
}
