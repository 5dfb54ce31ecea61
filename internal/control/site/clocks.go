package site

import (
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/health"
)

// A node that is a virtual machine can be put back with its memory, and so with its incarnation and its marks.
// Some hypervisors say so. Otherwise its clocks have gone back too, which the nodes that have heard from it since can tell (D9).
// A hypervisor may then set the machine's clock forward, but not the daemon's count of ticks. That in turn begins again with each daemon.

// ErrPutBack ends a daemon whose node must begin again as after a reboot.
var ErrPutBack = errors.New("this node has been put back with its memory")

// overtakenBy is how late a ping may be without an answer that says so, which would be harmless but of no use.
const overtakenBy = time.Second

// A ClockSample says that a node's clock has shown a time. As a message, it tells that node so.
type ClockSample struct {
	Member cluster.Member
	At     clock.Time
	Steady clock.Time `cbor:",omitempty"` // as health.Monitor.Steady
}

// lead returns how far a chime is ahead of another, by whichever clock shows more.
func (c ClockSample) lead(other ClockSample) (lead time.Duration) {
	if c.Member == other.Member && other.At != 0 {
		lead = c.At.Sub(other.At)
	}
	if c.Member == other.Member && other.Steady != 0 {
		lead = max(lead, c.Steady.Sub(other.Steady))
	}
	return lead
}

// chime returns this node's own.
func (a *Agent) chime() ClockSample { return ClockSample{a.cfg.Self, a.now(), a.steadyTime()} }

func (a *Agent) steadyTime() clock.Time { return a.vitals.monitor.Steady() }

// reminded takes a time of this node's from another's logbook, which may be at another site, and outlasts its daemon (D11).
func (a *Agent) reminded(steady clock.Time) {
	a.chimeCame(ClockSample{Member: a.cfg.Self, Steady: steady})
}

// chimes has the latest that is known of each node's clock.
type chimes map[cluster.Node]ClockSample

func (cs chimes) add(c ClockSample) {
	if known := cs[c.Member.Node]; known.Member == c.Member {
		c.At, c.Steady = max(c.At, known.At), max(c.Steady, known.Steady)
	}
	cs[c.Member.Node] = c
}

// outrun reports whether a later one of the same incarnation is known. The message may only have been overtaken.
func (cs chimes) outrun(c ClockSample) bool { return cs[c.Member.Node].lead(c) > 0 }

// healthCame notes the sender's clock.
func (a *Agent) healthCame(from cluster.Member, msg any) {
	c := ClockSample{Member: from}
	switch msg := msg.(type) {
	case health.Ping:
		c.At, c.Steady = msg.Sent, msg.Steady
	case health.Pong:
		c.At, c.Steady = msg.Answered, msg.Steady
	}
	if a.chimes[from.Node].lead(c) > overtakenBy {
		a.Send(from.Node, a.chimes[from.Node])
	}
	a.chimes.add(c)
	a.vitals.monitor.Receive(from.Node, msg)
}

func (a *Agent) chimeCame(c ClockSample) {
	if c.lead(a.chime()) > 0 {
		a.quit(fmt.Errorf("%w: another has heard from it at a time that it has yet to reach", ErrPutBack))
	}
}

// putBack ends the daemon if its hypervisor says so. It comes before each message, since nothing that it then knows may be its answer.
func (a *Agent) putBack() bool {
	if a.cfg.PutBack == nil || !a.cfg.PutBack() {
		return false
	}
	a.quit(fmt.Errorf("%w: its hypervisor has loaded it from a snapshot", ErrPutBack))
	return true
}

// chimesOf returns what this node knows of the members' clocks.
func (a *Agent) chimesOf(members []cluster.Member) (known []ClockSample) {
	for _, m := range members {
		if c, ok := a.chimes[m.Node]; ok {
			known = append(known, c)
		}
	}
	return known
}

// Date is what tokens expire by. Any goroutine may call it.
func (a *Agent) Date() time.Time { return a.vitals.monitor.Date() }

func (p guardPort) Date() time.Time { return p.a.Date() }
