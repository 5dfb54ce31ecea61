package udp

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Linux sends from 127.0.0.1 to any loopback address, unless it is told otherwise.
func TestAnAnswerComesFromTheAddressThatWasAsked(t *testing.T) {
	for _, network := range []string{"udp", "udp4"} {
		server, err := net.ListenUDP(network, nil)
		require.NoError(t, err)
		defer server.Close()
		require.NoError(t, ReportLocal(server))
		reader, buffer := Reader{Socket: server}, make([]byte, 16)
		for _, ip := range []string{"127.0.0.9", "127.0.0.1", "::1"} {
			asked := netip.AddrPortFrom(netip.MustParseAddr(ip), server.LocalAddr().(*net.UDPAddr).AddrPort().Port())
			client, err := net.Dial(network, asked.String())
			if err != nil && asked.Addr().Is6() {
				continue // the socket or the machine has no IPv6
			}
			require.NoError(t, err)
			defer client.Close()
			_, err = client.Write([]byte("ping"))
			require.NoError(t, err)
			_, path, err := reader.Read(buffer)
			require.NoError(t, err)
			require.Equal(t, asked.Addr(), path.Local)
			require.NoError(t, Answer(server, []byte("pong"), path))

			require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Minute)))
			n, err := client.Read(buffer)
			require.NoError(t, err)
			require.Equal(t, "pong", string(buffer[:n]))
		}
	}
}

func TestADatagramIsSentAtOnceFromASocketOfEitherFamily(t *testing.T) {
	server, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer server.Close()
	reader, buffer := Reader{Socket: server}, make([]byte, 16)
	for _, network := range []string{"udp", "udp4"} {
		client, err := net.ListenUDP(network, nil)
		require.NoError(t, err)
		defer client.Close()
		require.True(t, SendNow(client, []byte(network), Path{Remote: server.LocalAddr().(*net.UDPAddr).AddrPort()}))
		n, path, err := reader.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, network, string(buffer[:n]))
		require.Equal(t, fmt.Sprint("127.0.0.1:", client.LocalAddr().(*net.UDPAddr).Port), path.Remote.String())
	}
	require.NoError(t, server.Close())
	_, _, err = reader.Read(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
}
