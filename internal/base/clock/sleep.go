package clock

import (
	"context"
	"time"
)

// Sleep waits for d, or until ctx ends. It returns nil only if ctx is still alive, and otherwise the cause of its end.
func Sleep(ctx context.Context, d time.Duration) error {
	return Pause(ctx, d, nil)
}

// Pause is Sleep that also ends once early is closed.
func Pause(ctx context.Context, d time.Duration, early <-chan struct{}) error {
	select {
	case <-time.After(d):
	case <-early:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

var firstBeat = time.Now()

// UntilBeat returns the time until the process has run for a multiple of every. Polls that wait for that fall together,
// and an idle process spends far more on each wake-up than on what it then does.
func UntilBeat(every time.Duration) time.Duration {
	return every - (time.Since(firstBeat)%every+every)%every // a test's clock may be before the first
}

// shortestBeat divides the interval of every poll.
const shortestBeat = 50 * time.Millisecond

// TowardsBeat is UntilBeat for a poll that counts its turns as time. It returns at least nine tenths of every, so it may take several turns to fall in.
func TowardsBeat(every time.Duration) time.Duration {
	return every - min(shortestBeat-UntilBeat(shortestBeat), every/10)
}
