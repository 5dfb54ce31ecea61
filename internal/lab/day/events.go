package day

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A timer has at most one event to come.
type timer struct {
	seq uint64 // of that event, or zero if there is none
	do  func()
}

func (t *timer) set(w *world, d time.Duration, do func()) {
	w.seq++
	t.seq, t.do = w.seq, do
	w.events.add(event{w.now.Add(max(d, 0)), w.seq, t})
}

func (t *timer) stop() { t.seq = 0 }

func (t *timer) running() bool { return t.seq != 0 }

type event struct {
	at    clock.Time
	seq   uint64
	timer *timer
}

// live reports whether its timer has been neither stopped nor set again.
func (e event) live() bool { return e.timer.seq == e.seq }

func (e event) before(other event) bool {
	return e.at < other.at || e.at == other.at && e.seq < other.seq
}

// A slot spans 2^slotBits nanoseconds, which is about 4 s, so a turn of the wheel takes about 5 hours.
const slotBits, slots = 32, 1 << 12

// events is a wheel of slots in no order, and a heap for those whose slot has come.
// A large world's timers are far apart in memory, so nothing here reads one until its event is near.
type events struct {
	near   []event // the heap
	opened int64   // the latest slot that has been poured into that, counted from the clock's zero
	wheel  [][]event
	far    int // events in the wheel
}

func slotOf(t clock.Time) int64 { return int64(t) >> slotBits }

func (q *events) add(e event) {
	slot := slotOf(e.at)
	if slot <= q.opened {
		q.push(e)
		return
	}
	if q.wheel == nil {
		q.wheel = make([][]event, slots)
	}
	q.wheel[slot%slots] = append(q.wheel[slot%slots], e)
	q.far++
}

// next takes out the earliest event, unless none is due by a time.
func (q *events) next(by clock.Time) (e event, ok bool) {
	for {
		switch {
		case len(q.near) > 0 && q.near[0].at <= by:
			if e = q.pop(); e.live() {
				return e, true
			}
		case len(q.near) == 0 && q.far > 0 && q.opened < slotOf(by):
			q.open()
		default:
			return e, false
		}
	}
}

// open pours the next slot into the heap, but for its events of later turns.
func (q *events) open() {
	q.opened++
	slot := &q.wheel[q.opened%slots]
	later := (*slot)[:0]
	for _, e := range *slot {
		if !e.live() {
			continue
		}
		if slotOf(e.at) > q.opened {
			later = append(later, e)
		} else {
			q.push(e)
		}
	}
	q.far, *slot = q.far-len(*slot)+len(later), later
}

func (q *events) push(e event) {
	q.near = append(q.near, e)
	h, i := q.near, len(q.near)-1
	for ; i > 0 && e.before(h[(i-1)/2]); i = (i - 1) / 2 {
		h[i] = h[(i-1)/2]
	}
	h[i] = e
}

func (q *events) pop() event {
	h, last := q.near, len(q.near)-1
	first, e, i := h[0], h[last], 0
	for child := 1; child < last; child = 2*i + 1 {
		if child+1 < last && h[child+1].before(h[child]) {
			child++
		}
		if !h[child].before(e) {
			break
		}
		h[i], i = h[child], child
	}
	h[i], q.near = e, h[:last]
	return first
}
