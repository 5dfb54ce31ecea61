package loop

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// ErrStopped means that the loop has stopped and will call nothing more.
var ErrStopped = errors.New("the node is shutting down")

// Real is a Loop on the machine's clocks. It is a lock rather than a goroutine,
// which spares every disk write several trips through the scheduler.
type Real struct {
	mu      sync.Mutex // held while a callback runs
	stopped chan struct{}
	workers sync.WaitGroup
}

// NewReal returns a running loop.
func NewReal() *Real { return &Real{stopped: make(chan struct{})} }

// Now implements Loop.
func (*Real) Now() clock.Time { return clock.Now() }

// Wall implements Loop.
func (*Real) Wall() time.Time { return time.Now() }

// After implements Loop.
func (r *Real) After(d time.Duration, f func()) { time.AfterFunc(d, func() { r.Do(f) }) }

// Go implements Loop.
func (r *Real) Go(work, done func()) {
	r.workers.Go(func() {
		work()
		r.Do(done)
	})
}

// Do runs f on the loop, unless the loop has stopped. It must not be called from the loop.
func (r *Real) Do(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case <-r.stopped:
	default:
		f()
	}
}

// Wait runs start on the loop and blocks until the function given to it has been called, once.
func (r *Real) Wait(ctx context.Context, start func(done func(error))) error {
	_, err := Await(ctx, r, func(done func(struct{}, error)) {
		start(func(err error) { done(struct{}{}, err) })
	})
	return err
}

// Await is Wait for an operation that has a result.
func Await[T any](ctx context.Context, r *Real, start func(done func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	r.Do(func() { start(func(v T, err error) { results <- result{v, err} }) })
	var zero T
	select {
	case res := <-results:
		return res.value, res.err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	case <-r.stopped:
		return zero, ErrStopped
	}
}

// Stopped returns a channel that is closed when the loop has stopped.
func (r *Real) Stopped() <-chan struct{} { return r.stopped }

// Stop ends all callbacks and waits for the work that Go started.
func (r *Real) Stop() {
	r.Do(func() { close(r.stopped) })
	r.workers.Wait()
}
