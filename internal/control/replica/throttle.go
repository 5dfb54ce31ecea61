package replica

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/loop"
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

	busy    int
	waiting []piece
	took    time.Duration // the last piece

	held, wanted clock.Time // since when pieces have been held, or zero, and when a cutover last wanted that
	rested       clock.Time // no hold begins before
	polling      bool
}

// A piece waits its turn, except that those go first, and are never held, which are urgent by then.
type piece struct {
	urgent func() bool // may be nil
	run    func(release func())
}

func (t *Throttle) acquire(urgent func() bool, f func(release func())) {
	t.waiting = append(t.waiting, piece{urgent, f})
	t.next()
}

func (t *Throttle) next() {
	for t.busy < maxThrottled && len(t.waiting) > 0 {
		i := slices.IndexFunc(t.waiting, func(p piece) bool { return p.urgent != nil && p.urgent() })
		if i < 0 && t.holds() {
			t.poll()
			return
		}
		i = max(i, 0)
		run, began := t.waiting[i].run, t.Loop.Now()
		t.busy, t.waiting = t.busy+1, slices.Delete(t.waiting, i, i+1)
		run(func() {
			if t.took = t.Loop.Now().Sub(began); t.Rest == nil {
				t.release()
			} else {
				t.Loop.After(t.Rest(t.took), t.release)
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

func (t *Throttle) release() {
	t.busy--
	t.next()
}
