package pace

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// All of a node's desktops' writes share its cores, and one connection to each peer. So those that come in bursts take turns
// at a window, and a write that comes alone waits behind no more than that.
const (
	burstWindow = 16 << 20

	// A write that waits for longer gives its place up, since it most likely waits for something of its own.
	burstWithin = 250 * time.Millisecond

	// The window is calm once it has been no more than a quarter full for this long.
	calmFor = 100 * time.Millisecond
)

// Bursts is the process's window.
var Bursts = NewWindow()

// A Window bounds the bytes of bursts that are under way.
type Window struct {
	room *semaphore.Weighted

	mu      sync.Mutex
	wanted  int64     // under way, or waiting
	crowded time.Time // when that was last over a quarter of the window
}

// NewWindow returns an empty window.
func NewWindow() *Window { return &Window{room: semaphore.NewWeighted(burstWindow)} }

// Enter waits for the turn of a write of a few megabytes at most. Callers go in the order that they came.
func (w *Window) Enter(ctx context.Context, bytes int64) (leave func(), _ error) {
	w.want(bytes)
	if err := w.room.Acquire(ctx, bytes); err != nil {
		w.want(-bytes)
		return nil, err
	}
	release := sync.OnceFunc(func() { w.room.Release(bytes) })
	overdue := time.AfterFunc(burstWithin, release)
	return func() {
		overdue.Stop()
		release()
		w.want(-bytes)
	}, nil
}

// want changes the bytes that are wanted, and returns how long the window has yet to stay calm.
func (w *Window) want(bytes int64) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if max(w.wanted, w.wanted+bytes) > burstWindow/4 {
		w.crowded = time.Now()
	}
	w.wanted += bytes
	return calmFor - min(time.Since(w.crowded), calmFor)
}

// awaitCalm returns once the window is calm, or ctx has ended.
func (w *Window) awaitCalm(ctx context.Context) {
	for left := w.want(0); left > 0 && clock.Sleep(ctx, left) == nil; {
		left = w.want(0)
	}
}
