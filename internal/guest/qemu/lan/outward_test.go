package lan

import (
	"context"
	"io"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/host/outbound"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// The guest's server. The daemon is given a dialer that leads to the test instead.
var far = netip.MustParseAddrPort("192.0.2.1:80")

type alwaysLeased struct{}

func (alwaysLeased) Config() guest.Config  { return guest.Config{Desktop: "anns"} }
func (alwaysLeased) Paused() bool          { return false }
func (alwaysLeased) LeaseEnd() clock.Time  { return math.MaxInt64 }
func (alwaysLeased) Done() <-chan struct{} { return nil }

// A rig is a stack that stands for a guest, behind a LAN and a daemon.
type rig struct {
	t      *testing.T
	inside *guestnet.Stack
	daemon string

	mu       sync.Mutex // guards the rest
	lan      *LAN
	firewall func(header.TCP) (pass bool) // may be nil
}

func newRig(t *testing.T, dial func() (net.Conn, error)) *rig {
	r := &rig{t: t, daemon: filepath.Join(t.TempDir(), "outward")}
	listener, err := socket.Listen(r.daemon)
	require.NoError(t, err)
	r.inside, err = guestnet.NewStack(guestnet.Guest, routerBuffer)
	require.NoError(t, err)
	woken := make(chan struct{}, 1)
	r.lan, err = New(Config{State: new(State), MAC: guestMAC, Daemon: r.daemon, Wake: func() { chans.Signal(woken) }})
	require.NoError(t, err)
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	workers.Go(func() {
		_ = outbound.Serve(t.Context(), listener, outbound.Config{
			Policy: outbound.Policy{Allow: []config.Target{{Range: netip.PrefixFrom(far.Addr(), 32)}}}, Log: slog.New(slog.DiscardHandler),
			Find:   func(string) (outbound.Guest, bool) { return alwaysLeased{}, true },
			Nodes:  func(context.Context) (outbound.Nodes, error) { return outbound.Nodes{}, nil },
			Uplink: func(string, bool, int) bool { return true },
			Dial:   func(context.Context, string, string) (net.Conn, error) { return dial() },
		})
	})
	workers.Go(func() {
		for p := r.inside.Await(t.Context()); p != nil; p = r.inside.Await(t.Context()) {
			r.mu.Lock()
			r.lan.say(p)
			r.mu.Unlock()
		}
	})
	workers.Go(func() {
		for ticks := time.Tick(10 * time.Millisecond); t.Context().Err() == nil; r.deliver() {
			select {
			case <-woken:
			case <-ticks:
			}
		}
	})
	return r
}

func (r *rig) deliver() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for p := r.lan.heard(); p != nil; p = r.lan.heard() {
		if r.firewall == nil || r.firewall(header.IPv4(p).Payload()) {
			r.inside.Put(p)
		}
	}
}

// move gives the guest a new LAN, which has only the State of the last.
func (r *rig) move() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lan.Settle()
	r.stopAndMove()
}

// stopAndMove is the rest of move, with the lock held.
func (r *rig) stopAndMove() {
	r.lan.Drain()
	cfg := r.lan.cfg
	cfg.State = new(*cfg.State)
	next, err := New(cfg)
	require.NoError(r.t, err)
	r.lan = next
	next.Arrive()
}

// dial connects from a port, or with zero from any. It returns nil if it is refused, or gets no answer in half of TIME_WAIT.
func (r *rig) dial(port uint16) *guestnet.Conn {
	var events waiter.Queue
	endpoint, _ := r.inside.NewEndpoint(tcp.ProtocolNumber, ipv4.ProtocolNumber, &events)
	r.t.Cleanup(endpoint.Abort)
	endpoint.SocketOptions().SetReuseAddress(true)
	entry, settled := waiter.NewChannelEntry(waiter.WritableEvents)
	events.EventRegister(&entry)
	defer events.EventUnregister(&entry)
	if port != 0 && endpoint.Bind(tcpip.FullAddress{Port: port}) != nil {
		return nil
	}
	if _, started := endpoint.Connect(tcpip.FullAddress{NIC: guestnet.NIC, Addr: guestnet.Address(far.Addr()), Port: far.Port()}).(*tcpip.ErrConnectStarted); !started {
		return nil
	}
	select {
	case <-settled:
		if endpoint.LastError() == nil {
			conn := guestnet.NewConn(&events, endpoint)
			_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
			return conn
		}
	case <-time.After(30 * time.Second):
	}
	return nil
}

// A pipeEnd is a daemon's socket to a server that has no buffers.
type pipeEnd struct {
	net.Conn
	called func() // by each write, and by the end of the data
	closed func()
}

func (p pipeEnd) Write(b []byte) (int, error) { p.called(); return p.Conn.Write(b) }
func (p pipeEnd) CloseWrite() error           { p.called(); return nil }
func (p pipeEnd) Close() error                { p.closed(); return p.Conn.Close() }

// A hungServer accepts, and then neither reads, writes nor closes.
type hungServer struct{ open, reached atomic.Int32 }

func (s *hungServer) dial() (net.Conn, error) {
	near, _ := net.Pipe()
	s.open.Add(1)
	return pipeEnd{near, sync.OnceFunc(func() { s.reached.Add(1) }), sync.OnceFunc(func() { s.open.Add(-1) })}, nil
}

func await(t *testing.T, what string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 30*time.Second, time.Millisecond, what)
}

// behindServer has the daemon's sockets lead to real ones, which it returns.
func behindServer(t *testing.T) (*rig, *net.TCPListener) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return newRig(t, func() (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }), listener
}

func accept(t *testing.T, listener *net.TCPListener) *net.TCPConn {
	conn, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestAConnectionThatAGuestHasLeftIsFreedThoughItsServerHangs(t *testing.T) {
	for name, last := range map[string]func(*guestnet.Conn) error{
		"in an upload": func(c *guestnet.Conn) error { _, err := c.Write([]byte("upload")); return err },
		"after a FIN":  (*guestnet.Conn).CloseWrite, // the reset is then Linux's answer to a keep-alive
	} {
		t.Run(name, func(t *testing.T) {
			var server hungServer
			r := newRig(t, server.dial)
			conn := r.dial(0)
			require.NoError(t, last(conn))
			await(t, "it reaches the server", func() bool { return server.reached.Load() == 1 })
			conn.Reset()
			await(t, "the daemon closes its socket", func() bool { return server.open.Load() == 0 })
			await(t, "the router has every place free", func() bool { return r.lan.router.room[guestnet.Request{}.Pool()].TryAcquire(guestnet.MaxFlows) })
		})
	}
}

func TestAWholeUploadOutlastsItsGuestsConnection(t *testing.T) {
	near, server := net.Pipe()
	var writes atomic.Int32
	r := newRig(t, func() (net.Conn, error) { return pipeEnd{near, func() { writes.Add(1) }, func() {}}, nil })
	conn := r.dial(0)
	_, err := conn.Write([]byte("upload"))
	require.NoError(t, err)
	require.NoError(t, conn.CloseWrite())
	await(t, "the router has accepted it, which a reset would forestall", func() bool { return writes.Load() > 0 })
	await(t, "the router has the FIN", func() bool {
		endpoints := r.lan.router.RegisteredEndpoints()
		return len(endpoints) == 1 && endpoints[0].(*tcp.Endpoint).EndpointState() == tcp.StateCloseWait
	})
	conn.Reset()
	await(t, "the router lets go", func() bool { return r.lan.router.room[guestnet.Request{}.Pool()].TryAcquire(guestnet.MaxFlows) })
	before := writes.Load()
	await(t, "the daemon has looked at the closed stream, and tries again", func() bool { return writes.Load() >= before+2 })
	got, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "upload", string(got))
}

func TestADaemonCountsAGuestsFlowsItself(t *testing.T) {
	var server hungServer
	r := newRig(t, server.dial)
	for i := range guestnet.MaxFlows + 1 {
		stream, err := socket.Dial(t.Context(), r.daemon)
		require.NoError(t, err)
		defer stream.Close()
		_, err = stream.Write(guestnet.AppendChunk(nil, wire.Append(nil, guestnet.Request{To: far})))
		require.NoError(t, err)
		_, err = guestnet.ReadChunk(stream, make([]byte, guestnet.ChunkHead))
		require.Equal(t, i < guestnet.MaxFlows, err == nil)
	}
}

func TestAServersResetIsNeverTheEndOfItsAnswer(t *testing.T) {
	r, listener := behindServer(t)
	for range 8 { // Linux gives the reset to the daemon's reader or its writer, as it happens
		conn, server := r.dial(0), accept(t, listener)
		_, err := io.WriteString(server, "half an ans")
		require.NoError(t, err)
		for err == nil { // until the upload stands still
			require.NoError(t, conn.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
			_, err = conn.Write(make([]byte, 64<<10))
		}
		require.NoError(t, server.SetLinger(0))
		require.NoError(t, server.Close())
		_, err = io.ReadAll(conn)
		require.ErrorContains(t, err, "reset")
	}
}

func TestAPortCanBeUsedAgainAsSoonAsItsServerHasClosed(t *testing.T) {
	r, listener := behindServer(t)
	for range 2 {
		await(t, "the guest's stack has freed the port", func() bool { return len(r.inside.RegisteredEndpoints()) == 0 })
		conn := r.dial(40000)
		require.NotNil(t, conn)
		require.NoError(t, accept(t, listener).Close())
		_, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
}

func TestAMoveResetsASilentConnectionThroughAFirewall(t *testing.T) {
	for name, losses := range map[string]int{"at once": 0, "if a probe is lost and the guest moves on": 1} {
		t.Run(name, func(t *testing.T) {
			r, listener := behindServer(t)
			var next, acked uint32
			r.mu.Lock()
			r.firewall = func(s header.TCP) bool {
				if s.Flags().Contains(header.TCPFlagSyn) {
					next, acked = s.SequenceNumber()+1, s.AckNumber()
				}
				return true
			}
			r.mu.Unlock()
			conn := r.dial(0)
			accept(t, listener)
			await(t, "the handshake is over", func() bool {
				return r.lan.router.RegisteredEndpoints()[0].(*tcp.Endpoint).EndpointState() == tcp.StateEstablished
			})
			lost := make(chan struct{}, 1)
			r.mu.Lock()
			r.firewall = func(s header.TCP) bool { // which takes only what belongs to the connection
				if losses--; losses >= 0 {
					lost <- struct{}{}
					return false
				}
				return s.Flags() == header.TCPFlagAck && s.SequenceNumber() == next-1 && s.AckNumber() == acked || s.Flags() == header.TCPFlagRst && s.SequenceNumber() == next
			}
			again := losses > 0
			r.mu.Unlock()
			if r.move(); again {
				<-lost
				r.move()
			}
			_, err := io.ReadAll(conn)
			require.ErrorContains(t, err, "reset")
		})
	}
}

func TestAPortCanBeUsedAgainAsSoonAsItsGuestHasResetIt(t *testing.T) {
	var server hungServer
	r := newRig(t, server.dial)
	for i := range int32(50) {
		conn := r.dial(40000)
		require.NotNil(t, conn)
		require.NoError(t, conn.CloseWrite())
		await(t, "it reaches the server", func() bool { return server.reached.Load() > i })
		conn.Reset()
	}
}
