package holder

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/lan"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
	"github.com/driftdesk/driftdesk/internal/net/hangup"
)

const (
	// credit is how many bytes may pass each way before the uplink has had time for them.
	credit = 128 << 10

	// maxSockets also counts those that finish an upload after the router has forgotten their flow.
	maxSockets = 2 * guestnet.MaxFlows
)

var errRefused = errors.New("the guest may not or cannot connect there")

// open returns a stream that leads to a new socket, until the flow is cut or ctx ends.
func (h *holder) open(ctx context.Context, f guestnet.Flow) (net.Conn, error) {
	ctx, cut := context.WithCancel(ctx)
	h.mu.Lock()
	h.sockets[&f] = f
	h.cuts[f] = cut
	r := new(receipt)
	if !f.UDP() {
		h.receipts[f] = r
	}
	q, full := guestnet.Request{Guest: h.guest, UDP: f.UDP(), To: f.To(), Handover: true}, len(h.sockets) > maxSockets
	h.mu.Unlock()
	context.AfterFunc(ctx, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.sockets, &f)
		h.collect()
		if r.void = !r.due() && r.given.IsZero(); h.receipts[f] == r && r.withheld == nil && !r.void {
			delete(h.receipts, f)
		}
		chans.Signal(h.wake)
		h.changed.Broadcast()
	})
	var outside net.Conn
	err := errRefused
	if !full {
		outside, err = ask(ctx, h.spec.Daemon, q)
	}
	if err != nil {
		cut()
		return nil, err
	}
	reset := func() { guestnet.Abort(outside) }
	context.AfterFunc(ctx, reset)
	inner, outer, err := streamPair()
	if err != nil {
		cut()
		return nil, err
	}
	relayed := outside
	if tcp, ok := outside.(halfCloser); ok {
		relayed = untilTaken{tcp, ctx.Done(), r}
	}
	go func() {
		defer cut()
		guestnet.Relay{
			Request: q, Socket: relayed, Stream: outer, Abort: reset, Outer: true,
			Sending:  func(size int) error { return h.spend(ctx, guestnet.Sent, size) },
			Received: func(size int) error { return h.spend(ctx, guestnet.Fetched, size) },
		}.Run()
	}()
	return inner, nil
}

type halfCloser interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// An untilTaken closes only once its server has all that was written, so that a drain counts what is still in this node's kernel.
type untilTaken struct {
	halfCloser
	cut     <-chan struct{}
	receipt *receipt
}

func (u untilTaken) CloseWrite() error {
	err := u.halfCloser.CloseWrite()
	if err == nil {
		u.receipt.delivered.Store(new(func() bool { return hangup.Delivered(u) }))
	}
	return err
}

func (u untilTaken) Close() error {
	for began := time.Now(); hangup.Undelivered(u) > 0 && !chans.Closed(u.cut) && time.Since(began) < abandonedAfter; {
		time.Sleep(sweepBusy)
	}
	if u.receipt.due() { // which a closed socket cannot tell
		u.receipt.delivered.Store(new(func() bool { return true }))
	}
	return u.halfCloser.Close()
}

// spend waits until so many bytes may pass: for the uplink, and if they go out for the guest's lease too.
// While anything is owed, the daemon has one frame about it.
func (h *holder) spend(ctx context.Context, way guestnet.Kind, size int) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	for ctx.Err() == nil && (h.owed[way] >= credit || way == guestnet.Sent && clock.Now() >= h.lease) {
		h.changed.Wait()
	}
	if h.owed[way] == 0 && size > 0 {
		h.line.Send(guestnet.Frame{Kind: way, Number: uint64(size)})
	}
	h.owed[way] += uint64(size)
	return ctx.Err()
}

func (h *holder) repay(f guestnet.Frame) {
	if h.owed[f.Kind] -= min(f.Number, h.owed[f.Kind]); h.owed[f.Kind] > 0 {
		h.line.Send(guestnet.Frame{Kind: f.Kind, Number: h.owed[f.Kind]})
	}
}

// ask returns the socket that a daemon has opened.
func ask(ctx context.Context, daemon string, q guestnet.Request) (net.Conn, error) {
	stream, err := socket.Dial(ctx, daemon)
	if err != nil {
		return nil, lan.ErrUndecided
	}
	defer stream.Close()
	_, _ = stream.Write(guestnet.AppendChunk(nil, wire.Append(nil, q))) // the read meets any error
	rights := make([]byte, unix.CmsgSpace(4))
	n, size, _, _, err := stream.ReadMsgUnix(make([]byte, guestnet.ChunkHead), rights)
	if err != nil || n == 0 {
		return nil, lan.ErrUndecided
	}
	messages, _ := unix.ParseSocketControlMessage(rights[:size])
	if len(messages) == 0 {
		return nil, errRefused
	}
	fds, _ := unix.ParseUnixRights(&messages[0])
	if len(fds) == 0 {
		return nil, errRefused
	}
	conn, err := connOf(fds[0])
	return guestnet.Outside(conn), err
}

func streamPair() (a, b net.Conn, _ error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	if a, err = connOf(fds[0]); err != nil {
		unix.Close(fds[1])
	} else if b, err = connOf(fds[1]); err != nil {
		a.Close()
	}
	return a, b, err
}

// connOf takes over a socket's descriptor.
func connOf(fd int) (net.Conn, error) {
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	return net.FileConn(file)
}
