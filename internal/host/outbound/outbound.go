// Package outbound makes the connections that a node's virtual machines open to the outside.
//
// A guest has no other way out. So this is where its destinations are checked, its traffic is held to
// the uplink's schedule, and nothing is sent for a guest that lacks its lease, whatever its own processes do.
package outbound

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/accept"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
	"github.com/driftdesk/driftdesk/internal/net/hangup"
)

const (
	connectWithin = 30 * time.Second

	// lookEvery is how often a connection that is held up asks again.
	lookEvery = 10 * time.Millisecond

	// socketBuffer bounds what the kernel sends or takes without asking the schedule or the lease.
	socketBuffer = 256 << 10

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
	Allow       []config.Target  // nil means the public Internet
	NameServers []netip.AddrPort // none means the system's
	Log         *slog.Logger

	// Find returns the guest with an ID, if the node has it.
	Find func(id string) (Guest, bool)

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
	flows      *tally
	failed     *sync.Map // when each name server last did
}

// A tally counts each guest's flows. Its supervisor does too, but is the first to forget one.
type tally struct {
	mu     sync.Mutex
	counts map[pool]int
}

type pool struct {
	guest string
	kind  guestnet.Pool
}

func (t *tally) add(q guestnet.Request, change int) int {
	p := pool{q.Guest, q.Pool()}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts[p] += change; t.counts[p] == 0 {
		delete(t.counts, p)
	}
	return t.counts[p]
}

// Serve takes supervisors' requests, as package guestnet describes them, at a unix socket until ctx ends. Then it resets every connection.
func Serve(ctx context.Context, listener net.Listener, cfg Config) error {
	if cfg.Allow == nil {
		cfg.Allow = []config.Target{{Public: true}}
	}
	s := server{cfg, rate.NewLimiter(1, 10), &tally{counts: map[pool]int{}}, new(sync.Map)}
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

func (s server) serve(ctx context.Context, stream *net.UnixConn) {
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stream.Close()
	ctx, cancel := context.WithCancel(ctx)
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
	desktop := g.Config().Desktop
	sending := func(size int) error {
		// The lease comes last, so that it is as fresh as can be when the bytes are written.
		return await(ctx, func() bool { return mayRun(g) && s.Uplink(desktop, false, size) && mayRun(g) })
	}
	confirm := func() error { return await(ctx, func() bool { return s.Confirm == nil || s.Confirm(ctx) }) }
	to, err := s.destinations(ctx, q.To)
	defer s.flows.add(q, -1)
	if s.flows.add(q, 1) > guestnet.MaxFlows {
		err = fmt.Errorf("it has %d already", guestnet.MaxFlows)
	}
	if err != nil {
		if s.complaints.Allow() {
			s.Log.Info("refused a guest's outward connection", "desktop", desktop, "to", q.To, "reason", err)
		}
		return
	}
	if confirm() != nil || sending(0) != nil {
		return
	}
	var socket net.Conn
	if q.To == nameServer {
		socket = s.connectToNames(ctx, q.UDP, to, &workers)
	} else {
		socket, err = s.connect(ctx, q.UDP, to[0])
	}
	if err != nil {
		return
	}
	reset := func() { abort(socket) }
	defer context.AfterFunc(ctx, reset)()
	_, _ = stream.Write(guestnet.AppendChunk(nil, nil)) // the relay meets any error
	fresh := &freshStream{UnixConn: stream, confirm: confirm}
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
	if tcp, ok := socket.(*net.TCPConn); ok {
		// These fail only for a socket that is closed.
		_, _, _ = tcp.SetLinger(0), tcp.SetReadBuffer(socketBuffer), tcp.SetWriteBuffer(socketBuffer)
		return tcpSocket{&hangup.TCP{TCPConn: tcp}}, nil
	}
	return socket, err
}

// abort closes a socket so that its peer sees an error and is sent nothing more.
func abort(socket net.Conn) {
	if tcp, ok := socket.(tcpSocket); ok {
		socket = tcp.TCPConn
	}
	socket.Close()
}

// A tcpSocket is reset unless it is closed by this Close, so also when the daemon crashes.
type tcpSocket struct{ *hangup.TCP }

func (s tcpSocket) Close() error { return errors.Join(s.SetLinger(-1), s.TCPConn.Close()) }
