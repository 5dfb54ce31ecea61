package site

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
)

// Only the daemons of an attempt can end its pause. So one that may be about to stand still, to wait long for cores or to end, begins none (M9).

const (
	// longStop is the shortest stop of a daemon that can take a freeze past its limit.
	longStop = handoff.MaxFreeze - handoff.ReadyDeadline

	// After a long stop a daemon is unsteady for twice as long as it had run before it, and at least for unsteadyAtLeast.
	// A stop that comes after more than singleAfter is taken for a single one.
	unsteadyAtLeast, singleAfter = time.Second, 10 * time.Second

	// Stops that are at least roomyRun apart leave time for a pause. The daemon is then unsteady only
	// for unsteadyAtLeast after each, and for as long before and after the next is due.
	roomyRun = 3 * time.Second

	// A cutover needs about so many wakeups of a host, one after another. They are forecast by those of the last wakeupsOver.
	cutoverWakeups, wakeupsOver = 10, 2 * time.Second

	finishPoll = 5 * time.Millisecond
)

// steadiness is what a daemon knows of its own stops.
type steadiness struct {
	awake    clock.Time    // zero unless the daemon is being watched
	stop     time.Duration // the last long one
	woke     clock.Time    // from it
	steadyAt clock.Time
	due      clock.Time // the next stop, if they recur with room between them
	wakeups  []wakeup   // the latest, oldest first
	ending   bool
}

type wakeup struct {
	at   clock.Time
	late time.Duration
}

// Woke says how long after it was due a timer has reached the loop. Whoever calls Awake calls this too.
func (a *Agent) Woke(late time.Duration) {
	s, now := &a.steadiness, a.now()
	s.wakeups = slices.DeleteFunc(s.wakeups, func(w wakeup) bool { return now.Sub(w.at) > wakeupsOver })
	if late <= longStop { // a long stop has its own rule, and says nothing of the wakeups around it
		s.wakeups = append(s.wakeups, wakeup{now, late})
	}
}

// cutoverWait returns how long a cutover would probably wait for this daemon to get a core, in all.
func (s *steadiness) cutoverWait() (wait time.Duration) {
	for _, w := range s.wakeups {
		wait += cutoverWakeups * w.late / time.Duration(len(s.wakeups))
	}
	return wait
}

// Awake says that the daemon is running. Whoever calls it does so at least ten times a second.
func (a *Agent) Awake() {
	s, now := &a.steadiness, a.now()
	if stop := now.Sub(s.awake); s.awake != 0 && stop > longStop {
		wait := unsteadyAtLeast
		switch ran := s.awake.Sub(s.woke); {
		case s.woke == 0 || ran >= singleAfter:
		case ran >= roomyRun:
			s.due = now.Add(ran)
		default:
			wait = max(2*ran, wait)
		}
		s.stop, s.woke, s.steadyAt = stop, now, max(s.steadyAt, now.Add(wait))
	}
	s.awake = now
}

// Steady says why this node may not be a host in a pause that begins now, if it may not.
func (a *Agent) Steady() error {
	s := &a.steadiness
	if s.awake != 0 {
		a.Awake() // this may be the first thing that it does on waking
	}
	switch {
	case s.ending:
		return fmt.Errorf("the daemon of %s is stopping", a.cfg.Self.Node)
	case a.now() < s.steadyAt || s.due != 0 && a.now().Sub(s.due).Abs() < unsteadyAtLeast:
		return fmt.Errorf("the daemon of %s has just stood still for %v, and a pause waits until it runs steadily", a.cfg.Self.Node, s.stop.Round(10*time.Millisecond))
	case s.cutoverWait() > longStop:
		return fmt.Errorf("the daemon of %s lacks CPU, which would add about %v to a freeze, and a pause waits until it runs steadily", a.cfg.Self.Node, s.cutoverWait().Round(10*time.Millisecond))
	}
	return nil
}

// steady is Steady for a desktop that is to leave. One that is stopped has no freeze.
func (d *desktop) steady() error {
	if d.record.Stopped && !d.agent.steadiness.ending {
		return nil
	}
	return d.agent.Steady()
}

// FinishCutovers keeps the node out of further pauses, and calls done once none depends on it, or the ledgers have had their time to settle it.
func (a *Agent) FinishCutovers(done func()) {
	a.steadiness.ending = true
	for _, name := range slices.Sorted(maps.Keys(a.desktops)) {
		if d := a.desktops[name]; d != nil && d.departure != nil {
			d.reconcile()
		}
	}
	a.awaitCutovers(a.now().Add(handoff.SettleAfter), done)
}

func (a *Agent) awaitCutovers(deadline clock.Time, done func()) {
	for _, d := range a.desktops {
		if a.now() < deadline && (d.departure != nil || d.arrival != nil && d.arrival.vouched) {
			a.cfg.Loop.After(finishPoll, func() { a.awaitCutovers(deadline, done) })
			return
		}
	}
	done()
}
