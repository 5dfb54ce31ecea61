package send

import (
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

const spliceChunk = 512 // pages

// splicer returns what finds splices for the next batch, in the image and in the memory that the receiver holds now.
// Only long rounds look for them: near the end of a move, they would take longer to find than to send.
func (t *transfer) splicer() func(protocol.Volume, *parcel) {
	unindexed := t.index.Load() == nil
	if !t.plan.holding || t.guest == nil || unindexed && t.aimed().move != "" && t.nearEnd() {
		return func(protocol.Volume, *parcel) {}
	}
	ours, held := t.ours[protocol.Memory], t.theirs.trees[protocol.Memory].Clone()
	if unindexed && t.index.CompareAndSwap(nil, codec.NewIndex(held.Pages())) {
		t.working.Go(func() { t.fillIndex(ours, held) })
	}
	index := t.index.Load()
	read := func(ref codec.Ref, dst []byte) bool {
		if ref.Source == codec.Base {
			return t.image.Read(ref.Number, dst) == nil
		}
		return t.shadow.Read([]page.Number{ref.Number}, func(int) []byte { return dst })[0] == held.Get(ref.Number)
	}
	return func(v protocol.Volume, p *parcel) {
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
			if v == protocol.Memory && found != nil {
				index.Add(codec.Ref{Source: codec.Memory, Number: p.numbers[i]}, found)
			}
		}
	}
}

// fillIndex adds the pages that will not be sent as content, since the image or the receiver has them.
// The blocks of the image that a desktop has in its memory are the ones that its other pages resemble.
func (o *outpost) fillIndex(ours, held *hashtree.Tree) {
	content := make([]byte, page.Size)
	for n, h := range ours.All() {
		ref := codec.Ref{Source: codec.Memory, Number: n}
		if block, based := o.image.Find(h); based {
			ref = codec.Ref{Source: codec.Base, Number: block}
		} else if held.Get(n) != h {
			continue
		}
		if o.ctx.Err() != nil || o.guest.Read([]page.Number{n}, content) != nil {
			return
		}
		o.index.Load().Add(ref, codec.AnchorsOf(content))
	}
}
