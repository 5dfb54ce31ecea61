package clock

import (
	"context"
	"time"
)

// Sleep waits for d, or until ctx ends. It returns nil only if ctx is still alive, and otherwise the cause of its end.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
