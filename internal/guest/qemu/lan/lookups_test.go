package lan

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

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
