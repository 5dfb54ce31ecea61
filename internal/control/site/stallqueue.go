package site

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	// maxRecording is how many stalls a node offers the ledger at a time.
	maxRecording = 32

	// maxWaiting is how many stalls of one desktop wait apart. A further one is added to the last of its cause, which then says so.
	maxWaiting = 64

	// joinWithin is how long the end of a lapse waits for those of the writes and the absence that it went with.
	joinWithin = time.Second
)

// writeWaited is a cause that any other at the same time explains.
const writeWaited = "a disk write waited for this node's disk, its peers or its lease"

// Why a process had no lease.
const (
	leaseLapsed   = "its node could not renew its lease"
	reviewAwaited = "most of its site's voters had restarted, so its lease waited for other sites to confirm it"
)

const addedUp = " (several stops, added up)"

// A stallQueue holds the stalls that the ledger has yet to be told of.
//
// What stalls one desktop mostly stalls all of a node's, and the cause is often a ledger that cannot keep up. So the queue
// is recorded only as fast as the ledger takes it, and stalls of one cause that overlap, which are one stop, are joined.
type stallQueue struct {
	order     []string // of desktops; it may name some that have nothing waiting
	waiting   map[string][]ledger.RecordStall
	recording int
	held      bool
	notes     standstills
}

func (q *stallQueue) add(s ledger.RecordStall) {
	if q.waiting == nil {
		q.waiting = map[string][]ledger.RecordStall{}
	}
	own := q.waiting[s.Name]
	if len(own) == 0 {
		q.order = append(q.order, s.Name)
	}
	for i, other := range slices.Backward(own) {
		alike := strings.TrimSuffix(other.Cause, addedUp) == s.Cause
		if gap := s.Ended.Sub(other.Ended); gap <= s.Length && (q.held || alike) {
			if other.Cause == writeWaited {
				own[i].Cause = s.Cause
			} else if s.Cause != writeWaited && !strings.Contains(other.Cause, s.Cause) {
				own[i].Cause += "; " + s.Cause
			}
			own[i].Length, own[i].Ended = max(other.Length+gap, s.Length, other.Length), s.Ended
			return
		}
		if alike && len(own) >= maxWaiting {
			own[i].Length, own[i].Ended, own[i].Cause = other.Length+s.Length, s.Ended, s.Cause+addedUp
			return
		}
	}
	q.waiting[s.Name] = append(own, s)
}

// stalled records a stop that has just ended, if it broke the limit.
func (d *desktop) stalled(length time.Duration, cause string) {
	if length <= handoff.MaxFreeze {
		return
	}
	d.agent.stalls.add(ledger.RecordStall{Name: d.name, Length: length, Cause: cause, Ended: d.agent.cfg.Loop.Wall()})
	if d.departure != nil || d.arrival != nil { // the record is about to change sites
		d.agent.recordStalls(d.name)
	}
	d.agent.recordNextStalls()
	if own := d.agent.stalls.waiting[d.name]; len(own) == 1 {
		d.noteStandstill(ledger.Stall{Ended: own[0].Ended, Length: own[0].Length, Cause: own[0].Cause}, false)
	}
	if p := d.departure; p != nil && !p.frozen { // the attempt carries the history as it was, so the next one must
		p.Abandon("the desktop has just stalled")
	}
}

// noteWaitSoFar records a wait for other sites that has yet to end, since the desktop is about to leave. The ledger joins the rest to it.
func (d *desktop) noteWaitSoFar() {
	if m := d.machine; m != nil && d.agent.now().Sub(m.LeaseEnd()) > handoff.MaxFreeze {
		d.agent.stalls.add(ledger.RecordStall{Name: d.name, Length: d.agent.now().Sub(m.LeaseEnd()), Cause: ledger.CauseCutOff, Ended: d.agent.cfg.Loop.Wall()})
	}
}

// RecordStop records a stop of one desktop that the agent could not see, if it broke the limit.
func (a *Agent) RecordStop(name string, length time.Duration, cause string) {
	if d := a.desktops[name]; d != nil && d.owned() != 0 {
		d.stalled(length, cause)
	}
}

// Stalled records a stop that the agent could not see, for every desktop that runs on this node.
// One that stands still for a review has its whole stop recorded when that ends.
func (a *Agent) Stalled(length time.Duration, cause string) {
	for _, name := range slices.Sorted(maps.Keys(a.desktops)) {
		if d := a.desktops[name]; d != nil && d.record.Started && a.Hosting(name).Machine != nil && (!d.unleased() || !a.ledger.Stilled(d.record)) {
			d.stalled(length, cause)
		}
	}
}

// unleased reports whether the desktop's process stands still for want of a lease.
func (d *desktop) unleased() bool {
	return d.machine != nil && !d.machine.Paused() && d.machine.LeaseEnd() < d.agent.now()
}

// holdStalls lets the queue join those that are about to end, whatever their causes.
func (a *Agent) holdStalls() {
	if !a.stalls.held {
		a.stalls.held = true
		a.cfg.Loop.After(joinWithin, func() {
			a.stalls.held = false
			a.recordNextStalls()
		})
	}
}

func (a *Agent) recordNextStalls() {
	for q := &a.stalls; len(q.order) > 0 && q.recording < maxRecording && !q.held; q.order = q.order[1:] {
		a.recordStalls(q.order[0])
	}
}

// recordStalls proposes one desktop's stalls now, whatever their place in the queue.
func (a *Agent) recordStalls(name string) {
	q := &a.stalls
	for _, s := range q.waiting[name] {
		a.cfg.Log.Warn("the desktop stalled", "desktop", name, "length", s.Length, "cause", s.Cause)
		q.recording++
		a.Propose(s, func(error) {
			q.recording--
			a.recordNextStalls()
		})
	}
	if len(q.waiting[name]) > 0 && q.notes.unsent[name].Length != 0 { // it would come after its own end
		delete(q.notes.unsent, name)
	}
	delete(q.waiting, name)
}
