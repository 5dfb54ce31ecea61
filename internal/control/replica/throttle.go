package replica

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/loop"
)

// maxThrottled keeps work in the background from crowding out desktops' writes, on the LAN and on the disks.
const maxThrottled = 4

// A Throttle bounds the pieces of one kind of work that a node has under way. The zero value never rests between them.
type Throttle struct {
	// Rest returns how long a place stays taken after a piece that took so long. If it is set, so is Loop.
	Rest func(took time.Duration) time.Duration
	Loop loop.Loop

	busy    int
	waiting []func(release func())
}

func (t *Throttle) acquire(f func(release func())) {
	t.waiting = append(t.waiting, f)
	t.next()
}

func (t *Throttle) next() {
	if t.busy == maxThrottled || len(t.waiting) == 0 {
		return
	}
	f := t.waiting[0]
	t.busy, t.waiting = t.busy+1, t.waiting[1:]
	if t.Rest == nil {
		f(t.release)
		return
	}
	began := t.Loop.Now()
	f(func() { t.Loop.After(t.Rest(t.Loop.Now().Sub(began)), t.release) })
}

func (t *Throttle) release() {
	t.busy--
	t.next()
}
