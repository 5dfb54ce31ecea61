package source

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// ReadStored is Read for a link that is faster than zstd. It has the pages only as a store keeps them, with no Content.
// It works on the caller's goroutine alone.
func (s *Source) ReadStored(ctx context.Context, v protocol.Volume, numbers []page.Number) (*Parcel, error) {
	s.shadow.reading()
	p := &Parcel{volume: v, numbers: numbers, hashes: make([]page.Hash, len(numbers)), packed: page.Borrow(len(numbers)), NoDiffs: v == protocol.Disk}
	if v == protocol.Disk {
		err := s.cfg.Site.ReadReplica(ctx, s.overlay, func(st *store.Store) (err error) {
			p.blocks, err = st.GetIn(p.packed, numbers)
			return err
		})
		for i, b := range p.blocks {
			p.hashes[i] = b.Hash
		}
		return p.list(), err
	}
	p.blocks = make([]store.Block, len(numbers))
	scratch := page.Borrow(readChunk + page.Count(store.PackRoom))
	defer page.Return(scratch)
	room, content, packed := (*[store.PackRoom]byte)(scratch), scratch[store.PackRoom:], p.packed
	for from := 0; from < len(numbers); from += readChunk {
		to := min(from+readChunk, len(numbers))
		if err := s.readMemory(numbers[from:to], p.hashes[from:to], content); err != nil {
			return nil, err
		}
		for i := from; i < to; i++ {
			b := store.PackIn(room, numbers[i], p.hashes[i], page.At(content, i-from))
			b.Data, packed = packed[:copy(packed, b.Data)], packed[len(b.Data):]
			p.blocks[i] = b
		}
	}
	return p.list(), nil
}

// Sort parts the pages that ReadStored has read into those that are references or small changes, and the others, which go as they are stored.
func (p *Parcel) Sort() (short []codec.Page, stored []store.Block) {
	stored = make([]store.Block, 0, len(p.blocks))
	for i := range p.pages {
		if next := &p.pages[i]; next.Same.Source != codec.None || next.HasContent() && next.NearlyOld() {
			short = append(short, *next)
		} else {
			stored = append(stored, p.blocks[i])
		}
	}
	return short, stored
}
