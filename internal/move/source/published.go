package source

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/catalog"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// published is what a mirror knows of the published layers at its receiver.
type published struct {
	// Between sessions this is nil, and the receiver is taken to have them all. A copy that waited
	// at the price of a whole patch would never open the session that shows the patch's layer to have come.
	offered func(protocol.LayerID) bool

	priced []codec.Source // the layers that the last price could count on
	relied bool           // some price did
	spared atomic.Int64
}

func anyLayer(protocol.LayerID) bool { return true }

// view has nothing inside a site, where the link is not worth sparing.
func (m *Mirror) view() catalog.View {
	offered := m.published.offered
	if m.local {
		return catalog.View{}
	} else if offered == nil {
		offered = anyLayer
	}
	return m.source.cfg.Catalog.View(m.source.Record.Spec.Layers, offered)
}

// refer turns the pages that are in published layers into references.
func (m *Mirror) refer(p *Parcel) {
	p.view = m.view()
	p.view.Refer(p.pages)
}

// TakeOffer says which layers the receiver has, until EndOffer is called.
func (m *Mirror) TakeOffer(ctx context.Context, offered func(protocol.LayerID) bool) {
	m.ReadsHeaps = false
	if m.published.offered = offered; !m.local {
		m.source.cfg.Catalog.Refresh(ctx)
	}
}

// EndOffer follows the end of the session.
func (m *Mirror) EndOffer() { m.published.offered = nil }

// PricesChanged reports, once, that a layer has come since the last call of Price, or that one has gone which it may have counted on.
func (m *Mirror) PricesChanged() bool {
	p, now := &m.published, m.view().Others()
	if !slices.ContainsFunc(now, func(s codec.Source) bool { return !slices.Contains(p.priced, s) }) && (!p.relied || len(now) == len(p.priced)) {
		return false
	}
	p.priced, p.relied = now, false
	return true
}

func (m *Mirror) notePriced(pages []codec.Page) {
	p := &m.published
	p.priced = m.view().Others()
	p.relied = p.relied || bytesFrom(p.priced, pages) > 0
}

// noteSent adds to Spared. It is safe for concurrent use.
func (m *Mirror) noteSent(p *Parcel) {
	m.published.spared.Add(bytesFrom(p.view.Others(), p.pages) + p.recoded.Load())
}

// Spared returns how much of what was sent, before compression, came from images other than the desktop's own.
func (m *Mirror) Spared() int64 { return m.published.spared.Load() }

func bytesFrom(layers []codec.Source, pages []codec.Page) (bytes int64) {
	for i := range pages {
		if slices.Contains(layers, pages[i].Same.Source) {
			bytes += page.Size
		}
		for _, c := range pages[i].Splices {
			if slices.Contains(layers, c.From.Source) {
				bytes += int64(c.Length)
			}
		}
	}
	return bytes
}
