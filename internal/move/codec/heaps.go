package codec

import (
	"encoding/binary"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec/heap"
)

// A batch with any pages of a heap has, after its streams:
//
//	heaps = one more stream, of their text | length | that much from heap.Writer

// AllowHeaps lets the pages that are full of pointers go through package heap, which saves over a quarter of their bytes and
// takes a third longer than level Good. Nodes before protocol version 6 cannot decode that. Level Dense has its own model.
func AllowHeaps(pages []Page) {
	for i := range pages {
		pages[i].mayHeap = true
	}
}

// heapKind returns whole for a page that is better sent in another way.
func (p *Page) heapKind() kind {
	switch {
	case !p.mayHeap, p.Old != nil && differsByLess(p.Old, p.Content, smallDiff), !heap.Suits(p.Content):
		return whole
	case p.Old == nil || page.IsZero(p.Old):
		return heaped
	}
	return reheaped
}

func knownFrom(splices []Splice) *heap.Known {
	known := new(heap.Known)
	for _, c := range splices {
		known.Add(c.At, c.Length)
	}
	return known
}

func appendHeaps(dst []byte, pages []Page, sent []kind, level Level) []byte {
	var w *heap.Writer
	for i, k := range sent {
		if k != heaped && k != reheaped {
			continue
		}
		if w == nil {
			w = heap.NewWriter()
		}
		var old []byte
		if k == reheaped {
			old = pages[i].Old
		}
		w.Write(pages[i].Content, old, knownFrom(pages[i].Splices))
	}
	if w == nil {
		return dst
	}
	coded, text := w.Finish()
	dst = appendStreams(dst, [][]byte{text}, nil, level)
	return append(binary.AppendUvarint(dst, uint64(len(coded))), coded...)
}

// readHeaps rebuilds the pages of heaps, in order, and leaves each as its entry's data.
func (d *decoder) readHeaps() error {
	count := d.counts[heaped] + d.counts[reheaped]
	if count == 0 {
		return nil
	}
	text, frames := readStream(&d.in, 0, count*page.Size)
	d.rooms = append(d.rooms, text)
	coded := d.in.take(d.in.number(len(d.in.rest)))
	if d.in.err != nil {
		return d.in.err
	}
	if err := unpackAll(frames, nil); err != nil {
		return err
	}
	r := heap.NewReader(coded, text, count)
	err := d.rebuildInOrder(heaped, reheaped, func(now, old []byte, splices []Splice) { r.Read(now, old, knownFrom(splices)) })
	if fault := r.Finish(); err == nil && fault != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, fault)
	}
	return err
}
