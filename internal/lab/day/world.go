// Package day plays days and months of moves through package policy, on a virtual clock.
//
// Desktops and links are byte counts. The decisions are the product's own: the same schedules, claims, refreshes
// and moves that a node runs. What is modelled is how desktops change, and how long the network takes to answer.
// Loss, queues and the machines' cores and disks are left out, so a run says nothing of freezes or promises.
package day

import (
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A world is some sites and desktops, and the events that are still to come.
type world struct {
	scale policy.Scale
	due   time.Duration // from a request until it is late
	zero  time.Time     // on the wall, when the clock read zero

	coarse bool // see stretch

	now    clock.Time
	events events
	seq    uint64

	network
	sites   map[cluster.Site]*site
	inOrder []*site
}

func newWorld(start time.Time, scale policy.Scale, due time.Duration) *world {
	const running = time.Hour // a clock.Time of zero means none
	return &world{scale: scale, due: due, zero: start.Add(-running), now: clock.Time(running), sites: map[cluster.Site]*site{}}
}

func (w *world) wall() time.Time { return w.wallOf(w.now) }

func (w *world) wallOf(t clock.Time) time.Time { return w.zero.Add(time.Duration(t)) }

// after does something later. Events of one instant happen in the order of these calls.
func (w *world) after(d time.Duration, do func()) { new(timer).set(w, d, do) }

// runUntil plays the events up to a time, and then any more that it takes for done to hold.
func (w *world) runUntil(end clock.Time, done func() bool) {
	for {
		w.settle()
		e, ok := w.events.next(end)
		if !ok && !done() {
			e, ok = w.events.next(math.MaxInt64)
		}
		if !ok {
			break
		}
		e.timer.stop()
		w.now = e.at
		e.timer.do()
	}
	w.now = max(w.now, end)
}
