// Package check holds what desktops and their users saw against Driftdesk's promises. It is pure, and
// believes nothing that a node says: its only other input is the lab's own fault log.
package check

import (
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/report"
)

// Limit is the longest freeze, and the longest stop or disk wait that needs no fault to explain it.
const Limit = 500 * time.Millisecond

// The promises, as violations name them.
const (
	OneOwner     = "one-owner"    // run intervals never overlap
	EpochsRise   = "epochs-rise"  // each new process runs in a higher epoch
	Continuity   = "continuity"   // a run that did not boot starts exactly where the last one stopped
	SameState    = "same-state"   // full hashes match at each cutover
	StaleWrite   = "stale-write"  // a stale owner's writes are refused
	Linearizable = "linearizable" // reads return the latest acknowledged write
	ReadBack     = "read-back"    // every acknowledged write is read back
	Freeze       = "freeze"       // every pause is within the limit
	KeepsRunning = "keeps-running"
	KeepsMemory  = "keeps-memory" // a sleeper wakes with its memory, whatever has failed meanwhile

	Stream      = "stream"       // a user's bytes arrive once and in order, both ways
	StaleOutput = "stale-output" // none comes from an epoch that has been replaced
	Connection  = "connection"   // a connection ends only at a reboot, and then says so
	UserWait    = "user-wait"    // a pause adds no more than the limit to a user's round trip
)

// A Fault is an entry in the lab's log.
type Fault struct {
	Node       cluster.Node   // the node that it hit, if any
	Severed    []cluster.Site // the sites that it left with no path to some other
	Start, End clock.Time

	Links   []cluster.Site // whose uplinks it stopped or slowed
	Between bool           // but only from each other
	Outside bool           // users reach those sites' gateways over the same uplinks
}

// A World is what the lab knows of a run.
type World struct {
	Hush   time.Duration // as in probe.Setup
	Faults []Fault
	End    clock.Time              // when the lab stopped listening
	When   func(clock.Time) string // names an instant for people
	// BrokeOff says that the run did not reach its end, where desktops must be running and read back what they wrote.
	BrokeOff bool
}

// A Pause is one attempt's freeze.
type Pause struct {
	At     clock.Time
	Length time.Duration // until the desktop ran again, or until a fault turned the pause into an outage
	Outage time.Duration // in that case the whole stop, from At
	Wait   *Wait         // nil if no user was typing
}

// End returns when the desktop ran again.
func (p Pause) End() clock.Time { return p.At.Add(max(p.Length, p.Outage)) }

// A Verdict is what one desktop's history shows.
type Verdict struct {
	report.Checked
	Pauses      []Pause
	Outages     []report.Outage
	Violations  []report.Violation
	LongestWait time.Duration // for the disk, with no fault to explain it
	Uncompared  int           // cutovers that lack a hash, with no fault to account for it
	Doubts      []string      // checks that could not be finished
}

type checker struct {
	*History
	World
	Verdict
}

// Check judges the history.
func (h *History) Check(w World) Verdict {
	c := checker{History: h, World: w}
	c.checkOwnership()
	c.checkCutovers()
	outages := c.checkStops()
	c.checkDisk()
	c.checkConnections()
	c.checkWaits(outages)
	return c.Verdict
}

func (c *checker) violate(promise string, at clock.Time, format string, args ...any) {
	detail := fmt.Sprintf("%s: %s", c.When(at), fmt.Sprintf(format, args...))
	c.Violations = append(c.Violations, report.Violation{Promise: promise, Desktop: c.desktop, Detail: detail})
}

func (c *checker) checkOwnership() {
	var longest *run // of the runs so far, the one that ended last
	for before, after := range c.successions() {
		start := after.start
		if longest == nil || before.until > longest.until {
			longest = before
		}
		if start.At < longest.until {
			c.violate(OneOwner, start.At, "started on %s while it ran on %s for another %v", after.node, longest.node, longest.until.Sub(start.At))
		}
		if was := before.start.Epoch; start.Epoch < was || start.Epoch == was && after.process != before.process {
			c.violate(EpochsRise, start.At, "ran in epoch %d on %s after epoch %d on %s", start.Epoch, after.node, was, before.node)
		}
		switch {
		case start.Booted:
		case before.stop == nil:
			c.violate(Continuity, start.At, "continued on %s from a stale image: its run on %s never paused", after.node, before.node)
		case start.From != before.start.Epoch || start.Progress.Steps != before.stop.Progress.Steps:
			c.violate(Continuity, start.At, "continued on %s from step %d of epoch %d, but had stopped on %s at step %d of epoch %d",
				after.node, start.Progress.Steps, start.From, before.node, before.stop.Progress.Steps, before.start.Epoch)
		}
	}
}

func (c *checker) checkCutovers() {
	for before, after := range c.cutovers() {
		left, came := before.departed, after.arrived
		switch {
		case left == nil || left.Err != "":
			c.noteUncompared(before.process, before.until)
		case came == nil || came.Err != "":
			c.noteUncompared(after.process, before.until)
		default:
			want, settled := *left, true
			if left.Overlay.Slots == 0 || came.Overlay.Slots == 0 { // a stand-in of the last release gives only Disk, which covers the same blocks
				want.Overlay = came.Overlay
			}
			if want.Disk != came.Disk && (c.overtaken(before, before.hashedDeparture) || c.overtaken(after, after.hashedArrival)) {
				want.Disk, want.Overlay.Sum, settled = came.Disk, came.Overlay.Sum, c.checkDescendant(after)
			}
			if settled && c.woke(before, after) {
				c.WakingsCompared++
			} else if settled {
				c.CutoversCompared++
			}
			if want != *came {
				c.violate(SameState, after.start.At, "left %s with memory %x and disk %x at step %d, but reached %s with memory %x and disk %x at step %d",
					before.node, left.Memory, left.Disk, left.Steps, after.node, came.Memory, came.Disk, came.Steps)
			}
		}
	}
}

func (c *checker) noteUncompared(silent *process, paused clock.Time) {
	if _, ok := c.faultOn(silent.node, paused, min(silent.gone, c.End)); !ok {
		c.Uncompared++
	}
}
