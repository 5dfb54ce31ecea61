package source

import (
	"context"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/move/catalog"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

var zeros = make([]byte, page.Size)

// A Parcel is pages that have been read to be sent, each with what the receiver has that is like it.
type Parcel struct {
	volume  protocol.Volume
	view    catalog.View
	numbers []page.Number
	hashes  []page.Hash
	pages   []codec.Page
	recoded atomic.Int64  // bytes that recipes make
	blocks  []store.Block // only from ReadStored

	// NoDiffs spares Take the reading of older versions.
	NoDiffs bool

	content, olds, packed []byte // borrowed
}

// Read reads pages to be sent. Any number of calls may be under way, ahead of the Take of each.
func (s *Source) Read(ctx context.Context, v protocol.Volume, numbers []page.Number) (*Parcel, error) {
	s.shadow.reading()
	hashes, content, err := s.read(ctx, v, numbers)
	return (&Parcel{volume: v, numbers: numbers, hashes: hashes, content: content}).list(), err
}

// list makes the pages from what has been read.
func (p *Parcel) list() *Parcel {
	p.pages = make([]codec.Page, len(p.numbers))
	for i, n := range p.numbers {
		if p.pages[i].Number, p.pages[i].Hash = n, p.hashes[i]; p.content != nil {
			p.pages[i].Content = page.At(p.content, i)
		}
	}
	return p
}

// Pages returns what to encode.
func (p *Parcel) Pages() []codec.Page { return p.pages }

// Release ends the use of the pages.
func (p *Parcel) Release() {
	page.Return(p.content)
	page.Return(p.olds)
	page.Return(p.packed)
}

// Remember keeps sent pages of memory, to make their next diffs against. A move would rather lose those than wait for a slow disk.
func (s *Source) Remember(p *Parcel, moving bool) {
	switch m := s.shadow.memory.Load(); {
	case p.volume == protocol.Disk:
		s.overlay.Store().AdvanceFormer(p.numbers, p.hashes)
	case m == nil, moving && m.Stalling():
	case p.blocks != nil && moving && m.Full(): // any disk is slow beside such a link
	case p.blocks != nil:
		s.shadow.putPacked(p.blocks)
	default:
		s.shadow.put(p.numbers, p.hashes, p.content)
	}
}

// RememberBased is Remember for pages that are blocks of the image. No diff needs them, but the shadow is
// also the next sender's guess at what the standby holds, and they lie in nearly every branch of its tree.
func (s *Source) RememberBased(based []codec.Page) {
	blocks := make([]store.Block, len(based))
	for i, p := range based {
		blocks[i] = store.Block{Number: p.Number, Hash: p.Hash}
	}
	if len(blocks) > 0 {
		s.shadow.putPacked(blocks)
	}
}

// match finds for each page the same content at the receiver, or else the receiver's version of it.
func (s *Source) match(theirs *contents, p *Parcel) {
	v, numbers, held := p.volume, p.numbers, theirs.trees[p.volume]
	var changed []int
	for i := range p.pages {
		next := &p.pages[i]
		if next.Hash == page.Absent || next.Hash == page.Zero {
			continue
		}
		switch next.Same = s.findSame(theirs, next.Hash); {
		case next.Same.Source != codec.None || p.NoDiffs:
		case v == protocol.Memory && held.Get(next.Number) == page.Absent:
			if p.blocks == nil { // as it is stored, a page that is nearly all zeros is short already
				next.Old = zeros
			}
		default:
			changed = append(changed, i)
		}
	}
	if len(changed) == 0 {
		return
	}
	if p.olds = page.Borrow(len(numbers)); p.blocks != nil {
		p.content = page.Borrow(len(numbers))
	}
	_ = parallel.Chunks(len(changed), readChunk, func(from, to int) error {
		var shadowed []int
		for _, i := range changed[from:to] {
			next := &p.pages[i]
			if p.blocks != nil {
				next.Content = page.At(p.content, i)
				_ = p.blocks[i].Unpack(next.Content) // it has just been packed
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

// findOld returns the content that the receiver holds under a hash, in room if need be, if that is zeros, in the image or a former block of the disk.
func (s *Source) findOld(v protocol.Volume, n page.Number, held page.Hash, room []byte) []byte {
	if held == page.Absent && v == protocol.Disk {
		held = s.image.Hash(n)
	}
	if held == page.Zero {
		return zeros
	}
	if block, ok := s.image.Find(held); ok && s.image.Read(block, room) == nil {
		return room
	}
	if v == protocol.Disk && s.readVersion(n, held, room) {
		return room
	}
	return nil
}
