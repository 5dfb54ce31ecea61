package pace

import (
	"context"
	"sync"
	"time"
)

// All of a node's desktops' writes share its cores, and one connection to each peer. So those that come in bursts take turns
// at a window, and a write that comes alone waits behind no more than that.
const (
	burstWindow = 16 << 20
	burstWithin = 250 * time.Millisecond // or it gives its place up

	// A write that is under way for longer shows that the node has enough to do. The bytes in the window would not:
	// they say nothing of what the disk takes in a second, or of who else uses it.
	slowBurst = 50 * time.Millisecond
)

// Bursts is the process's window.
var Bursts = NewWindow()

// A Window bounds the bytes of bursts that are under way.
type Window struct {
	room *Places

	mu   sync.Mutex
	slow int // writes that have been under way for slowBurst
	last lag
}

// NewWindow returns an empty window.
func NewWindow() *Window { return &Window{room: NewPlaces(burstWindow, burstWithin)} }

// Enter waits for the turn of a write of a few megabytes at most. Callers go in the order that they came.
func (w *Window) Enter(ctx context.Context, bytes int64) (leave func(), _ error) {
	began := time.Now()
	slow := time.AfterFunc(slowBurst, func() { w.count(1, began) })
	end := func() {
		if !slow.Stop() {
			w.count(-1, began)
		}
	}
	release, err := w.room.Take(ctx, bytes)
	if err != nil {
		end()
		return nil, err
	}
	return func() {
		release()
		end()
	}, nil
}

func (w *Window) count(slow int, began time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.slow += slow; slow < 0 {
		w.last.length, w.last.ended = time.Since(began), time.Now()
	}
	w.last.lasts = w.slow > 0
}

// lag returns the last slow write.
func (w *Window) lag() lag {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.last
}
