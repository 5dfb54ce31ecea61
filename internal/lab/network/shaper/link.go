package shaper

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"
)

// MTU is the size of the largest IP packet on a link.
const MTU = 1500

// maxBurst ends a loss burst, which would otherwise eat every retransmission on a quiet link.
const maxBurst = 10 * time.Millisecond

// Conditions describe a site's uplink. Every field applies to each direction by itself.
type Conditions struct {
	Mbit        float64       // rate, counting whole IP packets
	DownMbit    float64       // the rate towards the site, if that is another
	Queue       time.Duration // a packet that finds a longer backlog is dropped
	Delay       time.Duration // one way, between the site and the core
	Jitter      time.Duration // the delay varies uniformly by up to this much either way, but packets keep their order
	LossPercent float64       // share of packets lost
	LossBurst   float64       // mean packets lost in a row, where 0 means 1; a burst also ends after 10 ms
	OtherMbit   float64       // steady traffic from other tenants, which shares the queue
}

// Down returns the conditions of the direction towards the site.
func (l Conditions) Down() Conditions {
	l.Mbit, l.DownMbit = cmp.Or(l.DownMbit, l.Mbit), 0
	return l
}

// AtMost returns the link with neither direction above a rate. Other tenants keep their share of the slower.
func (l Conditions) AtMost(mbit float64) Conditions {
	slower := min(l.Mbit, l.Down().Mbit)
	l.Mbit, l.DownMbit, l.OtherMbit = min(l.Mbit, mbit), min(l.DownMbit, mbit), l.OtherMbit*(min(slower, mbit)/slower)
	return l
}

// Check says why no link can be like l, if none can.
func (l Conditions) Check() error {
	switch {
	case !(l.Mbit > 0):
		return fmt.Errorf("a rate of %v Mbit/s is not above zero", l.Mbit)
	case !(l.DownMbit >= 0):
		return fmt.Errorf("a rate of %v Mbit/s towards the site is negative", l.DownMbit)
	case !(l.OtherMbit >= 0 && l.OtherMbit < min(l.Mbit, l.Down().Mbit)):
		return fmt.Errorf("other traffic of %v Mbit/s is not from zero to under the link's %v", l.OtherMbit, min(l.Mbit, l.Down().Mbit))
	case min(l.Queue, l.Delay, l.Jitter) < 0:
		return fmt.Errorf("one of queue %v, delay %v and jitter %v is negative", l.Queue, l.Delay, l.Jitter)
	case !(l.LossPercent >= 0 && l.LossPercent <= 100):
		return fmt.Errorf("a loss of %v%% is not from 0 to 100", l.LossPercent)
	case l.LossBurst != 0 && !(l.LossBurst >= 1):
		return fmt.Errorf("a mean burst of %v packets is under one", l.LossBurst)
	}
	return nil
}

// A lane is one direction of a link: a rate queue, then loss, then a delay line.
// It works in virtual time, so a late caller changes no packet's fate.
type lane struct {
	link   Conditions
	random *rand.Rand
	bytes  uint64 // that passed the queue, lost or not

	arrived time.Duration // when the last packet came
	backlog time.Duration // what the queue held just after that
	left    time.Duration // when the last packet leaves the delay line

	bursting bool
	began    time.Duration // of the latest burst
	lost     int           // packets in the latest burst
}

// pass takes a packet that arrives now, and returns when it reaches the far
// end, unless it is dropped. Both times never go back from call to call.
func (l *lane) pass(now time.Duration, size int) (time.Duration, bool) {
	now = max(now, l.arrived)
	// Other tenants' traffic is a fluid that refills the queue as it drains.
	drained := float64(now-l.arrived) * (1 - l.link.OtherMbit/l.link.Mbit)
	l.arrived, l.backlog = now, max(0, l.backlog-time.Duration(drained))
	if l.backlog > l.link.Queue {
		return 0, false
	}
	l.backlog += time.Duration(float64(size) * 8e3 / l.link.Mbit)
	l.bytes += uint64(size)
	sent := now + l.backlog
	if l.loses(sent) {
		return 0, false
	}
	jitter := time.Duration((2*l.random.Float64() - 1) * float64(l.link.Jitter))
	l.left = max(l.left, sent+max(0, l.link.Delay+jitter))
	return l.left, true
}

// loses decides the fate of the packet that is on the wire now. The gap after a
// burst grows with what that burst really took, so the share lost stays right
// even where bursts are cut short by time.
func (l *lane) loses(now time.Duration) bool {
	if l.bursting && now-l.began < maxBurst && l.random.Float64()*l.link.LossBurst >= 1 {
		l.lost++
		return true
	}
	p := l.link.LossPercent / 100
	l.bursting = l.random.Float64() < p/(p+float64(max(l.lost, 1))*(1-p))
	if l.bursting {
		l.began, l.lost = now, 1
	}
	return l.bursting
}
