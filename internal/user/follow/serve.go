package follow

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/accept"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/hangup"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

var errAbandoned = errors.New("its client has gone, and the desktop has not answered for five minutes, so what it sent is dropped")

// lastWordsWithin is how long a local client has to close a connection that the service has closed.
const lastWordsWithin = 10 * time.Second

// lookEvery is how often a local client that has ended its data is looked for.
const lookEvery = 5 * time.Second

// Serve joins each connection that the listener takes to a new one to the service, until ctx or the Session ends.
// It then closes the listener and the connections, and returns the Session's Err, which is nil if ctx ended.
func (s *Session) Serve(ctx context.Context, listener net.Listener, service string) error {
	var joined sync.WaitGroup
	defer joined.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	joined.Go(func() {
		select {
		case <-ctx.Done():
		case <-s.Done():
			cancel()
		}
		listener.Close()
	})
	for {
		local, err := s.accept(ctx, listener)
		if err != nil && ctx.Err() != nil {
			return s.Err()
		} else if err != nil {
			return err
		}
		joined.Go(func() {
			defer local.Close()
			if err := s.join(ctx, arm(local), service); err != nil && ctx.Err() == nil && s.Err() == nil {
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
			case hangup.WasReset(local.socket()), !hangup.Unread(local.socket()) && waited >= 5*every: // one that only knocks still starts the guest
				unwanted = net.ErrClosed
			case waited >= patience:
				unwanted = errAbandoned
			}
		}
	})
	return ctx, func() error { cancel(); watching.Wait(); return unwanted }
}

// join returns once the connection has ended. Its error is the desktop's side's: a local client may leave as it likes.
func (s *Session) join(ctx context.Context, local armed, service string) error {
	wanted, stop := whileWanted(ctx, local, wakeAfter, session.Timeout)
	var remote net.Conn
	var err error
	if service == webService {
		remote, err = s.dialForBrowser(wanted, local)
	} else {
		remote, err = s.Dial(wanted, service)
	}
	if unwanted := stop(); unwanted != nil {
		if port, ok := remote.(interface{ Reset() }); ok {
			port.Reset()
		} else if err == nil {
			remote.Close()
		}
		err = unwanted
	}
	if errors.Is(err, net.ErrClosed) {
		return nil
	} else if err != nil {
		return err
	}
	return splice(ctx, local, remote)
}

// splice is join once the desktop has answered. Either side sees the end of its data only if the other has ended that.
// Any other end is a reset, where the side has one.
func splice(ctx context.Context, local armed, remote net.Conn) (err error) {
	defer remote.Close()
	port, isPort := remote.(interface{ Reset() })
	abort := func() {
		if local.Close(); isPort {
			port.Reset()
		}
		remote.Close()
	}
	defer context.AfterFunc(ctx, abort)()

	var sending sync.WaitGroup
	var unsent error
	answered := make(chan struct{})
	sending.Go(func() {
		switch unsent = relay(remote, local); {
		case unsent == nil:
			if closeWrite(remote); !isPort && leaves(local, answered) { // a silent service would keep its place for ever
				remote.Close()
			}
		case isLocal(unsent):
			abort()
		case !isPort: // closing a socket with input unread would destroy the service's last words
			_, _ = io.Copy(io.Discard, local)
		default:
			<-answered
			local.rearm()
			abort()
		}
	})
	if err = relay(local, remote); isLocal(err) && !isPort { // the client has gone, and what it wrote before may still be in its socket
		_ = remote.SetWriteDeadline(time.Now().Add(session.Timeout)) // Write meets any error
		var dropping sync.WaitGroup
		defer dropping.Wait()
		defer remote.Close()
		dropping.Go(func() { _, _ = io.Copy(io.Discard, remote) })
	} else if err != nil {
		abort()
	} else if local.complete(); !isPort { // a service cannot close just its own half
		_ = local.SetReadDeadline(time.Now().Add(lastWordsWithin)) // fails only if it is closed already
	}
	close(answered)
	if sending.Wait(); isPort {
		err = cmp.Or(err, unsent)
	}
	if isLocal(err) || errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// leaves waits for a local client that has ended its data to go altogether, and reports whether it does before it has its answer.
func leaves(local armed, answered <-chan struct{}) bool {
	for ticks := time.Tick(lookEvery); ; {
		select {
		case <-answered:
			return false
		case <-ticks:
			if local.gone() {
				return true
			}
		}
	}
}

// relay is io.Copy without the short cuts of a socket, which would pass the other side's errors off as its own.
func relay(to io.Writer, from io.Reader) error {
	_, err := io.Copy(struct{ io.Writer }{to}, struct{ io.Reader }{from})
	return err
}

func isLocal(err error) bool { return errors.As(err, new(*net.OpError)) }

func closeWrite(conn net.Conn) {
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // the other direction meets any failure too
	}
}
