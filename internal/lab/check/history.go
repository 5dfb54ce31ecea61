package check

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
)

const never = clock.Time(math.MaxInt64)

// A History is all that one desktop's processes and its user saw. It is not safe for concurrent use.
type History struct {
	User User

	// SleepAfter is how long the desktop must have had no connection before it sleeps, on the lab's clock. Zero means that it never may.
	SleepAfter time.Duration

	desktop   string
	initial   func(page.Number) probe.Print
	processes map[string]*process
	runs      []*run // in order of start
	stalls    []stop
	requests  []*request
	reboots   []*ordered
}

type process struct {
	node              cluster.Node
	first, latest     *run // nil if it never ran
	inFlight          map[uint64]*request
	departed, arrived *probe.Digest
	came, gone        clock.Time

	hashedDeparture, hashedArrival clock.Time
}

// heldAt reports whether the process was there at an instant, and had yet to run.
func (p *process) heldAt(t clock.Time) bool {
	return p.came <= t && t <= p.gone && (p.first == nil || p.first.start.At > t)
}

// A run is an interval in which one process ran the desktop.
type run struct {
	*process
	start probe.Event
	stop  *probe.Event // nil if the process was killed in the run, or is still in it
	until clock.Time   // it surely ran until then
}

type request struct {
	probe.Request
	by             *process
	epoch          cluster.Epoch
	sent, answered clock.Time
}

func (r *request) succeeded() bool { return r.answered != never && r.Err == "" }

// NewHistory returns an empty history. initial gives the print of a block that was never written.
func NewHistory(desktop string, initial func(page.Number) probe.Print) *History {
	return &History{desktop: desktop, initial: initial, processes: map[string]*process{}}
}

// Add records an event. Those of one process must come in the order in which it sent them.
// Heartbeats take no space.
func (h *History) Add(from probe.Process, e probe.Event) {
	p := h.processes[from.Guest]
	if p == nil {
		p = &process{node: from.Node, inFlight: map[uint64]*request{}, gone: never}
		h.processes[from.Guest] = p
	}
	switch e.Kind {
	case probe.Started:
		p.latest = &run{process: p, start: e, until: e.At}
		p.first = cmp.Or(p.first, p.latest)
		h.runs = append(h.runs, p.latest)
		slices.SortStableFunc(h.runs, func(a, b *run) int { return cmp.Compare(a.start.At, b.start.At) })
	case probe.Stopped:
		if p.latest != nil {
			p.latest.stop, p.latest.until = new(e), e.At
		}
	case probe.Stalled:
		if e.At.Sub(e.Since) > Limit {
			h.stalls = append(h.stalls, stop{what: "stalled", from: e.Since, to: e.At, node: p.node})
		}
		fallthrough
	case probe.Beat:
		if p.latest != nil && p.latest.stop == nil {
			p.latest.until = e.At
		}
	case probe.Sent:
		r := &request{Request: e.Request, by: p, epoch: e.Epoch, sent: e.At, answered: never}
		p.inFlight[r.ID], h.requests = r, append(h.requests, r)
	case probe.Answered:
		if r := p.inFlight[e.Request.ID]; r != nil {
			delete(p.inFlight, r.ID)
			r.answered, r.Err = e.At, e.Request.Err
			if !r.Write {
				r.Prints = e.Request.Prints
			}
		}
	case probe.Departed:
		p.departed, p.hashedDeparture = new(e.Digest), e.At
	case probe.Arrived:
		p.arrived, p.hashedArrival = new(e.Digest), e.At
	case probe.Came:
		p.came = e.At
	case probe.Gone:
		p.gone = e.At
	}
}

// An ordered reboot is one that the lab asked for.
type ordered struct{ from, to clock.Time }

// orderedWithin is the most of a reboot that an order excuses.
const orderedWithin = 5 * time.Minute

// Rebooting notes that the desktop is being stopped and started on purpose, until ended is called.
func (h *History) Rebooting(at clock.Time) (ended func(clock.Time)) {
	reboot := &ordered{at, at.Add(orderedWithin)}
	h.reboots = append(h.reboots, reboot)
	return func(at clock.Time) { reboot.to = min(reboot.to, at) }
}

// rebooting reports whether an ordered reboot was under way at an instant.
func (h *History) rebooting(at clock.Time) bool {
	return slices.ContainsFunc(h.reboots, func(r *ordered) bool { return r.from <= at && at <= r.to })
}

// cutShort reports whether a request ended in an ordered reboot, and was of the process that this stops.
func (h *History) cutShort(r *request) bool {
	return slices.ContainsFunc(h.reboots, func(o *ordered) bool {
		booted := r.by.first != nil && r.by.first.start.Booted && r.by.first.start.At > o.from
		return o.from <= r.answered && r.answered <= o.to && !booted
	})
}

// A Run is an interval in which the desktop surely ran on a node.
type Run struct {
	Node        cluster.Node
	From, Until clock.Time
	Ended       bool
	Woke        bool // it began with a waking, so no freeze came before it
}

// Runs returns them all, in order.
func (h *History) Runs() (runs []Run) {
	for i, r := range h.runs {
		runs = append(runs, Run{r.node, r.start.At, r.until, i < len(h.runs)-1 || !h.Running(), i > 0 && h.woke(h.runs[i-1], r)})
	}
	return runs
}

// Hashing reports whether a process that is still alive has yet to give its hash of a cutover.
func (h *History) Hashing() bool {
	for before, after := range h.cutovers() {
		if before.departed == nil && before.gone == never || after.arrived == nil && after.gone == never {
			return true
		}
	}
	return false
}

// Running reports whether the desktop's latest run has not ended.
func (h *History) Running() bool {
	n := len(h.runs)
	return n > 0 && h.runs[n-1].stop == nil && h.runs[n-1].gone == never
}

// successions yields each run with the one after it.
func (h *History) successions() iter.Seq2[*run, *run] {
	return func(yield func(before, after *run) bool) {
		for i := 1; i < len(h.runs); i++ {
			if !yield(h.runs[i-1], h.runs[i]) {
				return
			}
		}
	}
}

// cutovers yields the successions in which memory passed to a new process.
func (h *History) cutovers() iter.Seq2[*run, *run] {
	return func(yield func(before, after *run) bool) {
		for before, after := range h.successions() {
			if after == after.first && !after.start.Booted && !yield(before, after) {
				return
			}
		}
	}
}

// overtaken reports whether a hash that a run's process ended at an instant may have later processes' writes in it. Those of a site share one disk.
func (h *History) overtaken(r *run, hashed clock.Time) bool {
	later := func(p *process, epoch cluster.Epoch, at clock.Time) bool {
		return p != r.process && p.node.Site() == r.node.Site() && epoch > r.start.Epoch && at <= hashed
	}
	return slices.ContainsFunc(h.runs, func(next *run) bool {
		return later(next.process, next.start.Epoch, next.start.At)
	}) && slices.ContainsFunc(h.requests, func(w *request) bool { return w.Write && later(w.by, w.epoch, w.sent) })
}

// fence returns when the desktop first ran in an epoch after this one.
func (h *History) fence(epoch cluster.Epoch) clock.Time {
	for _, r := range h.runs {
		if r.start.Epoch > epoch {
			return r.start.At
		}
	}
	return never
}
