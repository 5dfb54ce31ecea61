package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// Dial connects to a service. The connection also has CloseWrite() error, LineUp() and Flush() error. After a reboot, Dial reaches the new boot.
func (c *Client) Dial(ctx context.Context, service string) (net.Conn, error) {
	k, err := c.askFor(ctx, service)
	if errors.Is(err, ErrFull) {
		c.do(c.buryDead)
		if clock.Sleep(ctx, c.RoundTrip()+buriedWithin) == nil {
			return c.askFor(ctx, service)
		}
	}
	return k, err
}

// buriedWithin is how long, beyond a round trip, the refusals that were sent before a farewell arrived may go on coming.
const buriedWithin = 100 * time.Millisecond

func (c *Client) askFor(ctx context.Context, service string) (net.Conn, error) {
	k := &conn{client: c, remote: address(c.cfg.Desktop + "/" + service)}
	k.reading.wake, k.writing.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	var accepted bool
	var err error
	if len(service) > session.MaxService {
		err = ErrNoService
	}
	for err == nil && !accepted {
		c.do(func() {
			if err = c.Err(); err != nil {
				return
			}
			if k.pipe == nil {
				k.pipe = c.session.Dial(service, k.changed)
			}
			if accepted, err = k.pipe.Accepted(); ctx.Err() != nil {
				k.pipe.Close()
				err = context.Cause(ctx)
			}
		})
		if err == nil && !accepted {
			select {
			case <-k.reading.wake:
			case <-ctx.Done():
			}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("connect to %.130s: %w", k.remote, err)
	}
	return k, nil
}

// A conn is a pipe that waits. It implements net.Conn.
type conn struct {
	client           *Client
	pipe             *session.Pipe
	remote           address
	reading, writing direction
}

type direction struct {
	turn     sync.Mutex // held by the one call that is under way
	wake     chan struct{}
	deadline time.Time // guarded by Client.mu
}

func (k *conn) changed() {
	notify(k.reading.wake)
	notify(k.writing.wake)
}

// await calls try, with the Client's lock held, until it is done or fails, or the deadline passes.
func (k *conn) await(d *direction, try func() (done bool, err error)) (err error) {
	d.turn.Lock()
	defer d.turn.Unlock()
	for {
		var done bool
		var deadline time.Time
		k.client.do(func() {
			if deadline = d.deadline; deadline.IsZero() || time.Now().Before(deadline) {
				done, err = try()
			} else {
				err = os.ErrDeadlineExceeded
			}
		})
		if done || err != nil {
			return err
		}
		var expired <-chan time.Time
		if !deadline.IsZero() {
			expired = time.After(time.Until(deadline))
		}
		select {
		case <-d.wake:
		case <-expired:
		}
	}
}

func (k *conn) Read(p []byte) (n int, err error) {
	err = k.await(&k.reading, func() (done bool, err error) {
		n, err = k.pipe.Read(p)
		return n > 0 || len(p) == 0, err
	})
	return n, err
}

func (k *conn) Write(p []byte) (n int, err error) {
	err = k.await(&k.writing, func() (bool, error) {
		taken, err := k.pipe.Write(p[n:])
		n += taken
		return n == len(p), err
	})
	return n, err
}

// LineUp waits until no later write to another connection can overtake what was written, or the connection has ended.
func (k *conn) LineUp() {
	_ = k.await(&k.writing, func() (bool, error) { return k.pipe.InLine(), nil }) // the next call meets a deadline too
}

// Flush waits until the desktop has all that was written, or the connection has ended.
func (k *conn) Flush() error { return k.await(&k.writing, k.pipe.Flushed) }

// CloseWrite ends the service's input. The connection can still be read.
func (k *conn) CloseWrite() error { return k.change(k.pipe.CloseWrite) }

func (k *conn) Close() error { return k.change(k.pipe.Close) }

func (k *conn) SetDeadline(t time.Time) error {
	return k.change(func() { k.reading.deadline, k.writing.deadline = t, t })
}

func (k *conn) SetReadDeadline(t time.Time) error {
	return k.change(func() { k.reading.deadline = t })
}

func (k *conn) SetWriteDeadline(t time.Time) error {
	return k.change(func() { k.writing.deadline = t })
}

func (k *conn) change(f func()) error {
	k.client.do(f)
	k.changed()
	return nil
}

func (k *conn) LocalAddr() net.Addr  { return address("client") }
func (k *conn) RemoteAddr() net.Addr { return k.remote }

type address string

func (address) Network() string  { return "driftdesk" }
func (a address) String() string { return string(a) }
