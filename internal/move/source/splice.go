package source

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

const spliceChunk = 512 // pages

// Indexed reports whether splices can be found without first indexing the desktop's memory.
func (s *Source) Indexed() bool { return s.index.Load() != nil }

// splicer returns what finds splices for the next batch, in the image and in what the receiver holds now.
// The disk counts too, since a file that has been downloaded also lies in buffers, at other offsets.
func (m *Mirror) splicer(ctx context.Context) func(*Parcel) {
	s := m.source
	ours, held := m.ours[protocol.Memory], m.theirs.trees[protocol.Memory].Clone()
	if !s.Indexed() && s.index.CompareAndSwap(nil, codec.NewIndex(held.Pages())) {
		s.working.Go(func() { s.fillIndex(ours, held) })
	}
	index := s.index.Load()
	heldDisk := m.theirs.trees[protocol.Disk].Clone()
	read := func(ref codec.Ref, dst []byte) bool {
		switch ref.Source {
		case codec.Base:
			return s.image.Read(ref.Number, dst) == nil
		case codec.Disk:
			return m.Covers(protocol.Disk) && s.readBlock(ctx, ref.Number, heldDisk.Get(ref.Number), dst)
		}
		return s.shadow.read([]page.Number{ref.Number}, func(int) []byte { return dst })[0] == held.Get(ref.Number)
	}
	return func(p *Parcel) {
		anchors := make([]codec.Anchors, len(p.pages))
		_ = parallel.Chunks(len(p.pages), spliceChunk, func(from, to int) error {
			for i := from; i < to; i++ {
				if p.pages[i].HasContent() {
					anchors[i] = index.Match(&p.pages[i], read)
				}
			}
			return nil
		})
		for i, found := range anchors {
			if found != nil {
				index.Add(codec.Ref{Source: protocol.SourceOf(p.volume), Number: p.numbers[i]}, found)
			}
		}
	}
}

// readBlock reads a block of the overlay, and reports whether it still has the given hash.
func (s *Source) readBlock(ctx context.Context, n page.Number, h page.Hash, dst []byte) bool {
	if h == page.Absent {
		return false
	}
	hashes, content, err := s.read(ctx, protocol.Disk, []page.Number{n})
	if err != nil {
		return false
	}
	defer page.Return(content)
	copy(dst, content)
	return hashes[0] == h
}

// fillIndex adds the pages that will not be sent as content, since the image or the receiver has them.
// The blocks of the image that a desktop has in its memory are the ones that its other pages resemble.
func (s *Source) fillIndex(ours, held *hashtree.Tree) {
	content := make([]byte, page.Size)
	for n, h := range ours.All() {
		ref := codec.Ref{Source: codec.Memory, Number: n}
		if block, based := s.image.Find(h); based {
			ref = codec.Ref{Source: codec.Base, Number: block}
		} else if held.Get(n) != h {
			continue
		}
		if s.ctx.Err() != nil || s.guest.Read([]page.Number{n}, content) != nil {
			return
		}
		s.index.Load().Add(ref, codec.AnchorsOf(content))
	}
}
