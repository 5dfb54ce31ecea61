package nbd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// The wait before a dial is none at first, and doubles between these until a request is answered.
const (
	minRedial = time.Millisecond
	maxRedial = 50 * time.Millisecond
)

// A Client is a Device on a server. Its requests are pipelined. When its connection breaks,
// it dials again and repeats the unanswered ones, for as long as their contexts last.
//
// A request whose context ends takes the connection with it. It is not repeated, but may
// have been carried out. The server's errors match their syscall.Errno.
type Client struct {
	dial   func(context.Context) (net.Conn, error)
	export string
	size   int64

	life context.Context // its cause is the error of every later request
	end  context.CancelCauseFunc

	current atomic.Pointer[connection]
	dialing chan struct{} // a lock: its holder may replace current, and owns delay
	delay   time.Duration
	staying sync.WaitGroup
}

// Connect opens an export. Now and later, the client keeps trying through failed dials and
// refusals of the export, unless an error is Permanent. ctx bounds only this call, and a
// connection must outlive the context that dial was given.
func Connect(ctx context.Context, dial func(context.Context) (net.Conn, error), export string) (*Client, error) {
	if len(export) > maxString {
		return nil, fmt.Errorf("nbd: export name of %d bytes is over the limit of %d", len(export), maxString)
	}
	c := &Client{dial: dial, export: export, dialing: make(chan struct{}, 1)}
	c.life, c.end = context.WithCancelCause(context.Background())
	l, err := c.connected(ctx)
	if err != nil {
		return nil, err
	}
	c.size = l.size
	return c, nil
}

// Size returns the disk's length in bytes.
func (c *Client) Size() int64 { return c.size }

// ReadAt fills p.
func (c *Client) ReadAt(ctx context.Context, p []byte, off int64) error {
	return c.split(ctx, request{command: cmdRead, offset: off}, int64(len(p)), p)
}

// WriteAt returns once p is durable.
func (c *Client) WriteAt(ctx context.Context, p []byte, off int64) error {
	return c.split(ctx, request{command: cmdWrite, flags: cmdFlagFUA, offset: off}, int64(len(p)), p)
}

// Zero returns once the range durably reads as zeros.
func (c *Client) Zero(ctx context.Context, off, length int64) error {
	return c.split(ctx, request{command: cmdZeroes, flags: cmdFlagFUA, offset: off}, length, nil)
}

// Close fails the requests in flight with ErrClosed, and waits for the connection to end.
func (c *Client) Close() error {
	c.end(ErrClosed)
	c.staying.Wait()
	c.dialing <- struct{}{}
	defer func() { <-c.dialing }()
	c.current.Load().hangUp()
	return nil
}

// StayConnected has an idle client dial again when it finds its connection broken, unless wanted says otherwise. It is called once at most.
func (c *Client) StayConnected(lookEvery time.Duration, wanted func() bool) {
	c.staying.Go(func() {
		for {
			select {
			case <-c.life.Done():
				return
			case <-time.After(lookEvery):
			}
			if !c.current.Load().usable() && wanted() {
				_, _ = c.connected(c.life) // which fails only once the client has ended
			}
		}
	})
}

// Fail ends the client as a Permanent error does, for a caller who knows that the server will refuse it from now on.
func (c *Client) Fail(err error) { c.end(err) }

// Done is closed when the client has been closed, or has met a Permanent error.
func (c *Client) Done() <-chan struct{} { return c.life.Done() }

// Err says why Done is closed, and is nil until then.
func (c *Client) Err() error { return context.Cause(c.life) }

// split carries out a command of any length as a series of requests.
func (c *Client) split(ctx context.Context, q request, length int64, data []byte) error {
	if !within(c.size, q.offset, length) {
		return fmt.Errorf("nbd: %d bytes at offset %d lie outside a disk of %d: %w", length, q.offset, c.size, syscall.EINVAL)
	}
	for length > 0 {
		n := min(length, maxPayload)
		q.length = uint32(n)
		var part []byte
		if data != nil {
			part, data = data[:n], data[n:]
		}
		if err := c.do(ctx, q, part); err != nil {
			return err
		}
		q.offset, length = q.offset+n, length-n
	}
	return nil
}

func (c *Client) do(ctx context.Context, q request, data []byte) error {
	for ctx.Err() == nil {
		l, err := c.connected(ctx)
		if err != nil {
			return err
		}
		if err := l.roundTrip(ctx, q, data); !errors.Is(err, errBroken) {
			return err
		}
	}
	return ctx.Err()
}

// connected returns a connection that is not known to be broken. Without StayConnected only requests cause dials, so an
// idle client does not take a disk back from one that has replaced it.
func (c *Client) connected(ctx context.Context) (*connection, error) {
	if l := c.current.Load(); l.usable() {
		return l, nil
	}
	select {
	case c.dialing <- struct{}{}:
		defer func() { <-c.dialing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	old := c.current.Load()
	if old.usable() {
		return old, nil
	}
	if old != nil {
		old.close()
		if old.answered.Swap(false) {
			c.delay = 0
		}
	}
	return c.redial(ctx, old)
}

func (c *Client) redial(ctx context.Context, old *connection) (*connection, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()

	last := errors.New("no answer")
	for c.life.Err() == nil {
		select {
		case <-time.After(c.delay):
		case <-ctx.Done():
			if c.life.Err() != nil {
				continue
			}
			return nil, fmt.Errorf("nbd: connect: %w: %w", ctx.Err(), last)
		}
		c.delay = min(max(2*c.delay, minRedial), maxRedial)
		l, err := dialConnection(ctx, c.dial, c.export)
		if err == nil && old != nil && l.size != old.size {
			l.close()
			err = Permanent(fmt.Errorf("the disk's size changed from %d to %d", old.size, l.size))
		}
		switch {
		case err == nil:
			c.current.Store(l)
			return l, nil
		case errors.As(err, new(permanentError)):
			c.end(fmt.Errorf("nbd: connect: %w", err))
		case ctx.Err() == nil:
			last = err
		}
	}
	return nil, c.Err()
}
