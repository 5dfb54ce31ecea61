// Package outbound makes the connections that a node's virtual machines open to the outside.
//
// A guest has no other way out. So this is where its destinations are checked, its traffic is held to
// the uplink's schedule, and nothing is sent for a guest that lacks its lease, whatever its own processes do.
// The sockets go to holders, which outlive the daemon and the guest's stay, and an Exchange joins each guest to its holders.
package outbound

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/accept"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

const (
	connectWithin = 30 * time.Second

	// lookEvery is how often a connection that is held up asks again.
	lookEvery = 10 * time.Millisecond

	maxRequest = 512
)

// A Guest is the part of a guest.Guest that says whether it may send.
type Guest interface {
	Config() guest.Config
	Paused() bool
	LeaseEnd() clock.Time
	Done() <-chan struct{}
}

// Config is what a Server needs. Its functions are called from many goroutines.
type Config struct {
	Policy

	// InForce, unless it is nil, waits until the policy is known, and returns it in place of that one. It also returns a channel that is closed once that may have changed.
	InForce func(context.Context) (Policy, <-chan struct{}, error)

	Log      *slog.Logger
	Exchange *Exchange // nil means that guests have no holders

	// Find returns the guest with an ID, if the node has it.
	Find func(id string) (Guest, bool)

	// NoOutward, unless it is nil, reports whether a guest's settings allow it nothing, whatever Allow says.
	NoOutward func(args string) bool

	// Nodes returns the cluster's addresses. While it fails, every connection is refused.
	Nodes func(context.Context) (Nodes, error)

	// Uplink reports whether so many bytes may now go out for a desktop, or come in.
	Uplink func(desktop string, inbound bool, size int) bool

	// Confirm, unless it is nil, reports whether another node has shown that guests which still have their lease ran nowhere else when it was called.
	Confirm func(context.Context) bool

	// Dial opens each socket.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

type server struct {
	Config
	complaints *rate.Limiter
	failed     *sync.Map // when each name server last did
	flows      *tally
}

// Serve takes supervisors' requests, as package guestnet describes them, at a unix socket until ctx ends. Then it resets the connections that no holder has.
func Serve(ctx context.Context, listener net.Listener, cfg Config) error {
	s := server{cfg, rate.NewLimiter(1, 10), new(sync.Map), new(tally)}
	if cfg.Exchange != nil {
		defer cfg.Exchange.workers.Wait()
		s.adoptHolders(ctx)
	}
	var streams sync.WaitGroup
	defer streams.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	complain := func(err error) {
		if s.complaints.Allow() {
			cfg.Log.Warn("cannot take a guest's outward connection", "error", err)
		}
	}
	for {
		stream, err := accept.Next(ctx, listener.Accept, complain)
		if err != nil {
			return nil // closing the listener is how it is stopped
		}
		streams.Go(func() { s.serve(ctx, stream.(*net.UnixConn)) })
	}
}

func (s server) serve(serving context.Context, stream *net.UnixConn) {
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stream.Close()
	ctx, cancel := context.WithCancel(serving)
	defer cancel()
	context.AfterFunc(ctx, func() { stream.Close() })
	var q guestnet.Request
	if request, err := guestnet.ReadChunk(stream, make([]byte, maxRequest)); err != nil || wire.Decode(request, &q) != nil {
		return
	}
	g, ok := s.Find(q.Guest)
	if !ok {
		return
	}
	go func() {
		select {
		case <-g.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	confirm := func() error { return await(ctx, func() bool { return s.Confirm == nil || s.Confirm(ctx) }) }
	fresh := &freshStream{UnixConn: stream, confirm: confirm}
	if q.Line && s.Exchange != nil {
		_, _ = stream.Write(guestnet.AppendChunk(nil, nil)) // the line meets any error
		s.serveGuest(serving, g, fresh)
		return
	}
	if now, _, err := s.current(ctx); err == nil {
		now.open(ctx, cancel, &workers, fresh, q, g)
	}
}

// open makes a connection for a guest, and carries it until it ends or cut is called.
func (s server) open(ctx context.Context, cut func(), workers *sync.WaitGroup, fresh *freshStream, q guestnet.Request, g Guest) {
	stream, confirm, desktop := fresh.UnixConn, fresh.confirm, g.Config().Desktop
	sending := func(size int) error {
		// The lease comes last, so that it is as fresh as can be when the bytes are written.
		return await(ctx, func() bool { return mayRun(g) && s.Uplink(desktop, false, size) && mayRun(g) })
	}
	to, err := s.destinations(ctx, q.To)
	if s.NoOutward != nil && s.NoOutward(g.Config().Args) {
		err = errors.New("its outward network is off")
	}
	defer s.flows.add(q, -1)
	if s.flows.add(q, 1) > guestnet.MaxFlows {
		err = fmt.Errorf("it has %d already", guestnet.MaxFlows)
	}
	if err != nil {
		if s.complaints.Allow() {
			s.Log.Info("refused a guest's outward connection", "desktop", desktop, "to", q.To, "reason", err)
		}
		if q.Handover {
			handOver(stream, nil)
		}
		return
	}
	workers.Go(func() { s.cutIfForbidden(ctx, q.To, cut) })
	if confirm() != nil || sending(0) != nil {
		return
	}
	var socket net.Conn
	if q.Handover {
		if socket, _ = s.connect(ctx, q.UDP, to[0]); ctx.Err() == nil {
			handOver(stream, socket)
		} else if socket != nil {
			guestnet.Abort(socket)
		}
		return
	}
	if q.To == nameServer {
		socket = s.connectToNames(ctx, q.UDP, to, workers)
	} else {
		socket, err = s.connect(ctx, q.UDP, to[0])
	}
	if err != nil {
		return
	}
	reset := func() { guestnet.Abort(socket) }
	defer context.AfterFunc(ctx, reset)()
	_, _ = stream.Write(guestnet.AppendChunk(nil, nil)) // the relay meets any error
	guestnet.Relay{Request: q, Socket: socket, Stream: fresh, Abort: reset, Outer: true, Sending: sending, Received: func(size int) error {
		return await(ctx, func() bool { return s.Uplink(desktop, true, size) })
	}}.Run()
}

// mayRun is false from a cutover's pause on, and for good once the guest has been retired or killed, which both end its lease.
func mayRun(g Guest) bool { return !g.Paused() && clock.Now() < g.LeaseEnd() }

func await(ctx context.Context, ready func() bool) (err error) {
	for err == nil && !ready() {
		err = clock.Sleep(ctx, lookEvery)
	}
	return err
}

var nameServer = netip.AddrPortFrom(guestnet.NameServer, 53)

// destinations returns where to connect for an address of the guest's, or why it may not. Only its name server has several.
func (s server) destinations(ctx context.Context, to netip.AddrPort) ([]netip.AddrPort, error) {
	if to == nameServer {
		return s.nameServers()
	}
	nodes, err := s.Nodes(ctx)
	if err != nil {
		return nil, fmt.Errorf("the cluster's own addresses are not known: %w", err)
	}
	return []netip.AddrPort{to}, permit(s.Allow, nodes, to)
}

func (s server) connect(ctx context.Context, udp bool, to netip.AddrPort) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectWithin)
	defer cancel()
	network := "tcp"
	if udp {
		network = "udp"
	}
	socket, err := s.Dial(ctx, network, to.String())
	return guestnet.Outside(socket), err
}

// handOver answers a request for a socket, which is nil if there is none, and lets go of that.
func handOver(stream *net.UnixConn, socket net.Conn) {
	answer := guestnet.AppendChunk(nil, nil)
	conn, ok := socket.(syscall.Conn)
	if !ok {
		_, _ = stream.Write(answer) // it fails only if nobody waits for it
		return
	}
	defer guestnet.Abort(socket)
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _, _ = stream.WriteMsgUnix(answer, unix.UnixRights(int(fd)), nil) }) // likewise
	}
}
