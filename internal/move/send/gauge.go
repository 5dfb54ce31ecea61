package send

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

const (
	// What a desktop changes in one gaugeWindow is about the most that a last delta could carry.
	gaugeWindow = handoff.ReadyDeadline

	// A desktop is a runaway if that was too much in each of this many windows in a row, which outlast a burst.
	runawayWindows = 16

	// A converged move's last delta is about this part of a window's changes.
	lastDeltaPart = 5

	gaugeSamples = 1024 // pages
	leastHits    = 20
)

// A gauge measures how fast a desktop changes its memory, in bytes on the link, without sending anything.
// It keeps copies of an even sample of all pages, so each changed page is as likely as any to be costed.
type gauge struct {
	stride  page.Number
	samples map[page.Number][]byte
	costs   []int // of the latest hits
	last    *hashtree.Tree
	at      time.Time
	over    int   // windows in a row
	least   int64 // bytes, in any of them
}

// watch scans a moving desktop through its long rounds. That shows which pages are hot, and
// refuses a runaway before its first round has spent the link on it. It may be stopped more than once.
func (t *transfer) watch() (stop func()) {
	ctx, cancel := context.WithCancel(t.session.ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		if t.guest == nil {
			return
		}
		var g gauge
		for began := time.Now(); clock.Sleep(ctx, gaugeWindow) == nil; {
			if t.flow.Status().Rate == 0 && time.Since(began) > 2*runawayWindows*gaugeWindow {
				g.last, g.over = nil, 0
				continue // while it waits, its scans would only cost the node
			}
			if err := g.read(ctx, t); ctx.Err() == nil {
				t.session.fail(err)
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

func (g *gauge) read(ctx context.Context, t *transfer) error {
	changed, since, err := g.measure(ctx, t.source)
	if err != nil || since == 0 {
		return err
	}
	status, bytes := t.flow.Status(), changed*g.typicalCost()
	socket, _ := t.session.stream.Stats() // if it has broken, so has the session
	end := forecast{outlook: outlook{pages: int(changed / lastDeltaPart), bytes: bytes / lastDeltaPart, socket: socket, link: status}}
	t.update(func(p *Progress) {
		p.DirtyRate, p.Freeze = int64(float64(changed*page.Size)/since.Seconds()), end.freeze()
	})
	return g.judge(bytes, since, status.Ceiling)
}

// measure ends a window, and returns the pages that changed in it and its length. The first call only begins one, and returns zeros.
func (g *gauge) measure(ctx context.Context, s *source) (changed int64, since time.Duration, err error) {
	now, err := s.scan(false)
	if err != nil {
		return 0, 0, err
	}
	last, since := g.last, time.Since(g.at)
	g.last, g.at = now[protocol.Memory], time.Now()
	if last == nil {
		return 0, 0, g.sample(ctx, s)
	}
	var hits []page.Number
	for n := range hashtree.Diff(last, g.last) {
		if changed++; n%g.stride == 0 {
			hits = append(hits, n)
		}
	}
	return changed, since, g.cost(ctx, s, hits)
}

// judge counts a window in which so many bytes changed, and refuses a runaway.
func (g *gauge) judge(bytes int64, since time.Duration, ceiling int64) error {
	if ceiling == 0 || onLink(bytes, ceiling) <= since+since/10 {
		g.over = 0
		return nil
	}
	rate := int64(float64(bytes) / since.Seconds())
	if g.over++; g.over == 1 || rate < g.least {
		g.least = rate
	}
	if g.over < runawayWindows {
		return nil
	}
	return protocol.Refuse("it cannot converge: even in its quietest moment of the last %v, the desktop changed %s/s after encoding, and the whole link carries %s/s",
		runawayWindows*gaugeWindow, size(g.least), size(ceiling))
}

func (g *gauge) sample(ctx context.Context, s *source) error {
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

func (g *gauge) cost(ctx context.Context, s *source, hits []page.Number) error {
	hashes, content, err := s.read(ctx, protocol.Memory, hits)
	for i, n := range hits {
		p := codec.Page{Number: n, Hash: hashes[i], Content: page.At(content, i), Old: g.samples[n]}
		cost := 0
		if _, based := s.image.Find(p.Hash); !based {
			cost = len(codec.Encode(nil, []codec.Page{p}, codec.Fast))
		}
		g.costs = append(g.costs, cost)
		copy(g.samples[n], p.Content)
	}
	g.costs = g.costs[max(len(g.costs)-10*leastHits, 0):]
	return err
}

// typicalCost errs low, since a refusal is final: it is the lower of the mean and the median, and zero without evidence.
func (g *gauge) typicalCost() int64 {
	if len(g.costs) < leastHits {
		return 0
	}
	return min(int64(slices.Sorted(slices.Values(g.costs))[len(g.costs)/2]), int64(g.meanCost()))
}

func (g *gauge) meanCost() float64 {
	sum := 0
	for _, c := range g.costs {
		sum += c
	}
	return float64(sum) / float64(max(len(g.costs), 1))
}
