package guestnet

import (
	"io"
	"net"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"

	"github.com/driftdesk/driftdesk/internal/net/hangup"
)

func socketPair(t *testing.T, network, address string) (dialed, accepted net.Conn) {
	listener, err := net.Listen(network, address)
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = net.Dial(network, listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	require.NoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
	return dialed, accepted
}

// stackPair returns a connection whose accepted end has a small window.
func stackPair(t *testing.T) (*Conn, net.Conn) {
	router, err := NewStack(Router, 1<<20)
	require.NoError(t, err)
	guest, err := NewStack(Guest, 8<<10)
	require.NoError(t, err)
	var links sync.WaitGroup
	t.Cleanup(func() { links.Wait(); router.Destroy(); guest.Destroy() })
	for from, to := range map[*Stack]*Stack{router: guest, guest: router} {
		links.Go(func() {
			for p := from.Await(t.Context()); p != nil; p = from.Await(t.Context()) {
				to.Put(p)
			}
		})
	}
	listener, err := gonet.ListenTCP(guest.Stack, tcpip.FullAddress{Port: 9}, ipv4.ProtocolNumber)
	require.NoError(t, err)
	dialed, err := router.Dial(t.Context(), 9)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
	return dialed, accepted
}

// The stream has ended before the relay starts, and a peer that talks makes the relay's write to it fail.
func TestWhatCameBeforeAStreamsEndIsDeliveredBeforeTheReset(t *testing.T) {
	const chunks = 6
	for _, outer := range []bool{false, true} {
		for _, talk := range []string{"", "more"} {
			other, stream := socketPair(t, "unix", filepath.Join(t.TempDir(), "s"))
			for range chunks {
				_, err := other.Write(AppendChunk(nil, make([]byte, relayBuffer)))
				require.NoError(t, err)
			}
			require.NoError(t, other.Close())
			r := Relay{Stream: stream, Outer: outer}
			var peer net.Conn
			if outer {
				r.Socket, peer = socketPair(t, "tcp", "127.0.0.1:0")
				require.NoError(t, peer.(*net.TCPConn).SetReadBuffer(32<<10))
				r.Socket = Outside(r.Socket)
				r.Abort = func() { Abort(r.Socket) }
			} else {
				var conn *Conn
				conn, peer = stackPair(t)
				r.Socket, r.Abort = conn, conn.Reset
			}
			_, err := io.WriteString(peer, talk)
			require.NoError(t, err)
			var running sync.WaitGroup
			running.Go(r.Run)
			got, err := io.ReadAll(peer)
			running.Wait()
			require.Equal(t, chunks*relayBuffer, len(got), "outer %v, talk %q", outer, talk)
			require.ErrorContains(t, err, "reset")
		}
	}
}

// The server would need over a minute for it all, and never stands still for long.
func TestASlowServerDoesNotPutTheResetOfAnUploadOffForLong(t *testing.T) {
	t.Parallel()
	const chunks = 9
	other, stream := socketPair(t, "unix", filepath.Join(t.TempDir(), "s"))
	for range chunks {
		_, err := other.Write(AppendChunk(nil, make([]byte, relayBuffer)))
		require.NoError(t, err)
	}
	require.NoError(t, other.Close())
	small := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2<<10) })
	}}
	listener, err := small.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()

	socket = Outside(socket)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(Relay{Socket: socket, Stream: stream, Abort: func() { Abort(socket) }, Outer: true}.Run)
	got := 0
	for n := 0; err == nil; got += n {
		time.Sleep(500 * time.Millisecond)
		n, err = server.Read(make([]byte, 1<<10))
	}
	require.ErrorContains(t, err, "reset")
	require.Less(t, got, chunks*relayBuffer/2)
}

func TestWhatASocketHadBeforeItsResetIsRelayedThoughAWriteMeetsThatFirst(t *testing.T) {
	socket, server := socketPair(t, "tcp", "127.0.0.1:0")
	socket = Outside(socket)
	_, err := io.WriteString(server, "too large")
	require.NoError(t, err)
	require.NoError(t, server.(*net.TCPConn).SetLinger(0))
	require.NoError(t, server.Close())
	require.Eventually(t, func() bool { return hangup.Seen(socket) }, time.Minute, time.Millisecond)

	other, stream := net.Pipe()
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(Relay{Socket: socket, Stream: stream, Abort: func() { Abort(socket) }, Outer: true}.Run)
	_, err = other.Write(AppendChunk(nil, []byte("upload")))
	require.NoError(t, err)
	require.Never(t, func() bool { return socket.SetReadDeadline(time.Time{}) != nil }, 50*time.Millisecond, time.Millisecond, "it is closed with its answer unread")
	got, err := io.ReadAll(other)
	require.NoError(t, err)
	require.Equal(t, AppendChunk(nil, []byte("too large")), got, "and no end of the data")
}
