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

// A Priority orders the callbacks that wait for a loop. Those of one priority run in the order that they came.
type Priority uint8

// The priorities, first to run first.
const (
	High   Priority = iota // the node's lease, and the log that it rests on
	Normal                 // desktops' disks, cutovers and the rest of the control plane
	Low                    // answering clients, of whom there may be any number
	priorities
)

// maxPosted bounds the callbacks of one priority behind which Post adds another.
const maxPosted = 4096

// Real is a Loop on the machine's clocks, at one priority.
//
// The loop has no goroutine while it is idle, and Do then runs its callback in the caller's, which spares every disk write
// several trips through the scheduler. Callbacks that have had to wait are run by one goroutine, one after another.
// A lock would have to wake each waiter in turn, which is slowest just when the machine is short of cores.
type Real struct {
	*queues
	priority Priority
}

// queues is what a loop's priorities share.
type queues struct {
	stopped chan struct{}
	workers sync.WaitGroup

	mu      sync.Mutex // guards what follows, and is not held while a callback runs
	busy    bool       // always while any callback waits
	waiting [priorities][]call
}

type call struct {
	f    func()
	done chan struct{} // nil if nobody waits
}

// NewReal returns a running loop, at Normal priority.
func NewReal() *Real { return &Real{&queues{stopped: make(chan struct{})}, Normal} }

// At returns the same loop at another priority.
func (r *Real) At(p Priority) *Real { return &Real{r.queues, p} }

// Now implements Loop.
func (*Real) Now() clock.Time { return clock.Now() }

// Wall implements Loop.
func (*Real) Wall() time.Time { return time.Now() }

// After implements Loop.
func (r *Real) After(d time.Duration, f func()) { time.AfterFunc(d, func() { r.Do(f) }) }

// Go implements Loop. Work that waits here for work of another kind could keep the lease waiting for a disk, so none does.
// What takes a thread is bounded where it enters the kernel: see vfs.Bounded.
func (r *Real) Go(work, done func()) {
	r.workers.Go(func() {
		work()
		r.Do(done)
	})
}

// Do runs f on the loop, unless the loop has stopped, and waits for it. It must not be called from the loop.
func (r *Real) Do(f func()) {
	r.mu.Lock()
	if r.busy {
		c := call{f, make(chan struct{})}
		r.waiting[r.priority] = append(r.waiting[r.priority], c)
		r.mu.Unlock()
		<-c.done
		return
	}
	r.runHere(f)
}

// runHere is called with mu, on a loop that is idle, and releases it.
func (r *Real) runHere(f func()) {
	r.busy = true
	r.mu.Unlock()
	defer func() {
		if c, ok := r.next(); ok {
			go r.drain(c)
		}
	}()
	r.run(call{f: f})
}

// Post is Do that never waits, for a message that may be lost. It drops f if too many callbacks are waiting.
func (r *Real) Post(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.busy {
		r.busy = true
		go r.drain(call{f: f})
	} else if len(r.waiting[r.priority]) < maxPosted {
		r.waiting[r.priority] = append(r.waiting[r.priority], call{f: f})
	}
}

// Offer is Post for a brief callback, which runs in the caller's goroutine if the loop is idle.
func (r *Real) Offer(f func()) {
	if r.mu.Lock(); !r.busy {
		r.runHere(f)
		return
	}
	r.mu.Unlock()
	r.Post(f)
}

// next takes the callback whose turn it is. If there is none, the loop is idle.
func (q *queues) next() (c call, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for p, calls := range q.waiting {
		if len(calls) > 0 {
			c, calls[0], q.waiting[p] = calls[0], call{}, calls[1:]
			return c, true
		}
	}
	q.busy = false
	return c, false
}

// drain runs callbacks, from c on, until none waits.
func (q *queues) drain(c call) {
	for more := true; more; c, more = q.next() {
		q.run(c)
	}
}

func (q *queues) run(c call) {
	select {
	case <-q.stopped:
	default:
		c.f()
	}
	if c.done != nil {
		close(c.done)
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
