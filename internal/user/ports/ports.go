// Package ports reaches the TCP ports of a virtual machine, from a TCP/IP stack in this process whose packets go through a gateway.
package ports

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

const (
	// connBuffer gives a connection a window of 256 KiB. That is what waits for it at the desktop without loss, and may be part of a move's last delta.
	connBuffer = 512 << 10

	// batch is how many bytes of packets are gathered into one write.
	batch = 32 << 10

	// farewellWithin is how long Close waits to hand over its resets.
	farewellWithin = 100 * time.Millisecond
)

// ErrRefused means that the guest has answered that nothing listens on a port.
var ErrRefused = fmt.Errorf("nothing in the guest listens there on %v or on all addresses", guestnet.Guest)

// A Dialer joins the guest's subnet at its first use, and again after each reboot. It is safe for concurrent use.
type Dialer struct {
	dial    func(ctx context.Context, service string) (net.Conn, error)
	life    context.Context
	end     context.CancelCauseFunc
	turn    chan struct{} // a lock, for current
	current *attachment
}

// NewDialer takes a function that connects to one of the desktop's services.
func NewDialer(dial func(ctx context.Context, service string) (net.Conn, error)) *Dialer {
	d := &Dialer{dial: dial, turn: make(chan struct{}, 1)}
	d.life, d.end = context.WithCancelCause(context.Background())
	return d
}

// Dial connects to a port, and waits if the guest is not running. The connection also has CloseWrite() error and Flush() error.
// When the desktop's session ends, as at a reboot, its calls fail with that session's error.
func (d *Dialer) Dial(ctx context.Context, port uint16) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(d.life, func() { cancel(net.ErrClosed) })()
	for {
		a, err := d.attach(ctx)
		if err != nil {
			return nil, err
		}
		conn, err := persist(func() (net.Conn, error) { return a.dial(ctx, port) })
		switch {
		case err == nil:
			return conn, nil
		case errors.Is(err, syscall.ECONNREFUSED):
			return nil, fmt.Errorf("connect to port %d: %w", port, ErrRefused)
		case a.life.Err() == nil || ctx.Err() != nil:
			return nil, fmt.Errorf("connect to port %d: %w", port, err)
		}
	}
}

// persist makes a handshake again that has timed out. Together they outlast the silence of a desktop, after which the attachment ends.
func persist(dial func() (net.Conn, error)) (conn net.Conn, err error) {
	const handshakeLasts = 2 * time.Minute // in gVisor
	for range session.Timeout/handshakeLasts + 1 {
		if conn, err = dial(); !errors.Is(err, syscall.ETIMEDOUT) {
			break
		}
	}
	return conn, err
}

func (d *Dialer) attach(ctx context.Context) (_ *attachment, err error) {
	select {
	case d.turn <- struct{}{}:
		defer func() { <-d.turn }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	switch {
	case d.life.Err() != nil:
		return nil, net.ErrClosed
	case d.current == nil:
	case d.current.life.Err() == nil:
		return d.current, nil
	default:
		d.current.close()
	}
	d.current = nil
	packets, err := d.dial(ctx, guestnet.Service)
	if err == nil {
		d.current, err = attach(ctx, packets)
	}
	return d.current, err
}

// Close resets the connections that are left.
func (d *Dialer) Close() {
	d.end(net.ErrClosed)
	d.turn <- struct{}{}
	defer func() { <-d.turn }()
	if d.current != nil {
		d.current.close()
	}
	d.current = nil
}

// An attachment is one address on the guest's subnet. It lasts as long as the connection that carries its packets.
type attachment struct {
	stack   *guestnet.Stack
	packets net.Conn
	life    context.Context
	end     context.CancelCauseFunc
	workers sync.WaitGroup
}

// attach takes over the connection.
func attach(ctx context.Context, packets net.Conn) (*attachment, error) {
	keep := context.AfterFunc(ctx, func() { packets.Close() })
	address, err := guestnet.ReadChunk(packets, make([]byte, net.IPv4len))
	switch {
	case !keep():
		err = context.Cause(ctx)
	case errors.Is(err, io.EOF):
		err = session.ErrFull
	case err == nil && len(address) != net.IPv4len:
		err = session.ErrProtocol
	}
	a := &attachment{packets: packets}
	if err == nil {
		a.stack, err = guestnet.NewStack(netip.AddrFrom4([4]byte(address)), connBuffer)
	}
	if err != nil {
		packets.Close()
		return nil, err
	}
	a.life, a.end = context.WithCancelCause(context.Background())
	a.workers.Go(a.receive)
	a.workers.Go(a.send)
	return a, nil
}

func (a *attachment) receive() {
	in, buffer := bufio.NewReaderSize(a.packets, batch), make([]byte, guestnet.MTU)
	for {
		packet, err := guestnet.ReadChunk(in, buffer)
		if errors.Is(err, io.EOF) { // which must not pass for the end of any connection's data
			err = session.ErrProtocol
		}
		if err != nil {
			a.end(err)
			a.stack.Close()
			return
		}
		a.stack.Put(packet)
	}
}

func (a *attachment) send() {
	defer a.packets.Close()
	var chunks []byte
	for {
		packet := a.stack.Await(a.life)
		if packet == nil {
			if packet = a.stack.Take(); packet == nil { // the resets of close
				return
			}
		}
		for chunks = chunks[:0]; packet != nil; packet = a.stack.Take() {
			if chunks = guestnet.AppendChunk(chunks, packet); len(chunks) >= batch {
				break
			}
		}
		if _, err := a.packets.Write(chunks); err != nil {
			return
		}
	}
}

func (a *attachment) close() {
	a.stack.Close()
	a.end(net.ErrClosed)
	_ = a.packets.SetWriteDeadline(time.Now().Add(farewellWithin)) // for a desktop that is not taking them
	a.workers.Wait()
	a.stack.Destroy()
}

func (a *attachment) dial(ctx context.Context, port uint16) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(a.life, cancel)()
	c, err := a.stack.Dial(ctx, port)
	if err != nil {
		return nil, err
	}
	return conn{c, a}, nil
}

// A conn's errors are never a net.OpError, so that they can be told from those of this machine's own sockets.
type conn struct {
	*guestnet.Conn
	attachment *attachment
}

func (c conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	return n, c.explain(err)
}

func (c conn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	return n, c.explain(err)
}

// Flush waits until the guest has all that was written, or the connection has ended.
func (c conn) Flush() error {
	c.Conn.Flush()
	return context.Cause(c.attachment.life)
}

func (c conn) explain(err error) error {
	op, ok := errors.AsType[*net.OpError](err)
	switch {
	case !ok:
		return err
	case op.Timeout():
		return os.ErrDeadlineExceeded
	}
	return cmp.Or(context.Cause(c.attachment.life), op.Err)
}
