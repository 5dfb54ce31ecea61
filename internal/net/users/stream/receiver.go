package stream

import (
	"bytes"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	// ackDelay lets a reply carry the acknowledgement of its request.
	ackDelay = 4 * time.Millisecond

	maxRuns = 1024
)

// A receiver puts records in order, and reports what it has.
type receiver struct {
	runs []run // records that have arrived and are not taken; ascending, and no two touch

	stamp   clock.Time // the highest received
	arrived clock.Time // when it was
	owing   bool       // data has arrived since the last report
	due     clock.Time // of the next report, if one is owing
}

type run struct {
	from uint64
	data []byte
}

func (r run) to() uint64 { return r.from + uint64(len(r.data)) }

func (r *receiver) receive(at clock.Time, p *Packet, taken *uint64, take func([]byte) bool) {
	if p.Stamp > r.stamp {
		r.stamp, r.arrived = p.Stamp, at
	}
	if len(p.Data) == 0 {
		return
	}
	if r.due = at; !r.owing && len(r.runs) == 0 && p.Offset <= *taken {
		r.due = at.Add(ackDelay)
	}
	r.owing = true

	fresh := run{p.Offset, p.Data}
	if fresh.to() > *taken+MaxWindow {
		return
	}
	if fresh = offer(fresh, taken, take); len(fresh.data) > 0 {
		r.keep(fresh)
	}
	for len(r.runs) > 0 {
		if r.runs[0] = offer(r.runs[0], taken, take); len(r.runs[0].data) > 0 {
			break
		}
		r.runs = slices.Delete(r.runs, 0, 1)
	}
}

// offer returns what is left of a run once all of it that is next has been offered.
func offer(r run, taken *uint64, take func([]byte) bool) run {
	if r.from > *taken {
		return r
	}
	r = run{*taken, r.data[min(*taken-r.from, uint64(len(r.data))):]}
	for {
		record, rest, ok := cutRecord(r.data)
		if !ok || len(record) > 0 && !take(record) {
			return r
		}
		*taken += uint64(Size(len(record)))
		r = run{*taken, rest}
	}
}

// keep copies a run into the list, joined with those that it touches.
func (r *receiver) keep(fresh run) {
	i := len(r.runs)
	for i > 0 && r.runs[i-1].from > fresh.from {
		i--
	}
	switch {
	case i > 0 && r.runs[i-1].to() >= fresh.from:
		i--
		r.runs[i].extend(fresh)
	case len(r.runs) < maxRuns:
		r.runs = slices.Insert(r.runs, i, run{fresh.from, bytes.Clone(fresh.data)})
	default:
		return
	}
	for i+1 < len(r.runs) && r.runs[i+1].from <= r.runs[i].to() {
		r.runs[i].extend(r.runs[i+1])
		r.runs = slices.Delete(r.runs, i+1, i+2)
	}
}

func (r *run) extend(later run) {
	if later.to() > r.to() {
		r.data = append(r.data, later.data[r.to()-later.from:]...)
	}
}

func (r *receiver) owed(now clock.Time) bool { return r.deadline() <= now }

func (r *receiver) deadline() clock.Time {
	if r.owing {
		return r.due
	}
	return Never
}

// report fills in what p says of the records received, in at most limit ranges.
func (r *receiver) report(now clock.Time, p *Packet, taken uint64, limit int) {
	r.owing = false
	p.Acked, p.Partial = taken, len(r.runs) > limit
	if r.stamp != 0 {
		p.Echo, p.Held = r.stamp, max(now.Sub(r.arrived), 0)
	}
	for _, run := range r.runs[:min(len(r.runs), limit)] {
		p.Ranges = append(p.Ranges, Range{run.from, run.to()})
	}
}
