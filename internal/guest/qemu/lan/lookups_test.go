package lan

import (
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

func TestLookupsLeaveAGuestItsConnections(t *testing.T) {
	var server hungServer
	r := newRig(t, server.dial)
	for i := range int32(guestnet.MaxFlows) {
		conn, err := gonet.DialUDP(r.inside.Stack, nil, &tcpip.FullAddress{NIC: guestnet.NIC, Addr: guestnet.Address(far.Addr()), Port: 53}, ipv4.ProtocolNumber)
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write([]byte("question"))
		require.NoError(t, err)
		await(t, "it reaches the server", func() bool { return server.reached.Load() > i })
	}
	require.NotNil(t, r.dial(0))
	own := guestnet.Request{UDP: true, To: netip.AddrPortFrom(guestnet.NameServer, 53)}
	require.True(t, r.lan.router.room[own.Pool()].TryAcquire(guestnet.MaxFlows), "and its own name server")
}

func TestAConnectionThatIsMadeAsTheGuestStopsIsResetToo(t *testing.T) {
	var server atomic.Pointer[net.Conn]
	r := newRig(t, func() (net.Conn, error) {
		near, other := net.Pipe()
		server.Store(&other)
		return near, nil
	})
	r.mu.Lock()
	r.lan.Settle()
	r.mu.Unlock()
	conn := r.dial(0)
	_, err := io.WriteString(conn, "?")
	require.NoError(t, err)
	_, err = io.ReadFull(*server.Load(), make([]byte, 1))
	require.NoError(t, err)
	r.mu.Lock()
	r.stopAndMove()
	r.mu.Unlock()
	_, err = io.ReadAll(conn)
	require.ErrorContains(t, err, "reset")
}

func TestAFlowThatExpiresLosesNoDatagram(t *testing.T) {
	near, other := net.Pipe()
	defer near.Close()
	waiting := true
	f := expiringFlow{near, new(sync.Mutex), func() bool { return waiting }}
	require.NoError(t, f.SetReadDeadline(time.Unix(1, 0)))
	go func() { _, _ = io.WriteString(other, "?") }()
	_, err := io.ReadFull(f, make([]byte, 1))
	require.NoError(t, err, "it came just as the time ran out")

	waiting = false
	require.NoError(t, f.SetReadDeadline(time.Unix(1, 0)))
	_, err = f.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = io.WriteString(other, "?")
	require.ErrorIs(t, err, io.ErrClosedPipe, "the next begins a new flow")
}
