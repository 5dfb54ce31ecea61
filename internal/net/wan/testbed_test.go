package wan

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// patience bounds every wait, so that a broken test fails and does not hang.
const patience = 30 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A testbed is a cluster on loopback. Every node's port is bound from the start, running or not.
type testbed struct {
	tb        testing.TB
	authority *pki.Authority
	roster    *cluster.Roster
	nodes     map[cluster.Node]*testNode
}

type testNode struct {
	*Transport
	bed      *testbed
	identity *pki.Identity
	contact  cluster.Contact
	listener *net.TCPListener
	socket   *net.UDPConn
	inbox    chan delivery
	stop     func()

	usualStall time.Duration // which start has replaced
}

type delivery struct {
	from    cluster.Node
	payload []byte
}

func newTestbed(tb testing.TB, sites ...string) *testbed {
	authority, err := pki.NewAuthority()
	require.NoError(tb, err)
	b := &testbed{tb: tb, authority: authority, nodes: map[cluster.Node]*testNode{}}
	var contacts []cluster.Contact
	for _, site := range sites {
		for i := range cluster.MinNodes {
			name := cluster.Node(fmt.Sprintf("%s/%d", site, i+1))
			n := &testNode{bed: b, identity: b.issue(name)}
			// An address of its own keeps the port free while the node restarts.
			n.take(bindAny(ownHost()))
			n.contact = cluster.Contact{Node: name, Address: n.listener.Addr().String(), DatagramKey: n.identity.DatagramKey()}
			b.nodes[name], contacts = n, append(contacts, n.contact)
		}
	}
	b.roster, err = cluster.NewRoster(contacts)
	require.NoError(tb, err)
	return b
}

func (b *testbed) issue(node cluster.Node) *pki.Identity {
	identity, err := b.authority.Issue(node)
	require.NoError(b.tb, err)
	return identity
}

func ownHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
}

func (n *testNode) bind(address string) { n.take(bind(address)) }

func (n *testNode) take(tcp *net.TCPListener, udp *net.UDPConn, err error) {
	require.NoError(n.bed.tb, err)
	n.bed.tb.Cleanup(func() { tcp.Close(); udp.Close() })
	n.listener, n.socket = tcp, udp
}

// start runs a node, or runs it again after stop.
func (b *testbed) start(name cluster.Node, adjust ...func(*Transport)) *testNode {
	n := b.nodes[name]
	if n.Transport != nil {
		n.bind(n.contact.Address)
	}
	ctx, cancel := context.WithCancel(context.Background())
	inbox := make(chan delivery, 1024)
	t, err := newTransport(Config{Identity: n.identity, Roster: b.roster, Log: slog.New(slog.DiscardHandler),
		Receive: func(from cluster.Node, payload []byte) {
			select {
			case inbox <- delivery{from, payload}:
			case <-ctx.Done():
			}
		},
	}, n.listener, n.socket)
	require.NoError(b.tb, err)
	n.usualStall, t.stall = t.stall, time.Hour // a reader that waits for a core inside the kernel looks like an outage, in which a lane may lose messages
	for _, f := range adjust {
		f(t)
	}
	done := make(chan error)
	go func() { done <- t.Run(ctx) }()
	n.Transport, n.inbox = t, inbox
	n.stop = sync.OnceFunc(func() { cancel(); require.NoError(b.tb, <-done) })
	b.tb.Cleanup(n.stop)
	return n
}

func await[T any](tb testing.TB, c <-chan T) T {
	tb.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		require.FailNow(tb, "nothing arrived")
		panic("unreachable")
	}
}

func (n *testNode) next() delivery { return await(n.bed.tb, n.inbox) }

// capture returns the next packet for a node that is not running.
func (n *testNode) capture() []byte {
	buffer := make([]byte, 1<<16)
	require.NoError(n.bed.tb, n.socket.SetReadDeadline(time.Now().Add(patience)))
	for {
		size, err := n.socket.Read(buffer)
		require.NoError(n.bed.tb, err)
		if kind(buffer[1]) != kindKnock { // the first use of a way sends one, before or after what it is used for
			require.NoError(n.bed.tb, n.socket.SetReadDeadline(time.Time{}))
			return buffer[:size]
		}
	}
}

// inject sends a node a packet from its own socket.
func (n *testNode) inject(packet []byte) {
	_, err := n.socket.WriteTo(packet, n.socket.LocalAddr())
	require.NoError(n.bed.tb, err)
}

// repeat sends a message every few milliseconds until it arrives, and returns those that came before it.
func repeat(from, to *testNode, lane Lane, payload string) (others []delivery) {
	giveUp := time.After(patience)
	for tick := time.Tick(5 * time.Millisecond); ; {
		select {
		case <-tick:
			from.Send(to.self, lane, []byte(payload))
		case d := <-to.inbox:
			if string(d.payload) == payload {
				return others
			}
			others = append(others, d)
		case <-giveUp:
			require.FailNow(from.bed.tb, "the message never arrived", payload)
		}
	}
}

// connect returns once a lane is open and empty. It may drop its first message only if the dial has timed out, and nothing else may arrive.
func connect(from, to *testNode, lane Lane) {
	began, first := time.Now(), delivery{from.self, []byte("first")}
	from.Send(to.self, lane, first.payload)
	if before := repeat(from, to, lane, "open"); len(before) > 0 || time.Since(began) < laneDialTimeout {
		require.Equal(from.bed.tb, []delivery{first}, before)
	}
	from.Send(to.self, lane, []byte("empty"))
	for string(to.next().payload) != "empty" {
		continue
	}
}

func randomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}
