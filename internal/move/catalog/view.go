package catalog

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// A batch is searched for in a layer once one page of an even sample is there.
const (
	leastSample  = 64 // pages
	tableLookups = 4  // for each page of a batch that no layer has, in all the tables together
)

// A View is the layers that both ends of a transfer have, at one moment. It is safe for concurrent use, and its zero value has none.
type View struct {
	layers   []entry
	sketches []*sketch // of each, or nil
	own      []page.Hash
}

// View returns one for a desktop on the given layers, whose receiver has those that pass a test.
func (c *Catalog) View(own []page.Hash, offered func(protocol.LayerID) bool) View {
	v := View{own: own, layers: slices.DeleteFunc(c.usable(own), func(e entry) bool { return !offered(idOf(e.name)) })}
	for _, e := range v.layers {
		v.sketches = append(v.sketches, c.sketchOf(e.name))
	}
	return v
}

// Others returns its layers that are not the desktop's own.
func (v View) Others() (sources []codec.Source) {
	for _, e := range v.layers {
		if !slices.Contains(v.own, e.name) {
			sources = append(sources, e.source)
		}
	}
	return sources
}

// Refer turns the pages that those layers have into references.
func (v View) Refer(pages []codec.Page) {
	others := len(v.Others())
	if others == 0 {
		return
	}
	var wanted []*codec.Page
	for i := range pages {
		if pages[i].HasContent() {
			wanted = append(wanted, &pages[i])
		}
	}
	for _, e := range v.layers {
		if !slices.Contains(v.own, e.name) && e.hasSample(wanted, (others+tableLookups-1)/tableLookups) {
			wanted = e.refer(wanted)
		}
	}
}

func (e *entry) hasSample(pages []*codec.Page, stride int) bool {
	for i := 0; i < len(pages); i += min(stride, len(pages)/leastSample+1) {
		if _, ok := e.file.FindSlot(pages[i].Hash); ok {
			return true
		}
	}
	return false
}

// refer returns the pages that the layer lacks.
func (e *entry) refer(pages []*codec.Page) []*codec.Page {
	return slices.DeleteFunc(pages, func(p *codec.Page) bool {
		slot, ok := e.file.FindSlot(p.Hash)
		if ok {
			p.Same = codec.Ref{Source: e.source, Number: page.Number(slot)}
		}
		return ok
	})
}

// Hints appends the blocks that may have some of the anchors.
func (v View) Hints(hints []codec.Hint, anchors codec.Anchors) []codec.Hint {
	for i, sketch := range v.sketches {
		hints = sketch.hints(hints, &v.layers[i], anchors)
	}
	return hints
}

// Read reads a block of one of the layers, and reports whether it could.
func (v View) Read(ref codec.Ref, dst []byte) bool {
	e := find(v.layers, ref.Source)
	return e != nil && e.file.PeekSlots(int(ref.Number), dst) == nil
}

// HasDeflated reports whether any layer has compressed files that codec.Matcher.Recode could use.
func (v View) HasDeflated() bool { return slices.ContainsFunc(v.sketches, (*sketch).deflated) }
