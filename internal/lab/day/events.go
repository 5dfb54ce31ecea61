package day

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A timer has at most one event to come.
type timer struct {
	events *events // nil unless it has one
	index  int     // there
	do     func()
}

func (t *timer) set(w *world, d time.Duration, do func()) {
	if t.do = do; t.events == nil {
		t.events, t.index, w.events = &w.events, len(w.events), append(w.events, event{})
	}
	w.seq++
	w.events.place(t.index, event{w.now.Add(max(d, 0)), w.seq, t})
}

func (t *timer) stop() {
	if t.events == nil {
		return
	}
	all, last := *t.events, len(*t.events)-1
	if *t.events = all[:last]; t.index < last {
		t.events.place(t.index, all[last])
	}
	t.events = nil
}

type event struct {
	at    clock.Time
	seq   uint64
	timer *timer
}

func (e event) before(other event) bool {
	return e.at < other.at || e.at == other.at && e.seq < other.seq
}

// events is a heap. A timer knows its place in it, so that stopping one leaves nothing behind.
type events []event

const branches = 4

// place puts an event in a vacant slot, or above or below it as the order requires.
func (h events) place(slot int, e event) {
	fill := func(from int) { h[slot], h[from].timer.index, slot = h[from], slot, from }
	for slot > 0 && e.before(h[(slot-1)/branches]) {
		fill((slot - 1) / branches)
	}
	for first := slot*branches + 1; first < len(h); first = slot*branches + 1 {
		least := first
		for child := first + 1; child < min(first+branches, len(h)); child++ {
			if h[child].before(h[least]) {
				least = child
			}
		}
		if !h[least].before(e) {
			break
		}
		fill(least)
	}
	h[slot], e.timer.index = e, slot
}
