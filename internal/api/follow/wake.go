package follow

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// wakeAfter is how long a new connection waits for the desktop before the API is asked whether that has powered off.
const wakeAfter = time.Second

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

// wakeIfSlow calls wake unless stop is called soon. A Session that only stays open starts nothing, or its user could never shut the guest down.
func (s *Session) wakeIfSlow(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	timer := time.AfterFunc(wakeAfter, func() {
		defer close(ended)
		if s.gateway.Silence() < wakeAfter || !s.waking.TryLock() {
			return
		}
		defer s.waking.Unlock()
		found, _ := s.api.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: s.cfg.Desktop}) // the driver tells of a failure
		s.wake(ctx, found)
	})
	return func() {
		if cancel(); !timer.Stop() {
			<-ended
		}
	}
}
