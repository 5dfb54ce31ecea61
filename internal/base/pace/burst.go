package pace

import (
	"context"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/queue"
)

// All of a node's desktops' writes share its cores, and one connection to each peer. So those that come in bursts take turns
// at a window, and a write that comes alone waits behind no more than that.
const (
	burstWindow = 16 << 20
	burstWithin = 250 * time.Millisecond // or it gives its place up

	// A write that is under way for longer shows that the node has enough to do. The bytes in the window would not:
	// they say nothing of what the disk takes in a second, or of who else uses it.
	slowBurst = 50 * time.Millisecond

	// The window earns restTimes as much rest as the time for which some write in it is slow. Rest runs out as time passes.
	restTimes = 8
	mostRest  = 5 * time.Second
)

// Bursts is the process's window.
var Bursts = NewWindow()

// A Window bounds the bytes of bursts that are under way.
type Window struct {
	room *queue.Queue

	mu      sync.Mutex
	used    time.Time // when a write last began or ended
	writes  int       // under way
	most    int       // at once, since takeMost
	slow    int       // writes that have been under way for slowBurst
	counted time.Time // when slow last changed
	last    lag
	rested  time.Time // when the rest that it has earned runs out
}

// NewWindow returns an empty window.
func NewWindow() *Window { return &Window{room: queue.New(burstWindow, 0)} }

// Enter waits for the turn of a write of a few megabytes at most. Callers go in the order that they came.
func (w *Window) Enter(ctx context.Context, bytes int64) (leave func(), _ error) {
	began := w.use(1)
	slow := time.AfterFunc(slowBurst, func() { w.count(1, began) })
	end := func() {
		if w.use(-1); !slow.Stop() {
			w.count(-1, began)
		}
	}
	release, err := w.room.Enter(ctx, queue.Request{Size: bytes, Stay: burstWithin})
	if err != nil {
		end()
		return nil, err
	}
	return func() {
		release()
		end()
	}, nil
}

func (w *Window) use(writes int) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.used, w.writes = time.Now(), w.writes+writes
	w.most = max(w.most, w.writes)
	return w.used
}

// takeMost returns the most writes that were under way at once since it was last called.
func (w *Window) takeMost() (most int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	most, w.most = w.most, w.writes
	return most
}

func (w *Window) count(slow int, began time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if w.slow > 0 {
		w.rested = now.Add(min(max(w.rested.Sub(now), 0)+restTimes*now.Sub(w.counted), mostRest))
	}
	w.counted = now
	if w.slow += slow; slow < 0 {
		w.last.length, w.last.ended = now.Sub(began), now
	}
	w.last.lasts = w.slow > 0
}

// lag returns the last slow write.
func (w *Window) lag() lag {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.last
}

// rest returns when the window was last used, and how much rest it had earned by then.
func (w *Window) rest() (since time.Time, length time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.rested.After(w.used) {
		length = w.rested.Sub(w.used)
	}
	return w.used, length
}
