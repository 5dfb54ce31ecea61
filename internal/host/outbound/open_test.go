package outbound

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func TestAGuestGetsAnAnswerFromAnotherPortOfItsServer(t *testing.T) {
	listen := func() net.PacketConn {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		return socket
	}
	asked, other := listen(), listen()
	f := serving(t, Config{Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return Dialer.DialContext(ctx, network, asked.LocalAddr().String())
	}, Policy: Policy{Allow: []config.Target{database}}})(true, netip.MustParseAddrPort("10.5.0.9:5432"))
	require.Empty(t, f.receive())
	f.send([]byte("request"))
	_, guest, err := asked.ReadFrom(make([]byte, 99))
	require.NoError(t, err)
	_, err = other.WriteTo([]byte("data"), guest)
	require.NoError(t, err)
	_, err = asked.WriteTo([]byte("later"), guest)
	require.NoError(t, err)
	first := f.receive()
	openbug.Shows(t, "guest-network-gaps", func(t openbug.T) { require.Equal(t, "data", first) })
}
