package send

import (
	"iter"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	// A page's streak of changes is forgotten after this long without one.
	coolAfter = 10 * 60

	longestStreak = 5
)

// heat remembers which pages keep changing. A page that has changed again k times, in different seconds and none long
// after the last, is expected to change again within 4^k seconds. Until it has stayed still that long, sending it is a waste.
type heat struct {
	pages map[page.Number]warmth
}

type warmth struct {
	changed uint32 // in seconds
	streak  uint8
}

func seconds(t time.Time) uint32 { return uint32(t.Unix()) }

func (h *heat) note(now time.Time, changed iter.Seq[page.Number]) {
	if h.pages == nil {
		h.pages = map[page.Number]warmth{}
	}
	at := seconds(now)
	for n := range changed {
		w := h.pages[n]
		switch gap := at - w.changed; {
		case gap == 0:
			continue
		case gap > coolAfter:
			w.streak = 0
		case w.streak < longestStreak:
			w.streak++
		}
		h.pages[n] = warmth{at, w.streak}
	}
}

// hot reports whether the page is expected to change again soon. A patient caller also waits to see if one change is the first of many.
func (h *heat) hot(now time.Time, n page.Number, patient bool) bool {
	w, ok := h.pages[n]
	return ok && (patient || w.streak > 0) && seconds(now)-w.changed <= 1<<(2*w.streak)
}
