package follow

import (
	"cmp"
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/accept"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/hangup"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

var errAbandoned = errors.New("its client has gone, and the desktop has not answered for five minutes, so what it sent is dropped")

// Serve joins each connection that the listener takes to a new one to the service, until ctx or the Session ends.
// After the end of ctx, what clients have sent has a few seconds to arrive. It then closes the listener and the connections.
// It returns the Session's Err, or else an error if any of that input may not have arrived.
func (s *Session) Serve(ctx context.Context, listener net.Listener, service string) error {
	end, release := newEnding(ctx, s.Done(), deliverWithin)
	defer release()
	first := turn{bounded: service != webService && !strings.HasPrefix(service, portPrefix)}
	err := s.serve(end, listener, first, func(ctx context.Context, local armed) (net.Conn, error) {
		if service == webService {
			return s.dialForBrowser(ctx, local)
		}
		return s.Dial(ctx, service)
	})
	return cmp.Or(s.Err(), err)
}

// A dialer connects to the desktop for a local client.
type dialer func(context.Context, armed) (net.Conn, error)

func (s *Session) serve(end ending, listener net.Listener, first turn, dial dialer) error {
	var joined sync.WaitGroup
	var undelivered atomic.Bool
	joined.Go(func() {
		if !end.closeOnceEmpty(listener) {
			undelivered.Store(true)
		}
	})
	for place := first.next(); ; place = place.next() {
		local, err := s.accept(end.over, listener)
		if err != nil {
			if end.begun.Err() != nil {
				err = nil
			}
			end.begin()
			if joined.Wait(); undelivered.Load() {
				return errUndelivered
			}
			return err
		}
		joined.Go(func() {
			defer place.pass()
			defer place.await()
			defer local.Close()
			switch err := join(end, arm(local), dial, place); {
			case err == nil:
			case end.hasBegun():
				undelivered.Store(true)
			default:
				s.notify(Event{Kind: Dropped, Err: err})
			}
		})
	}
}

func (s *Session) accept(ctx context.Context, listener net.Listener) (net.Conn, error) {
	return accept.Next(ctx, listener.Accept, func(err error) { s.notify(Event{Kind: Crowded, Err: err}) })
}

// whileWanted returns a context that ends once a local client which waits for the desktop has reset its connection, or has gone and sent nothing.
// What it did send is delivered if the desktop answers within the patience, so that no request is played long after it was given up.
// A reset can be seen only once, so the caller must heed what stop returns even if the desktop has answered.
func whileWanted(ctx context.Context, local armed, every, patience time.Duration) (_ context.Context, stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	var unwanted error
	watching.Go(func() {
		defer cancel()
		for began := time.Now(); unwanted == nil && clock.Sleep(ctx, every) == nil; {
			switch waited := time.Since(began); {
			case !local.gone():
			case hangup.WasReset(local.socket()), hangup.Unread(local.socket()) == 0 && waited >= 5*every: // one that only knocks still starts the guest
				unwanted = net.ErrClosed
			case waited >= patience:
				unwanted = errAbandoned
			}
		}
	})
	return ctx, func() error { cancel(); watching.Wait(); return unwanted }
}

// join returns once the connection has ended. Its error is the desktop's side's: a local client may leave as it likes.
func join(end ending, local armed, dial dialer, place turn) error {
	ctx, cancel := context.WithCancel(end.over)
	defer cancel()
	defer context.AfterFunc(end.begun, func() {
		if hangup.Unread(local.socket()) == 0 {
			cancel()
		}
	})()
	wanted, stop := whileWanted(ctx, local, wakeAfter, session.Timeout)
	remote, err := place.dial(wanted, local, dial)
	if unwanted := stop(); unwanted != nil {
		if port, ok := remote.(interface{ Reset() }); ok {
			port.Reset()
		} else if err == nil {
			remote.Close()
		}
		err = unwanted
	}
	if errors.Is(err, net.ErrClosed) || err != nil && ctx.Err() != nil && hangup.Unread(local.socket()) == 0 {
		return nil
	} else if err != nil {
		return err
	}
	if _, isPort := remote.(interface{ Reset() }); isPort { // whose connections have no order, and of which one may be slow to open
		place.pass()
		return splice(end, local, remote, func() {})
	}
	return splice(end, local, remote, place.take(local))
}
