package policy

import (
	"iter"
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Heat remembers how each page of a volume has changed. Its zero value has seen no change.
type Heat struct {
	pages map[page.Number]Warmth
}

// Note takes the pages that a scan has found changed.
func (h *Heat) Note(now time.Time, scale Scale, changed iter.Seq[page.Number]) {
	if h.pages == nil {
		h.pages = map[page.Number]Warmth{}
	}
	for n := range changed {
		h.pages[n] = h.pages[n].Changed(now, scale)
	}
}

// SentWhole takes a page that has been copied ahead, and not as a small difference.
func (h *Heat) SentWhole(n page.Number) {
	if w, changed := h.pages[n]; changed {
		w.whole = true
		h.pages[n] = w
	}
}

// Of returns a page's history.
func (h *Heat) Of(n page.Number) Warmth { return h.pages[n] }

// A Warmth is the history of one page. Its zero value has never been seen to change.
type Warmth struct {
	changed uint32  // in seconds
	repeats float32 // as of then
	streak  uint8   // changes since the first, in different seconds and none long after the last
	whole   bool    // it has been copied ahead whole since it first changed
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
