//go:build external

package audit

import (
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"
)

// A record holds all that the audit did and saw, a line for each event, in the nodes' form of time.
type record struct {
	t      *testing.T
	mu     sync.Mutex // guards the rest
	out    io.Writer
	counts map[string]int
}

func stamp(t time.Time) string { return t.Format("15:04:05.000") }

func (r *record) note(kind, format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[kind]++
	fmt.Fprintf(r.out, "%s %s: %s\n", stamp(time.Now()), kind, fmt.Sprintf(format, args...))
}

// broken fails the test, and lets it go on.
func (r *record) broken(promise, format string, args ...any) {
	r.note("BROKEN "+promise, format, args...)
	r.t.Errorf("%s %s: %s", stamp(time.Now()), promise, fmt.Sprintf(format, args...))
}

// rest reports whether ctx outlasted the wait.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// eventually returns nil as soon as try does, and otherwise its last error once patience has run out.
func eventually(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if err := try(ctx); err == nil || !rest(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
