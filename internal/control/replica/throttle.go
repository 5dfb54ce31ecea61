package replica

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/queue"
)

// maxThrottled keeps work in the background from crowding out desktops' writes, on the LAN and on the disks.
const maxThrottled = 4

// Pieces that take longer than slowPiece fill a port or a disk so that no last delta would fit its freeze.
// They wait for cutovers, and for the gap before another attempt, but for at most mostHeld and half of all time.
const (
	slowPiece  = 50 * time.Millisecond
	attemptGap = 500 * time.Millisecond
	mostHeld   = 4 * time.Second
)

// A Throttle bounds the pieces of one kind of work that a node has under way.
type Throttle struct {
	Loop loop.Loop

	// Rest, unless it is nil, returns how long a place stays taken after a piece that took so long.
	Rest func(took time.Duration) time.Duration

	// Cutover, unless it is nil, reports whether one is open at the site.
	Cutover func() bool

	line queue.Line[*piece]
	took time.Duration // the last piece

	held, wanted clock.Time // since when pieces have been held, or zero, and when a cutover last wanted that
	rested       clock.Time // no hold begins before
	polling      bool
}

// A piece waits its turn, except that those go first, and are never held, which are urgent by then.
type piece struct {
	urgent func() bool // may be nil
	run    func(release func())
}

func (p *piece) class() queue.Class {
	if p.urgent != nil && p.urgent() {
		return queue.Awaited
	}
	return queue.Bulk
}

func (t *Throttle) acquire(urgent func() bool, f func(release func())) {
	t.line.Places = maxThrottled
	t.line.Join(&piece{urgent, f}, queue.Bulk, 1)
	t.next()
}

func (t *Throttle) next() {
	for t.line.Due() {
		class := t.line.Reclass((*piece).class)
		if class == queue.Bulk && t.holds() {
			t.poll()
			return
		}
		began := t.Loop.Now()
		release := func() {
			t.line.Leave(class, 1)
			t.next()
		}
		t.line.Next().run(func() {
			if t.took = t.Loop.Now().Sub(began); t.Rest == nil {
				release()
			} else {
				t.Loop.After(t.Rest(t.took), release)
			}
		})
	}
}

func (t *Throttle) holds() bool {
	now := t.Loop.Now()
	if (t.held != 0 || t.took > slowPiece && now >= t.rested) && t.Cutover != nil && t.Cutover() {
		if t.wanted = now; t.held == 0 {
			t.held = now
		}
	}
	if length := now.Sub(t.held); t.held != 0 && (now.Sub(t.wanted) >= attemptGap || length >= mostHeld) {
		t.held, t.rested = 0, now.Add(min(length, mostHeld))
	}
	return t.held != 0
}

func (t *Throttle) poll() {
	if !t.polling {
		t.polling = true
		t.Loop.After(slowPiece, func() {
			t.polling = false
			t.next()
		})
	}
}
