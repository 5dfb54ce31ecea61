package source

import (
	"context"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A block's likeness may show only after the blocks before it, as in a compressed file. So one in probePart of a sample's
// blocks that have no splice is searched for again, at the end of a run that is longer than a block of gzip's.
const probePart, mostProbes, probeRun = 16, 48, 24

// A Sample stands for the pages of a round.
type Sample struct {
	Volume    protocol.Volume
	Pages, Of []page.Number // ascending
	Level     codec.Level
	Rate      int64 // as Mirror.Take will be given it
}

// Price returns what one of the pages takes on the link, from an even sample.
func (m *Mirror) Price(ctx context.Context, v protocol.Volume, numbers []page.Number, rate int64) (float64, error) {
	return m.PriceBy(ctx, Sample{v, evenly(numbers, policy.Samples(len(numbers))), numbers, codec.Fast, rate})
}

// PriceBy is Price for a given sample. Of splices, it misses those between the round's own pages, and
// those from pages that have yet to be indexed. It begins to index the disk's, and does not wait for that.
func (m *Mirror) PriceBy(ctx context.Context, s Sample) (float64, error) {
	if len(s.Pages) == 0 {
		return 0, nil
	}
	p, err := m.Pack(ctx, s.Volume, s.Pages)
	if err != nil {
		return 0, err
	}
	defer p.Release()
	spared := 0.0
	if s.Rate != NoSplices {
		if s.Volume == protocol.Disk && m.theirs.trees[protocol.Disk].Len() > 0 {
			m.Foresee(s.Of, int64(s.cost(p.pages))*int64(len(s.Of))/int64(len(s.Pages)))
		}
		m.matcher(p).Match(p.pages)
		spared, err = m.probe(ctx, s, p)
	}
	m.notePriced(p.pages)
	return max((s.cost(p.pages)-spared)/float64(len(s.Pages)), 1), err
}

// HasShifted reports whether a sample of the blocks has any splice from the receiver's disk, as far as that has been indexed.
func (m *Mirror) HasShifted(ctx context.Context, blocks []page.Number) bool {
	p, err := m.Pack(ctx, protocol.Disk, evenly(blocks, policy.Samples(len(blocks))))
	if err != nil { // which the round will meet too
		return false
	}
	defer p.Release()
	m.matcher(p).Match(p.pages)
	return bytesFrom([]codec.Source{codec.Disk}, p.pages) > 0
}

// cost leaves heaps to zstd at level Fast. A schedule's prices are taken often, and may err high.
func (s Sample) cost(pages []codec.Page) float64 {
	if s.Level != codec.Fast && s.Rate != NoSplices && s.Rate <= fastestRecoded {
		codec.AllowHeaps(pages)
	}
	return float64(len(codec.Encode(nil, pages, s.Level)))
}

// probe returns how many bytes fewer the sample would take if its blocks had their neighbours.
func (m *Mirror) probe(ctx context.Context, s Sample, p *Parcel) (float64, error) {
	spliced := func(p codec.Page) bool { return len(p.Splices) > 0 }
	recodes := p.recodes(s.Rate)
	if s.Volume != protocol.Disk || !recodes && !slices.ContainsFunc(p.pages, spliced) {
		return 0, nil
	}
	bare := slices.DeleteFunc(slices.Clone(p.pages), func(p codec.Page) bool { return !p.HasContent() || spliced(p) })
	var alone, inRuns float64
	for _, one := range evenly(bare, min(len(bare)/probePart, mostProbes)) {
		at, _ := slices.BinarySearch(s.Of, one.Number)
		run, err := m.Pack(ctx, s.Volume, s.Of[max(at+1-probeRun, 0):at+1])
		if err != nil {
			return 0, err
		}
		matcher := m.matcher(run)
		if recodes && matcher.Recode(run.pages) > 0 {
			m.published.relied = true
		}
		matcher.Match(run.pages)
		alone, inRuns = alone+s.cost([]codec.Page{one}), inRuns+s.cost(run.pages[len(run.pages)-1:])
		run.Release()
	}
	if inRuns >= alone {
		return 0, nil
	}
	return s.cost(bare) * (1 - inRuns/alone), nil
}

// evenly picks n of the items.
func evenly[T any](items []T, n int) []T {
	picked := make([]T, n)
	for i := range picked {
		picked[i] = items[(2*i+1)*len(items)/(2*n)]
	}
	return picked
}
