package image

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// A relay begins a few jobs at once, and has them finish in order. None finishes after one that has failed.
// One goroutine at a time may add to it.
type relay struct {
	workers errgroup.Group
	last    chan struct{} // closed once the last job has had its turn
	failed  context.Context
	fail    context.CancelCauseFunc
}

func newRelay(width int) *relay {
	r := &relay{last: make(chan struct{})}
	close(r.last)
	r.workers.SetLimit(width)
	r.failed, r.fail = context.WithCancelCause(context.Background())
	return r
}

// add starts a job, which calls turn before the part that must be in order, and stops if that gives an error.
// Its own error is that of an earlier job.
func (r *relay) add(job func(turn func() error) error) error {
	before, done := r.last, make(chan struct{})
	r.last = done
	turn := func() error {
		<-before
		return r.err()
	}
	r.workers.Go(func() error {
		defer close(done)
		if err := job(turn); turn() == nil && err != nil {
			r.fail(err)
		}
		return nil
	})
	return r.err()
}

func (r *relay) err() error { return context.Cause(r.failed) }

// finish waits for the jobs that have been added.
func (r *relay) finish() error {
	_ = r.workers.Wait() // they report to fail
	return r.err()
}
