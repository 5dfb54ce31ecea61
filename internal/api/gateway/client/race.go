package client

import (
	"context"
	"errors"
	"sync"
	"time"
)

// An attempt calls promising once it is likely to succeed, which holds the next back for one more stagger.
// Not for longer: a gateway may answer at once, and then be unable to check a token.
type attempt[Option, Result any] func(ctx context.Context, option Option, promising func()) (Result, error)

// race tries each option once the one before has failed, or has shown no promise for the stagger. It returns
// the first success, or a refusal of the token, or else the last error. Later successes go to discard.
func race[Option, Result any](ctx context.Context, options []Option, stagger time.Duration,
	try attempt[Option, Result], discard func(Result),
) (winner Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var attempts sync.WaitGroup
	var mu sync.Mutex // guards the results
	decided := false
	err = errors.New("the cluster has no gateway")
	for _, option := range options {
		over, late := make(chan struct{}), time.NewTimer(stagger)
		attempts.Go(func() {
			defer close(over)
			result, failure := try(ctx, option, func() { late.Reset(stagger) })
			mu.Lock()
			defer mu.Unlock()
			if !decided {
				if winner, err = result, failure; err == nil || errors.Is(err, ErrRevoked) {
					decided = true
					cancel()
				}
			} else if failure == nil {
				discard(result)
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
