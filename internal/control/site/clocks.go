package site

import (
	"errors"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/health"
)

// A node that is a virtual machine can be put back with its memory, and so with its incarnation and its marks.
// Its clock then goes back too, which the nodes that have heard from it since can tell (D9).

// ErrPutBack ends a daemon whose node must begin again as after a reboot.
var ErrPutBack = errors.New("another node has heard from this one at a time that its clock has yet to reach, so it has been put back with its memory")

// overtakenBy is how late a ping may be without an answer that says so, which would be harmless but of no use.
const overtakenBy = time.Second

// A Chime says that a node's clock has shown a time. As a message, it tells that node so.
type Chime struct {
	Member cluster.Member
	At     clock.Time
}

// chimes has the latest that is known of each node's clock.
type chimes map[cluster.Node]Chime

func (cs chimes) add(c Chime) {
	if known := cs[c.Member.Node]; known.Member != c.Member || known.At < c.At {
		cs[c.Member.Node] = c
	}
}

// outrun reports whether a later one of the same incarnation is known. The message may only have been overtaken.
func (cs chimes) outrun(c Chime) bool {
	known := cs[c.Member.Node]
	return c.At != 0 && known.Member == c.Member && c.At < known.At
}

// healthCame notes the sender's clock.
func (a *Agent) healthCame(from cluster.Member, msg any) {
	c := Chime{Member: from}
	switch msg := msg.(type) {
	case health.Ping:
		c.At = msg.Sent
	case health.Pong:
		c.At = msg.Answered
	}
	if a.chimes.outrun(c) && a.chimes[from.Node].At.Sub(c.At) > overtakenBy {
		a.Send(from.Node, a.chimes[from.Node])
	}
	a.chimes.add(c)
	a.vitals.monitor.Receive(from.Node, msg)
}

func (a *Agent) chimeCame(c Chime) {
	if c.Member == a.cfg.Self && c.At > a.now() {
		a.quit(ErrPutBack)
	}
}

// chimesOf returns what this node knows of the members' clocks.
func (a *Agent) chimesOf(members []cluster.Member) (known []Chime) {
	for _, m := range members {
		if c, ok := a.chimes[m.Node]; ok {
			known = append(known, c)
		}
	}
	return known
}
