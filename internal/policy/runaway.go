package policy

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A Gauge judges how fast a desktop changes its memory, in bytes on the link, from samples of the pages that change.
// It refuses a runaway before a first round has spent the link on it.
type Gauge struct {
	costs []int // of the latest samples
	over  int   // windows in a row in which too much changed
	least int64 // bytes a second, in any of them
}

// HarmlessPages returns how many may change in a window and take only half of a link, even if they do not compress.
func HarmlessPages(rate int64) int { return int(carried(rate, GaugeWindow/2) / page.Size) }

// Sampled notes what the change in one page would take on the link.
func (g *Gauge) Sampled(cost int) {
	g.costs = append(g.costs[max(len(g.costs)-keptCosts+1, 0):], cost)
}

// Typical errs low, since a refusal is final: it is the lower of the mean cost and the median, and zero without evidence.
func (g *Gauge) Typical() int64 {
	if len(g.costs) < leastCosts {
		return 0
	}
	return min(int64(slices.Sorted(slices.Values(g.costs))[len(g.costs)/2]), int64(g.Mean()))
}

// Mean returns the mean cost of a changed page.
func (g *Gauge) Mean() float64 {
	sum := 0
	for _, c := range g.costs {
		sum += c
	}
	return float64(sum) / float64(max(len(g.costs), 1))
}

// Judge counts a window in which so many pages changed, and returns the reason for refusing a runaway.
func (g *Gauge) Judge(pages int64, window time.Duration, ceiling int64) error {
	bytes := pages * g.Typical()
	if ceiling == 0 || OnLink(bytes, ceiling) <= window+window/10 {
		g.over = 0
		return nil
	}
	rate := int64(float64(bytes) / window.Seconds())
	if g.over++; g.over == 1 || rate < g.least {
		g.least = rate
	}
	if g.over < runawayWindows {
		return nil
	}
	return fmt.Errorf("it cannot converge: even in its quietest moment of the last %v, the desktop changed %s/s after encoding, and the whole link carries %s/s",
		runawayWindows*GaugeWindow, size(g.least), size(ceiling))
}

// Rests reports whether to skip a window of a move that has been watched for so long. While it waits, scans would only cost the node.
func (g *Gauge) Rests(watched time.Duration, link Status) bool {
	if link.Rate > 0 || watched <= 2*runawayWindows*GaugeWindow {
		return false
	}
	g.over = 0
	return true
}

// Satisfied reports whether a dry run has watched enough windows. It goes on while the desktop looks like a runaway.
func (g *Gauge) Satisfied(windows int) bool {
	return windows >= dryWindows && (g.over == 0 || windows >= dryWindows+runawayWindows)
}
