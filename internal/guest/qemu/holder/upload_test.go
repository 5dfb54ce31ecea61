package holder

import (
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// pinging returns a node whose daemon renews its guests' leases at their holders.
func (w *world) pinging(name cluster.Node) *node {
	n := w.node(name)
	go n.exchange.Load().Run(w.t.Context()) //nolint:errcheck // it never fails
	return n
}

// listen makes the test the server, and returns what gives it both ends of a new connection.
func (w *world) listen() func(*desktop) (*gonet.TCPConn, *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(w.t, err)
	w.t.Cleanup(func() { listener.Close() })
	w.servers["tcp"] = listener.Addr().String()
	return func(d *desktop) (*gonet.TCPConn, *net.TCPConn) {
		conn, err := gonet.DialTCP(d.inside.Stack, farAddress, ipv4.ProtocolNumber)
		require.NoError(w.t, err)
		server, err := listener.AcceptTCP()
		require.NoError(w.t, err)
		w.t.Cleanup(func() { server.Close() })
		require.NoError(w.t, errors.Join(conn.SetDeadline(time.Now().Add(patience)), server.SetDeadline(time.Now().Add(patience))))
		return conn, server
	}
}

const uploadSize = credit + 64<<10 // so that some of it waits in the holder

// upload returns once the guest has sent its FIN, after more than the crowded uplink takes.
func (d *desktop) upload(conn *gonet.TCPConn) {
	d.at.crowded.Store(true)
	_, err := conn.Write(make([]byte, uploadSize))
	require.NoError(d.t, errors.Join(err, conn.CloseWrite()))
	await(d.t, "the data is acknowledged", func() (has bool) {
		d.do(func() { has = d.fin != nil && d.acked-*d.fin <= 1 })
		return has
	})
}

// has reports whether one of the guest's connections is in one of the states.
func (d *desktop) has(states ...tcp.EndpointState) bool {
	return slices.ContainsFunc(d.inside.RegisteredEndpoints(), func(e stack.TransportEndpoint) bool {
		return slices.Contains(states, e.(*tcp.Endpoint).EndpointState())
	})
}

func TestTheEndOfAnUploadIsAcknowledgedOnlyOnceItsServerHasIt(t *testing.T) {
	for _, server := range []string{"is silent", "answers", "has answered", "resets", "answers and resets", "has answered and resets", "loses the holder"} {
		t.Run("a server that "+server, func(t *testing.T) {
			w := newWorld(t)
			connect, a := w.listen(), w.node("a/1")
			d := a.boot("anns")
			conn, theirs := connect(d)
			answer := func() {
				_, err := io.WriteString(theirs, "early")
				require.NoError(t, errors.Join(err, theirs.CloseWrite()))
				_, err = io.ReadFull(conn, make([]byte, len("early")))
				require.NoError(t, err)
			}
			if strings.HasPrefix(server, "has answered") {
				answer()
				await(t, "the guest has the server's FIN", func() bool { return d.has(tcp.StateCloseWait) })
			}
			d.upload(conn)
			unacknowledged := func() bool { return d.has(tcp.StateFinWait1, tcp.StateClosing, tcp.StateLastAck) }
			repeats := d.inside.Stats().TCP.Timeouts
			before := repeats.Value()
			await(t, "the guest sends its FIN again", func() bool { return repeats.Value() > before || !unacknowledged() })
			if strings.HasPrefix(server, "answers") {
				answer()
			}
			require.True(t, unacknowledged())

			switch server {
			case "resets":
				require.NoError(t, errors.Join(theirs.SetLinger(0), theirs.Close()))
				w.crowded.Store(false)
				isReset(t, conn)
			case "answers and resets", "has answered and resets":
				require.NoError(t, errors.Join(theirs.SetLinger(0), theirs.Close()))
				w.crowded.Store(false)
				await(t, "the connection ends", func() bool { return !unacknowledged() })
				d.do(func() { require.NotEqual(t, *d.fin+1, d.acked, "the FIN is acknowledged") })
				require.NotZero(t, d.inside.Stats().TCP.ResetsReceived.Value())
			case "loses the holder":
				a.crash()
				await(t, "the host gives up", func() bool { a.exchange.Load().Tick(); return !unacknowledged() })
				isReset(t, conn)
			default:
				w.crowded.Store(false)
				got, err := io.Copy(io.Discard, theirs)
				require.NoError(t, err)
				require.EqualValues(t, uploadSize, got)
				await(t, "the FIN is acknowledged", func() bool { return !unacknowledged() })
				require.NoError(t, theirs.Close())
				_, err = io.ReadAll(conn)
				require.NoError(t, err)
				require.Zero(t, d.inside.Stats().TCP.ResetsReceived.Value())
			}
		})
	}
}

func TestAnEndThatComesAfterItsDataWasLostIsNotAcknowledged(t *testing.T) {
	w := newWorld(t)
	connect := w.listen()
	d := w.pinging("a/1").boot("anns")
	conn, theirs := connect(d)
	require.NoError(t, theirs.CloseWrite())
	await(t, "the guest has the server's FIN", func() bool { return d.has(tcp.StateCloseWait) })
	require.NoError(t, errors.Join(theirs.SetLinger(0), theirs.Close()))
	_, err := io.WriteString(conn, "lost")
	require.NoError(t, err)
	_ = conn.CloseWrite() // which fails if the reset has come
	await(t, "the guest is reset", func() bool { return d.inside.Stats().TCP.ResetsReceived.Value() > 0 })
	d.do(func() { require.True(t, d.fin == nil || d.acked != *d.fin+1, "the FIN is acknowledged") })
}

func TestAWholeUploadOutlivesItsGuest(t *testing.T) {
	for name, moves := range map[string]bool{"that moves": true, "that powers off": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.lease = time.Second
			connect := w.listen()
			a := w.pinging("a/1")
			d := a.boot("anns")
			_, unfinished := connect(d)
			conn, server := connect(d)
			d.upload(conn)
			answer := make([]byte, 32<<10) // more than the router sends before it has heard from the guest, and so has had the FIN
			_, err := server.Write(answer)
			require.NoError(t, err)
			_, err = io.ReadFull(conn, answer)
			require.NoError(t, err)
			if moves {
				d.move(w.pinging("b/1"))
			} else {
				d.end()
				isReset(t, unfinished)
			}

			time.Sleep(w.lease) // so that the last one from this node has run out
			require.NotZero(t, a.exchange.Load().Holding(), "a drain would not wait for it")
			w.crowded.Store(false)
			got, err := io.Copy(io.Discard, server)
			require.NoError(t, err)
			require.EqualValues(t, uploadSize, got)
		})
	}
}

func TestAnUploadCountsUntilItsServerHasIt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, conn.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	sent, _ := conn.Write(make([]byte, 64<<20)) // as much as the kernel takes
	closed := make(chan error, 1)
	go func() { closed <- untilTaken{conn.(*net.TCPConn), t.Context().Done(), new(receipt)}.Close() }()
	require.Never(t, func() bool { return len(closed) > 0 && sent > 0 }, 3*sweepBusy, time.Millisecond)
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	got, err := io.Copy(io.Discard, server)
	require.NoError(t, errors.Join(err, <-closed))
	require.EqualValues(t, sent, got)
}
