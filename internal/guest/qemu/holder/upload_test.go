package holder

import (
	"errors"
	"io"
	"net"
	"slices"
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

func TestAWholeUploadOutlivesItsGuest(t *testing.T) {
	for name, moves := range map[string]bool{"that moves": true, "that powers off": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			w.lease, w.servers["tcp"] = time.Second, listener.Addr().String()
			a := w.pinging("a/1")
			d := a.boot("anns")
			connect := func() (*gonet.TCPConn, net.Conn) {
				conn, err := gonet.DialTCP(d.inside.Stack, farAddress, ipv4.ProtocolNumber)
				require.NoError(t, err)
				server, err := listener.Accept()
				require.NoError(t, err)
				t.Cleanup(func() { server.Close() })
				require.NoError(t, server.SetDeadline(time.Now().Add(patience)))
				return conn, server
			}
			_, unfinished := connect()
			conn, server := connect()

			w.crowded.Store(true)
			const size = credit + 64<<10 // so that some of it waits in the holder
			_, err = conn.Write(make([]byte, size))
			require.NoError(t, err)
			require.NoError(t, conn.CloseWrite())
			await(t, "all of it is acknowledged", func() bool {
				return slices.ContainsFunc(d.inside.RegisteredEndpoints(), func(e stack.TransportEndpoint) bool {
					return e.(*tcp.Endpoint).EndpointState() == tcp.StateFinWait2
				})
			})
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
			require.EqualValues(t, size, got)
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
	go func() { closed <- untilTaken{conn.(*net.TCPConn), t.Context().Done()}.Close() }()
	require.Never(t, func() bool { return len(closed) > 0 && sent > 0 }, 3*sweepBusy, time.Millisecond)
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	got, err := io.Copy(io.Discard, server)
	require.NoError(t, errors.Join(err, <-closed))
	require.EqualValues(t, sent, got)
}
