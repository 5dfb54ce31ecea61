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
	"os"
	"strings"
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
	Allow      []config.Target   // nil means the public Internet
	NameServer config.NameServer // zero means the system's
	Log        *slog.Logger

	// Find returns the guest with an ID, if the node has it.
	Find func(id string) (Guest, bool)

	// Nodes returns the cluster's addresses. While it fails, every connection is refused.
	Nodes func(context.Context) (Nodes, error)

	// Uplink reports whether so many bytes may now go out for a desktop, or come in.
	Uplink func(desktop string, inbound bool, size int) bool

	// Dial opens each socket.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

type server struct {
	Config
	complaints *rate.Limiter
	flows      *tally
}

// A tally counts each guest's flows. Its supervisor does too, but is the first to forget one.
type tally struct {
	mu     sync.Mutex
	counts map[pool]int
}

type pool struct {
	guest   string
	lookups bool
}

func (t *tally) add(q guestnet.Request, change int) int {
	p := pool{q.Guest, q.IsLookup()}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts[p] += change; t.counts[p] == 0 {
		delete(t.counts, p)
	}
	return t.counts[p]
}

// Serve takes supervisors' requests, as package guestnet describes them, until ctx ends. Then it resets every connection.
func Serve(ctx context.Context, listener net.Listener, cfg Config) error {
	if cfg.Allow == nil {
		cfg.Allow = []config.Target{{Public: true}}
	}
	s := server{cfg, rate.NewLimiter(1, 10), &tally{counts: map[pool]int{}}}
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
		streams.Go(func() { s.serve(ctx, stream) })
	}
}

func (s server) serve(ctx context.Context, stream net.Conn) {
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
	to, err := s.destination(ctx, q.To)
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
	if sending(0) != nil {
		return
	}
	socket, abort, err := s.connect(ctx, q.UDP, to)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, abort)()
	_, _ = stream.Write(guestnet.AppendChunk(nil, nil)) // the relay meets any error
	guestnet.Relay{Request: q, Socket: socket, Stream: stream, Abort: abort, Outer: true, Sending: sending, Received: func(size int) error {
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

// destination returns where to connect for an address of the guest's, or why it may not.
func (s server) destination(ctx context.Context, to netip.AddrPort) (netip.AddrPort, error) {
	const dnsPort = 53
	switch {
	case to != netip.AddrPortFrom(guestnet.NameServer, dnsPort):
	case len(s.Allow) == 0: // or its queries would carry data out
		return to, errNotListed
	case s.NameServer.IsValid():
		return s.NameServer.AddrPort, nil
	default:
		settings, _ := os.ReadFile("/etc/resolv.conf") // without it there is no name server
		return firstNameServer(string(settings))
	}
	nodes, err := s.Nodes(ctx)
	if err != nil {
		return to, fmt.Errorf("the cluster's own addresses are not known: %w", err)
	}
	return to, permit(s.Allow, nodes, to)
}

func firstNameServer(resolvConf string) (netip.AddrPort, error) {
	for line := range strings.Lines(resolvConf) {
		var server config.NameServer
		if words := strings.Fields(line); len(words) > 1 && words[0] == "nameserver" && server.UnmarshalText([]byte(words[1])) == nil {
			return server.AddrPort, nil
		}
	}
	return netip.AddrPort{}, errors.New("/etc/resolv.conf names no name server: set guest_dns")
}

// connect returns a socket, and a function that closes it so that its peer sees an error and is sent nothing more.
func (s server) connect(ctx context.Context, udp bool, to netip.AddrPort) (_ net.Conn, abort func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, connectWithin)
	defer cancel()
	network := "tcp"
	if udp {
		network = "udp"
	}
	socket, err := s.Dial(ctx, network, to.String())
	if err != nil {
		return nil, nil, err
	}
	abort = func() { socket.Close() }
	if tcp, ok := socket.(*net.TCPConn); ok {
		// These fail only for a socket that is closed.
		_, _, _ = tcp.SetLinger(0), tcp.SetReadBuffer(socketBuffer), tcp.SetWriteBuffer(socketBuffer)
		return tcpSocket{&hangup.TCP{TCPConn: tcp}}, abort, nil
	}
	return socket, abort, nil
}

// A tcpSocket is reset unless it is closed by this Close, so also when the daemon crashes.
type tcpSocket struct{ *hangup.TCP }

func (s tcpSocket) Close() error { return errors.Join(s.SetLinger(-1), s.TCPConn.Close()) }
