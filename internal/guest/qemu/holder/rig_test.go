package holder

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/lan"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/host/outbound"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

const patience = 30 * time.Second

// The guest's server. Daemons are given a dialer that leads to the test instead.
var far = netip.MustParseAddrPort("192.0.2.1:80")

// A world is daemons, and a server that echoes TCP and answers each datagram with its sender's address and itself.
type world struct {
	t       *testing.T
	servers map[string]string // by network
	ended   chan error        // of each connection
	lease   time.Duration
	nodes   sync.Map
	crowded atomic.Bool // the uplink has no time for outward bytes
	lossy   atomic.Bool
	noCuts  atomic.Bool  // pass between nodes, as if those were of protocol version 6
	sent    atomic.Int64 // messages between nodes
	metered atomic.Int64 // bytes of them
	cuts    atomic.Int64 // among them
}

func newWorld(t *testing.T) *world {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	udp, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { tcp.Close(); udp.Close() })
	w := &world{t: t, lease: time.Hour, servers: map[string]string{"tcp": tcp.Addr().String(), "udp": udp.LocalAddr().String()}, ended: make(chan error, 100)}
	go func() {
		for conn, err := tcp.Accept(); err == nil; conn, err = tcp.Accept() {
			go func() {
				defer conn.Close()
				_, err := io.Copy(conn, conn)
				w.ended <- err
			}()
		}
	}()
	go func() {
		buffer := make([]byte, guestnet.MaxChunk)
		for n, from, err := udp.ReadFrom(buffer); err == nil; n, from, err = udp.ReadFrom(buffer) {
			_, _ = udp.WriteTo(append([]byte(from.String()), buffer[:n]...), from)
		}
	}()
	return w
}

type node struct {
	*world
	name     cluster.Node
	dir      string
	guests   sync.Map
	exchange atomic.Pointer[outbound.Exchange] // nil while it has no daemon
	stop     func()                            // the daemon
	older    bool                              // its next daemon knows no holders
	machine  context.Context
	crash    func() // its holders
	allowed  atomic.Pointer[allowance]
}

type allowance struct {
	port     uint16
	replaced chan struct{}
}

// allow changes the one port that the node's daemon allows.
func (n *node) allow(port uint16) {
	if was := n.allowed.Swap(&allowance{port, make(chan struct{})}); was != nil {
		close(was.replaced)
	}
}

func (w *world) node(name cluster.Node) *node {
	n := &node{world: w, name: name, dir: w.t.TempDir()}
	n.machine, n.crash = context.WithCancel(w.t.Context())
	w.nodes.Store(name, n)
	n.start(far.Port())
	return n
}

func (n *node) socket() string { return filepath.Join(n.dir, "outward") }

// start starts a daemon that allows one port.
func (n *node) start(port uint16) {
	n.allow(port)
	listener, err := socket.Keep(n.socket())
	require.NoError(n.t, err)
	log := slog.New(slog.DiscardHandler)
	x := outbound.NewExchange(outbound.ExchangeConfig{
		Self: n.name, Dir: filepath.Join(n.dir, "holders"), Log: log,
		Epoch:  func(g outbound.Guest) cluster.Epoch { return g.(*stay).epoch },
		Uplink: func(_ string, _ cluster.Node, size int) (bool, int64) { n.metered.Add(int64(size)); return true, 0 },
		Send: func(to cluster.Node, payload []byte) {
			other, _ := n.nodes.Load(to)
			if f, _ := guestnet.DecodeFrame(payload[1:]); f.Kind == guestnet.Cut && n.noCuts.Load() {
				return
			} else if f.Kind == guestnet.Cut {
				defer n.cuts.Add(1)
			}
			if x, lost := other.(*node).exchange.Load(), n.sent.Add(1)%7 == 0 && n.lossy.Load(); x != nil && !lost {
				x.Receive(n.name, payload)
			}
		},
		Start: func(dir, desktop string) error {
			listener, err := socket.Listen(filepath.Join(dir, process.SocketName))
			if err == nil {
				go func() { _ = Run(n.machine, listener, Spec{desktop, n.name, n.socket()}) }()
			}
			return err
		},
	})
	ctx, cancel := context.WithCancel(n.t.Context())
	var daemon sync.WaitGroup
	n.exchange.Store(x)
	n.stop = func() { n.exchange.Store(nil); cancel(); daemon.Wait() }
	n.t.Cleanup(n.stop)
	if n.older {
		x = nil
	}
	daemon.Go(func() {
		_ = outbound.Serve(ctx, listener, outbound.Config{
			Log: log, Exchange: x,
			InForce: func(context.Context) (outbound.Policy, <-chan struct{}, error) {
				now := n.allowed.Load()
				return outbound.Policy{Allow: []config.Target{{Range: netip.PrefixFrom(far.Addr(), 32), Port: now.port}}}, now.replaced, nil
			},
			Find: func(id string) (outbound.Guest, bool) {
				found, _ := n.guests.Load(id)
				s, ok := found.(*stay)
				return s, ok
			},
			Nodes:  func(context.Context) (outbound.Nodes, error) { return outbound.Nodes{}, nil },
			Uplink: func(_ string, _ bool, size int) bool { return size == 0 || !n.crowded.Load() },
			Dial: func(_ context.Context, network, _ string) (net.Conn, error) {
				return net.Dial(network, n.servers[network])
			},
		})
	})
}

// A desktop is a stack that stands for a guest.
type desktop struct {
	t      *testing.T
	name   string
	inside *guestnet.Stack

	mu sync.Mutex // guards the rest, and the stay's LAN
	*stay
	fin   *uint32 // the number of the latest FIN that the card has taken
	acked uint32  // in the latest segment for the guest
}

// A stay is a desktop's supervisor at one node.
type stay struct {
	at     *node
	cfg    guest.Config
	epoch  cluster.Epoch
	state  *lan.State
	lan    *lan.LAN
	paused atomic.Bool
	done   chan struct{}
}

func (s *stay) Config() guest.Config  { return s.cfg }
func (s *stay) Paused() bool          { return s.paused.Load() }
func (s *stay) LeaseEnd() clock.Time  { return clock.Now().Add(s.at.lease) }
func (s *stay) Done() <-chan struct{} { return s.done }
func (s *stay) end()                  { s.at.guests.Delete(s.cfg.ID); close(s.done) }

func (n *node) boot(name string) *desktop {
	inside, err := guestnet.NewStack(guestnet.Guest, 128<<10)
	require.NoError(n.t, err)
	d := &desktop{t: n.t, name: name, inside: inside}
	d.arrive(n, new(lan.State), 1)
	go func() {
		for ticks := time.Tick(time.Millisecond); n.t.Context().Err() == nil; <-ticks {
			d.do(func() { d.lan.Step(); d.serveCard() })
		}
	}()
	return d
}

func (d *desktop) do(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

func (d *desktop) serveCard() {
	card, frame := int(d.lan.Card.Theirs.Fd()), make([]byte, 2048)
	for {
		n, _, err := unix.Recvfrom(card, frame, unix.MSG_DONTWAIT)
		if err != nil {
			break
		}
		ip := header.IPv4(frame[header.EthernetMinimumSize:n])
		if d.inside.Put(ip); ip.TransportProtocol() == header.TCPProtocolNumber {
			d.acked = header.TCP(ip.Payload()).AckNumber()
		}
	}
	header.Ethernet(frame).Encode(&header.EthernetFields{Type: header.IPv4ProtocolNumber})
	for p := d.inside.Take(); p != nil; p = d.inside.Take() {
		full := unix.Send(card, append(frame[:header.EthernetMinimumSize], p...), unix.MSG_DONTWAIT) != nil // and drops it
		if ip := header.IPv4(p); !full && ip.TransportProtocol() == header.TCPProtocolNumber {
			if segment := header.TCP(ip.Payload()); segment.Flags().Contains(header.TCPFlagFin) {
				d.fin = new(segment.SequenceNumber() + uint32(len(segment.Payload())))
			}
		}
	}
}

func (d *desktop) arrive(n *node, state *lan.State, epoch cluster.Epoch) {
	s := &stay{at: n, cfg: guest.Config{ID: d.name + string(rune('a'+epoch)), Desktop: d.name}, epoch: epoch, state: new(*state), done: make(chan struct{})}
	n.guests.Store(s.cfg.ID, s)
	var err error
	s.lan, err = lan.New(lan.Config{State: s.state, Guest: s.cfg.ID, Daemon: n.socket(), Node: n.name, Wake: func() {}})
	require.NoError(d.t, err)
	s.lan.Arrive()
	d.stay = s
}

// fork runs the desktop at a node in its next epoch, and returns the last stay, which has not been told.
func (d *desktop) fork(to *node) (last *stay) {
	d.do(func() {
		last = d.stay
		d.lan.Settle()
		d.lan.Drain()
		d.arrive(to, d.state, d.epoch+1)
	})
	return last
}

func (d *desktop) move(to *node) {
	last := d.fork(to)
	last.paused.Store(true)
	last.end()
}

var farAddress = tcpip.FullAddress{NIC: guestnet.NIC, Addr: guestnet.Address(far.Addr()), Port: far.Port()}

func (d *desktop) dial() net.Conn {
	conn, err := gonet.DialTCP(d.inside.Stack, farAddress, ipv4.ProtocolNumber)
	require.NoError(d.t, err)
	require.NoError(d.t, conn.SetDeadline(time.Now().Add(patience)))
	require.Equal(d.t, "?", exchange(d.t, conn, "?"))
	return conn
}

func (d *desktop) dialUDP() net.Conn {
	conn, err := gonet.DialUDP(d.inside.Stack, nil, &farAddress, ipv4.ProtocolNumber)
	require.NoError(d.t, err)
	require.NoError(d.t, conn.SetDeadline(time.Now().Add(patience)))
	return conn
}

func exchange(t *testing.T, conn net.Conn, question string) string {
	t.Helper()
	_, err := io.WriteString(conn, question)
	require.NoError(t, err)
	answer := make([]byte, guestnet.MaxChunk)
	n, err := conn.Read(answer)
	require.NoError(t, err)
	return string(answer[:n])
}

func await(t *testing.T, what string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, patience, time.Millisecond, what)
}
