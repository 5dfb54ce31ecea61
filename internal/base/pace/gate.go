package pace

import (
	"context"
	"runtime"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A Gate spaces the starts of work that cannot be timed in pieces, such as a boot or a client's call.
// While the process is calm and has a processor free, it holds nothing up.
type Gate struct {
	pacer *pacer
	work  time.Duration
	turn  chan struct{}
}

// NewGate returns a gate for work that counts as a piece of the given length.
func NewGate(work time.Duration) *Gate { return &Gate{&process, work, make(chan struct{}, 1)} }

// Wait returns when it is the caller's turn to start, or ctx has ended. Callers go in the order that they came.
func (g *Gate) Wait(ctx context.Context) {
	select {
	case g.turn <- struct{}{}:
		runtime.Gosched() // so that a crowd does not get ahead of what is already running
		if rest := g.pacer.restAfter(g.work); rest > 0 {
			_ = clock.Sleep(ctx, rest)
		}
		<-g.turn
	case <-ctx.Done():
	}
}
