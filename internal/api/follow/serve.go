package follow

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// lastWordsWithin is how long a local client has to close a connection that the service has closed.
const lastWordsWithin = 10 * time.Second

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
		local, err := listener.Accept()
		if err != nil && ctx.Err() != nil {
			return s.Err()
		} else if err != nil {
			return err
		}
		joined.Go(func() {
			defer local.Close()
			if err := s.join(ctx, local, service); err != nil && ctx.Err() == nil && s.Err() == nil {
				s.notify(Event{Kind: Dropped, Err: err})
			}
		})
	}
}

// join returns once the connection has ended. Its error is the desktop's side's: a local client may leave as it likes.
func (s *Session) join(ctx context.Context, local net.Conn, service string) error {
	remote, err := s.Dial(ctx, service)
	if err != nil {
		reset(local)
		return err
	}
	defer remote.Close()
	defer context.AfterFunc(ctx, func() {
		reset(local)
		remote.Close()
	})()

	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		switch err := relay(remote, local); {
		case err == nil:
			closeWrite(remote)
		case isLocal(err):
			remote.Close()
		default: // closing a socket with input unread would destroy the service's last words
			_, _ = io.Copy(io.Discard, local)
		}
	})
	if err = relay(local, remote); err == nil {
		closeWrite(local)
		_ = local.SetReadDeadline(time.Now().Add(lastWordsWithin)) // fails only if it is closed already
		return nil
	}
	reset(local)
	remote.Close()
	if isLocal(err) || errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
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

// reset closes a connection so that its other end sees an error, and cannot take what it has read for the whole.
func reset(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // fails only if it is closed already
	}
	conn.Close()
}
