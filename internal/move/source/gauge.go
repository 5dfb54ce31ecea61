package source

import (
	"context"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const gaugeSamples = 1024 // pages

// A Gauge measures how fast a desktop changes its memory, without sending anything.
// It keeps copies of an even sample of all pages, so each changed page is as likely as any to be costed.
type Gauge struct {
	policy.Gauge

	// Harmless is how many pages may change in a window, at whatever cost. No samples are taken until more do.
	Harmless int

	stride  page.Number
	samples map[page.Number][]byte
	last    *hashtree.Tree
	disk    *hashtree.Tree
	at      time.Time
}

// Disk returns the disk as the last window ended.
func (g *Gauge) Disk() *hashtree.Tree { return g.disk }

// Restart makes the next call of Measure only begin a window.
func (g *Gauge) Restart() { g.last = nil }

// Measure ends a window, and returns the pages that changed in it and its length. The first call only begins one, and returns zeros.
func (g *Gauge) Measure(ctx context.Context, s *Source) (changed []page.Number, since time.Duration, err error) {
	now, err := s.Scan(false)
	if err != nil {
		return nil, 0, err
	}
	last, since := g.last, time.Since(g.at)
	g.last, g.disk, g.at = now[protocol.Memory], now[protocol.Disk], time.Now()
	if last == nil {
		since, g.samples = 0, nil
	} else {
		changed = slices.Collect(hashtree.Diff(last, g.last))
	}
	switch {
	case g.samples != nil:
		err = g.cost(ctx, s, slices.DeleteFunc(slices.Clone(changed), func(n page.Number) bool { return n%g.stride != 0 }))
	case len(changed) >= g.Harmless:
		err = g.sample(ctx, s)
	}
	return changed, since, err
}

func (g *Gauge) sample(ctx context.Context, s *Source) error {
	g.stride = page.Number(g.last.Pages()/gaugeSamples) | 1 // odd, so as not to fall in step with a program's layout
	var numbers []page.Number
	for n := 0; n < g.last.Pages(); n += int(g.stride) {
		numbers = append(numbers, page.Number(n))
	}
	_, content, err := s.read(ctx, protocol.Memory, numbers)
	g.samples = map[page.Number][]byte{}
	for i, n := range numbers {
		g.samples[n] = page.At(content, i)
	}
	return err
}

func (g *Gauge) cost(ctx context.Context, s *Source, hits []page.Number) error {
	hashes, content, err := s.read(ctx, protocol.Memory, hits)
	for i, n := range hits {
		p := codec.Page{Number: n, Hash: hashes[i], Content: page.At(content, i), Old: g.samples[n]}
		cost := 0
		if _, based := s.image.Find(p.Hash); !based {
			cost = len(codec.Encode(nil, []codec.Page{p}, codec.Fast))
		}
		g.Sampled(cost)
		copy(g.samples[n], p.Content)
	}
	return err
}
