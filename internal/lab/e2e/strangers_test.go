//go:build long || external

package e2e

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node also closes idle connections after a while, but the oldest first.
func TestANodeClosesTheOldestOfTooManyIdleConnectionsFromOneAddress(t *testing.T) {
	w := onLoopback(t)
	dial := func(from net.Addr) net.Conn {
		conn, err := (&net.Dialer{LocalAddr: from}).DialContext(t.Context(), "tcp", w.nodes["north/1"].APIListen)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	closed := func(conn net.Conn, within time.Duration) bool {
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(within)))
		_, err := conn.Read(make([]byte, 1))
		return !os.IsTimeout(err)
	}
	bystander, first := dial(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}), dial(nil)
	for range 2100 {
		dial(nil)
	}
	require.True(t, closed(first, patience))
	require.False(t, closed(bystander, 100*time.Millisecond))
}
