// Package loop runs a node's control plane one callback at a time.
//
// Code on a loop needs no locks, never blocks, and learns the time only from the
// loop. So the same code runs on a real machine and, from a seed, in a simulation.
package loop

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A Loop calls back one function at a time. Its methods are called only from those callbacks.
type Loop interface {
	// Now returns the time that leases and deadlines are counted on.
	Now() clock.Time

	// Wall returns the date, which may be stepped and serves only for people to read.
	Wall() time.Time

	// After calls f once d has passed, and never before After returns.
	After(d time.Duration, f func())

	// Go runs blocking work off the loop, and then done on it.
	Go(work, done func())
}

// An Alarm calls one function at the earliest instant asked for.
// The function must ask again for any later instant that it still needs.
type Alarm struct {
	loop  Loop
	ring  func()
	at    clock.Time
	armed bool
	turn  uint64 // tells the newest timer from those that it overtook
}

// NewAlarm returns an alarm that is not set.
func NewAlarm(l Loop, ring func()) *Alarm { return &Alarm{loop: l, ring: ring} }

// By makes the alarm ring no later than t.
func (a *Alarm) By(t clock.Time) {
	if a.armed && a.at <= t {
		return
	}
	a.at, a.armed = t, true
	a.turn++
	turn := a.turn
	a.loop.After(t.Sub(a.loop.Now()), func() {
		if a.turn == turn {
			a.armed = false
			a.ring()
		}
	})
}

// In makes the alarm ring within d.
func (a *Alarm) In(d time.Duration) { a.By(a.loop.Now().Add(d)) }

// UntilPoll returns how long a poll on the loop should wait for its next turn. On the machine's clock that is clock.TowardsBeat.
func UntilPoll(l Loop, every time.Duration) time.Duration {
	if _, ok := l.(*Real); ok {
		return clock.TowardsBeat(every)
	}
	return every
}
