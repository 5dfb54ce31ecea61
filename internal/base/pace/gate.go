package pace

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/queue"
)

// A Gate spaces the starts of work that cannot be timed in pieces, such as a boot or a client's call.
// While the process is calm and has a processor free, it holds nothing up.
type Gate struct {
	pacer *pacer
	work  time.Duration
	turn  *queue.Queue
	limit *rate.Limiter
	last  time.Time // the latest start; it belongs to whoever has the turn
}

// NewGate returns a gate for work that counts as a piece of the given length.
func NewGate(work time.Duration) *Gate {
	return &Gate{pacer: &process, work: work, turn: queue.New(1, 0), limit: rate.NewLimiter(rate.Inf, 0)}
}

// NewSteadyGate returns a gate that also holds a calm process to one piece at a time, after the first few.
// It is for work that all of a node's desktops can be given in one instant, which would all have started before any signal showed it.
func NewSteadyGate(work time.Duration) *Gate {
	const atOnce = 8
	g := NewGate(work)
	g.limit = rate.NewLimiter(rate.Every(work), atOnce)
	return g
}

// Wait returns when it is the caller's turn to start, or ctx has ended. Callers go in the order that they came.
func (g *Gate) Wait(ctx context.Context) {
	leave, err := g.turn.Enter(ctx, queue.Request{})
	if err != nil {
		return
	}
	defer leave()
	runtime.Gosched() // so that a crowd does not get ahead of what is already running
	if rest := g.pacer.restAfter(g.work) - time.Since(g.last); rest > 0 {
		_ = clock.Sleep(ctx, rest)
	}
	_ = g.limit.Wait(ctx)
	g.last = time.Now()
}
