// Package pace makes a daemon's bulk work give way to its desktops.
//
// Bulk work is what nobody waits for at that instant: copying memory and disks in and out, repair, compaction, and starting
// processes. It runs at full speed while the signals are calm. Each time that one of them shows a wait, the share of all that
// work is halved, or more for a long wait. It doubles again for each calm second. The share is a number of goroutines: at 0.5, four pieces of
// work that run side by side each rest for seven times as long as they took.
//
// Work is never queued and holds nothing while it rests, so pieces may nest, and a small one is not held up by a large one.
// The cores and the disk are the process's, and so is the state here. A lower priority for some threads would not do:
// a starved thread can hold up the whole Go runtime.
package pace

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// leastShare keeps moves and repairs going when something else is what makes desktops wait.
	leastShare = 0.25

	// A wait of so many times its tolerance is close to breaking a promise, and may cut the share further.
	dire      = 5
	direShare = leastShare / 4

	// Waits that end within cutEvery of each other mostly had one cause, and count as one.
	cutEvery = 200 * time.Millisecond

	// longestRest is well within the time for which a sender waits to hear from its receiver.
	longestRest = 3 * time.Second

	awaitedParts = 16

	// A signal's usual wait is the shortest of the last one or two periods of this length.
	usualOver = 10 * time.Second
)

// The signals, each with how much longer than usual a wait may be.
var (
	// Writes are desktops' small writes, until they are acknowledged. A tenth of what a user may notice leaves time to react.
	Writes = &Signal{pacer: &process, tolerance: 50 * time.Millisecond}

	// Syncs are those of this node's disk, which desktops on other nodes wait for too.
	Syncs = &Signal{pacer: &process, tolerance: 50 * time.Millisecond}

	// Wakeups are how late the control plane gets to run. A cutover needs about ten, one after another, within 250 ms.
	Wakeups = &Signal{pacer: &process, tolerance: 15 * time.Millisecond}

	// Starvation is told the same waits as Wakeups. It goes by those that bulk work's giving way has not prevented.
	Starvation = &Signal{pacer: &screens, tolerance: 20 * time.Millisecond}
)

// Screens recover slowly. They would take all that bulk work has given up, and leave nothing for the moves that their users wait for.
var process, screens = pacer{doublesIn: time.Second}, pacer{doublesIn: 4 * time.Second}

// ScreensShare is the share of what desktops send to their users. That gives way only to Starvation, and is infinite until then.
func ScreensShare() float64 { return screens.allowed() }

// Share is that of bulk work.
func Share() float64 { return process.allowed() }

// A Piece is some bulk work, of up to a few megabytes, that is under way. It should not include a wait for the WAN.
type Piece struct {
	pacer *pacer
	began time.Time
	parts int // of the share
}

// Begin starts a piece.
func Begin() Piece { return process.begin() }

// BeginFor is Begin for work that a user may be waiting for. The share stays what it is, but an awaited piece has awaitedParts of it
// for each part of another's. Beside a dead node, a move would otherwise wait for as long as a crowd of repairs takes.
func BeginFor(awaited bool) Piece {
	if awaited {
		return process.beginWith(awaitedParts)
	}
	return Begin()
}

// End rests, if desktops have lately had to wait or there is a Hush. The caller should hold no lock that they need.
func (p Piece) End() {
	defer p.pacer.count(-1, -p.parts)
	ended := time.Now()
	for p.pacer.sitOut(); ; {
		left := p.pacer.rest(ended.Sub(p.began), p.parts) - time.Since(ended)
		if left <= 0 {
			return
		}
		time.Sleep(min(left, cutEvery)) // by when the share may have grown, or others have finished
	}
}

// RestAfter returns the rest that is due for a piece of bulk work, to a caller that cannot use Begin because it must not block.
func RestAfter(took time.Duration) time.Duration { return process.restAfter(took) }

type pacer struct {
	doublesIn time.Duration
	held      atomic.Bool // every piece takes its longest rest

	mu      sync.Mutex
	workers int       // pieces that have not ended, resting or not
	parts   int       // that those have together
	share   float64   // as of cut
	cut     time.Time // zero if there has been none
	hushes  []context.Context
}

func (p *pacer) begin() Piece { return p.beginWith(1) }

func (p *pacer) beginWith(parts int) Piece {
	p.count(1, parts)
	return Piece{p, time.Now(), parts}
}

func (p *pacer) count(workers, parts int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.workers, p.parts = p.workers+workers, p.parts+parts
}

func (p *pacer) rest(took time.Duration, parts int) time.Duration {
	if p.held.Load() {
		return longestRest
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(restFor(took, p.parts, float64(parts)*p.shareNow()), longestRest)
}

func restFor(took time.Duration, parts int, share float64) time.Duration {
	return time.Duration(max(float64(parts)/share-1, 0) * float64(took))
}

// restAfter is for work that has the share to itself. Its rest is not looked at again, and so ends before the share has changed much.
func (p *pacer) restAfter(took time.Duration) time.Duration {
	return min(restFor(took, 1, p.allowed()), p.doublesIn)
}

func (p *pacer) allowed() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.shareNow()
}

func (p *pacer) shareNow() float64 {
	if p.cut.IsZero() {
		return math.Inf(1)
	}
	return p.share * math.Exp2(float64(time.Since(p.cut))/float64(p.doublesIn))
}

// slowDown divides the share that is in use, which may be less than is allowed.
func (p *pacer) slowDown(by float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.cut) >= cutEvery {
		used, least := min(p.shareNow(), float64(max(p.workers, 2))), leastShare
		if by >= dire {
			least = direShare
		}
		p.share, p.cut = max(used/by, min(used, least)), time.Now()
	}
}

// A Signal is one kind of wait that bulk work can lengthen. A wait that is usual does not count: a disk that is
// always slow is no faster for being left idle.
type Signal struct {
	pacer     *pacer
	tolerance time.Duration

	mu            sync.Mutex
	period        time.Time     // when the present one began
	least, before time.Duration // the shortest wait in it, and in the one before
	tooLong       lag           // the last wait that was
}

// Waited reports a wait that has just ended.
func (s *Signal) Waited(wait time.Duration) {
	s.mu.Lock()
	if time.Since(s.period) >= usualOver {
		s.period, s.before, s.least = time.Now(), s.least, wait
	}
	s.least = min(s.least, wait)
	over := float64(wait-min(s.least, s.before)) / float64(s.tolerance)
	if s.tooLong.lasts = over > 1; s.tooLong.lasts {
		s.tooLong.length, s.tooLong.ended = wait, time.Now()
	}
	s.mu.Unlock()
	if over > 1 {
		s.pacer.slowDown(max(over, 2))
	}
}

// lag returns the last wait that was too long. That lasts until a shorter one has been seen, since the next may be under way.
func (s *Signal) lag() lag {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tooLong
}
