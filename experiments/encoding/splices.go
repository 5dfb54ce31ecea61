package main

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
)

const spliceBatch = 2048 // pages

// findSplices does what a long round does, for a copy that has these old pages and is otherwise current.
func (d *desktop) findSplices(pages []codec.Page, old map[page.Number][]byte) map[page.Number][]codec.Splice {
	count, sent := len(d.memory)/page.Size, page.Number(0)
	// A block of the image goes by the number of a page that has it now.
	content := func(ref codec.Ref) []byte {
		if before := old[ref.Number]; ref.Source == codec.Memory && ref.Number >= sent && before != nil {
			return before
		}
		return d.at(ref.Number)
	}
	index := codec.NewIndex(count)
	for n := range page.Number(count) {
		ref := codec.Ref{Source: codec.Memory, Number: n}
		if d.onDisk[xxh3.Hash(d.at(n))].Source == codec.Base {
			ref.Source = codec.Base
		}
		index.Add(ref, codec.AnchorsOf(content(ref)))
	}
	found := map[page.Number][]codec.Splice{}
	for batch := range slices.Chunk(pages, spliceBatch) {
		sent = batch[0].Number
		anchors := map[page.Number]codec.Anchors{}
		for _, p := range batch {
			if p.HasContent() {
				anchors[p.Number] = index.Match(&p, func(ref codec.Ref, dst []byte) bool { return copy(dst, content(ref)) > 0 })
				found[p.Number] = p.Splices
			}
		}
		for _, p := range batch {
			index.Add(codec.Ref{Source: codec.Memory, Number: p.Number}, anchors[p.Number])
		}
	}
	return found
}

func useSplices(s *sample, pages []codec.Page) int {
	for i := range pages {
		pages[i].Splices = s.splices[pages[i].Number]
	}
	return 0
}
