package source

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

var zeros = make([]byte, page.Size)

// A Parcel is pages that have been read to be sent, each with what the receiver has that is like it.
type Parcel struct {
	volume        protocol.Volume
	numbers       []page.Number
	hashes        []page.Hash
	pages         []codec.Page
	content, olds []byte // borrowed
}

// Pages returns what to encode.
func (p *Parcel) Pages() []codec.Page { return p.pages }

// Release ends the use of the pages.
func (p *Parcel) Release() {
	page.Return(p.content)
	page.Return(p.olds)
}

// Remember keeps sent pages of memory, to make their next diffs against. A move would rather lose those than wait for a slow disk.
func (s *Source) Remember(p *Parcel, moving bool) {
	if m := s.shadow.memory.Load(); p.volume == protocol.Memory && m != nil && (!moving || !m.Stalling()) {
		s.shadow.put(p.numbers, p.hashes, p.content)
	}
}

// pack reads pages, and finds for each the same content at the receiver, or else the receiver's version of it.
func (s *Source) pack(ctx context.Context, theirs *contents, v protocol.Volume, numbers []page.Number) (*Parcel, error) {
	hashes, content, err := s.read(ctx, v, numbers)
	if err != nil {
		return nil, err
	}
	return s.parcel(theirs, v, numbers, hashes, content)
}

// parcel is pack for pages that have been read.
func (s *Source) parcel(theirs *contents, v protocol.Volume, numbers []page.Number, hashes []page.Hash, content []byte) (*Parcel, error) {
	p := &Parcel{volume: v, numbers: numbers, hashes: hashes, pages: make([]codec.Page, len(numbers)), content: content, olds: page.Borrow(len(numbers))}
	held := theirs.trees[v]
	return p, parallel.Chunks(len(numbers), readChunk, func(from, to int) error {
		var shadowed []int
		for i := from; i < to; i++ {
			next := &p.pages[i]
			*next = codec.Page{Number: numbers[i], Hash: hashes[i], Content: page.At(content, i)}
			if next.Hash == page.Absent || next.Hash == page.Zero {
				continue
			}
			if next.Same = s.findSame(theirs, next.Hash); next.Same.Source != codec.None {
				continue
			}
			if next.Old = s.findOld(v, next.Number, held.Get(next.Number), page.At(p.olds, i)); next.Old == nil && v == protocol.Memory {
				shadowed = append(shadowed, i)
			}
		}
		if len(shadowed) == 0 {
			return nil
		}
		wanted := make([]page.Number, len(shadowed))
		for k, i := range shadowed {
			wanted[k] = numbers[i]
		}
		for k, h := range s.shadow.read(wanted, func(k int) []byte { return page.At(p.olds, shadowed[k]) }) {
			if i := shadowed[k]; h == held.Get(numbers[i]) {
				p.pages[i].Old = page.At(p.olds, i)
			}
		}
		return nil
	})
}

func (s *Source) findSame(theirs *contents, h page.Hash) codec.Ref {
	if block, ok := s.image.Find(h); ok {
		return codec.Ref{Source: codec.Base, Number: block}
	}
	return theirs.find(h)
}

// findOld returns the content that the receiver holds under a hash, in room if need be, if that is zeros or in the image.
func (s *Source) findOld(v protocol.Volume, n page.Number, held page.Hash, room []byte) []byte {
	if held == page.Absent && v == protocol.Disk {
		held = s.image.Hash(n)
	}
	if held == page.Absent && v == protocol.Memory || held == page.Zero {
		return zeros
	}
	if block, ok := s.image.Find(held); ok && s.image.Read(block, room) == nil {
		return room
	}
	return nil
}
