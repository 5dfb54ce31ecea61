package policy

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Heat remembers how each page of a volume has changed. Its zero value has seen no change.
type Heat struct {
	Pages int // in the volume; if zero, no changes are taken for scattered ones

	pages     map[page.Number]Warmth
	scattered uint8
}

// Note takes the pages that a scan has found changed.
func (h *Heat) Note(now time.Time, scale Scale, changed iter.Seq[page.Number]) {
	if h.pages == nil {
		h.pages = map[page.Number]Warmth{}
	}
	for n := range changed {
		h.pages[n] = h.pages[n].Changed(now, scale)
	}
	if h.scattered = 0; h.Pages == 0 || len(h.pages) <= h.Pages/hottestPart {
		return
	}
	var sample [scatteredSample]float64
	for i := range sample {
		sample[i] = h.pages[page.Number(i*h.Pages/len(sample))].Repeats(now, scale)
	}
	slices.Sort(sample[:])
	cooler, sum := sample[:len(sample)-len(sample)/hottestPart], 0.0
	for _, repeats := range cooler {
		sum += repeats
	}
	h.scattered = uint8(Scattered(sum/float64(len(cooler))) * scatteredUnit)
}

// Scattered returns the repeats that say nothing of a page, in a volume whose cooler pages have so many on average.
// Writes that reach most of a volume are small, or no link could keep up. A page that they touch loses little of what was sent.
func Scattered(usual float64) float64 {
	return min(usual+scatteredSpread*math.Sqrt(usual), mostScattered)
}

// scatteredUnit makes Scattered fit a byte that a Warmth has to spare.
const scatteredUnit = math.MaxUint8 / mostScattered

// SentWhole takes a page that has been copied ahead, and not as a small difference.
func (h *Heat) SentWhole(n page.Number) {
	if w, changed := h.pages[n]; changed {
		w.whole = true
		h.pages[n] = w
	}
}

// Of returns a page's history.
func (h *Heat) Of(n page.Number) Warmth {
	w := h.pages[n]
	w.scattered = h.scattered
	return w
}

// A Warmth is the history of one page. Its zero value has never been seen to change.
type Warmth struct {
	changed uint32  // in seconds
	repeats float32 // as of then
	streak  uint8   // changes since the first, in different seconds and none long after the last
	whole   bool    // it has been copied ahead whole since it first changed

	scattered uint8 // its volume's
}

func seconds(t time.Time) uint32 { return uint32(t.Unix()) }

// Changed returns the history with one more change.
func (w Warmth) Changed(now time.Time, scale Scale) Warmth {
	if w.changed != 0 && w.changed != seconds(now) {
		w.repeats = float32(w.Repeats(now, scale) + 1)
	}
	switch gap := time.Duration(seconds(now)-w.changed) * time.Second; {
	case gap > coolAfter:
		w.streak = 0
	case gap > 0 && w.streak < longestStreak:
		w.streak++
	}
	w.changed = seconds(now)
	return w
}

// Repeats counts the scans that have found the page changed again. Older ones count for less.
func (w Warmth) Repeats(now time.Time, scale Scale) float64 {
	if w.repeats == 0 {
		return 0
	}
	return float64(w.repeats) * math.Exp(-float64(seconds(now)-w.changed)/scale.Clock(heatFades).Seconds())
}

// Faded returns what a repeat counts for, on average, among those spread evenly over a time.
func Faded(over time.Duration, scale Scale) float64 {
	x := max(over.Seconds()/scale.Clock(heatFades).Seconds(), 1e-9)
	return -math.Expm1(-x) / x
}

// Hot reports whether the page is expected to change again soon: within 4^k seconds of the last change, after a streak of k.
// Until it has stayed still that long, sending it is a waste.
func (w Warmth) Hot(now time.Time) bool { return w.streak > 0 && w.recent(now) }

func (w Warmth) recent(now time.Time) bool { return seconds(now)-w.changed <= 1<<(2*w.streak) }
