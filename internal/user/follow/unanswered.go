package follow

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	// unansweredAfter leaves a sleeping guest the time to be woken.
	unansweredAfter = 10 * time.Second

	unansweredEvery = time.Minute // at most, however many connections wait

	// unreachedAfter leaves the time to try the other nodes when the first is silent.
	unreachedAfter = 5 * time.Second
)

// tellIfUnanswered tells the user of a connection to a port that is still waiting after a while, though the desktop itself answers.
func (s *Session) tellIfUnanswered(silence func() time.Duration) (stop func() bool) {
	return time.AfterFunc(unansweredAfter, func() {
		now, told := clock.Now(), s.unanswered.Load()
		if silence() < silentAfter && (told == 0 || now.Sub(clock.Time(told)) >= unansweredEvery) && s.unanswered.CompareAndSwap(told, int64(now)) {
			s.notify(Event{Kind: Unanswered})
		}
	}).Stop
}

// tellIfUnreached returns a dialer that says once why it fails, if it has never done anything else. Open itself tries for most of a minute.
func (s *Session) tellIfUnreached(dial client.Dialer) client.Dialer {
	began := time.Now()
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err == nil {
			s.settled.Store(true)
		} else if time.Since(began) >= unreachedAfter && !errors.Is(ctx.Err(), context.Canceled) && !s.settled.Swap(true) {
			s.notify(Event{Kind: Unreached, Err: err})
		}
		return conn, err
	}
}
