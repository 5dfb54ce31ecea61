package parallel

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A Race tries several ways to one result, and starts each once the one before has failed or is late.
type Race[Option, Result any] struct {
	// Stagger is how long an attempt has before the next starts beside it.
	Stagger time.Duration

	// Try makes one attempt. It may call promising once it is likely to succeed, which holds the next back for one more Stagger.
	Try func(ctx context.Context, option Option, promising func()) (Result, error)

	// Discard is given each success after the first.
	Discard func(Result)

	// Final is an error that ends the race, since no other option would do better. It may be nil.
	Final error
}

// Run returns the first success or Final error, or else the last error. No attempt outlives it.
func (r Race[Option, Result]) Run(ctx context.Context, options []Option) (winner Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var attempts sync.WaitGroup
	var mu sync.Mutex // guards the results
	decided := false
	err = errors.New("there is nothing to try")
	for _, option := range options {
		over, late := make(chan struct{}), time.NewTimer(r.Stagger)
		attempts.Go(func() {
			defer close(over)
			result, failure := r.Try(ctx, option, func() { late.Reset(r.Stagger) })
			mu.Lock()
			defer mu.Unlock()
			if !decided {
				if winner, err = result, failure; err == nil || errors.Is(err, r.Final) {
					decided = true
					cancel()
				}
			} else if failure == nil {
				r.Discard(result)
			}
		})
		select {
		case <-over:
		case <-late.C:
		}
		if ctx.Err() != nil {
			break
		}
	}
	attempts.Wait()
	return winner, err
}
