package follow

import (
	"context"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// wakeAfter is how long a new connection waits for the desktop before the API is asked whether that has powered off.
const wakeAfter = time.Second

// wakeAtLeastEvery bounds the rest between such questions. The guest may have been shutting down at the last.
const wakeAtLeastEvery = 10 * time.Second

// wake starts a desktop whose guest has shut itself down. It leaves one that an operator has stopped.
func (s *Session) wake(ctx context.Context, found *apiv1.GetDesktopResponse) {
	if !found.GetDesktop().GetPoweredOff() {
		return
	}
	s.woke.Store(int64(clock.Now()))
	_, err := s.api.StartDesktop(ctx, &apiv1.StartDesktopRequest{Name: s.cfg.Desktop, Seen: found.GetRevision()})
	if ctx.Err() != nil { // the desktop has answered already, or nobody waits for it
		err = nil
	}
	s.notify(Event{Kind: Started, Err: err})
}

// wakeIfSlow calls wake now and then, until stop is called. A Session that only stays open starts nothing, or its user could never shut the guest down.
func (s *Session) wakeIfSlow(ctx context.Context, silence func() time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for clock.Sleep(ctx, wakeAfter) == nil {
			s.wakeIfSilent(ctx, silence())
		}
	})
	return func() { cancel(); asking.Wait() }
}

// wakeIfSilent asks once for all the connections that wait, and then keeps them from asking for longer, the longer the silence.
func (s *Session) wakeIfSilent(ctx context.Context, silence time.Duration) {
	if silence < wakeAfter || !s.waking.TryLock() {
		return
	}
	defer s.waking.Unlock()
	found, _ := s.api.Again(ctx, s.first) // the driver tells of a failure
	s.wake(ctx, found)
	_ = clock.Sleep(ctx, min(silence/2, wakeAtLeastEvery)) // the caller sees ctx end too
}
