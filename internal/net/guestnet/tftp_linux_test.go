//go:build external

package guestnet

import (
	"io"
	"net"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// It needs root.
func TestATFTPTransferFollowsItsServerToANewPort(t *testing.T) {
	runtime.LockOSThread() // so that its namespace ends with the test
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	require.NoError(t, exec.Command("ip", "link", "set", "lo", "up").Run())
	deadline, buffer := time.Now().Add(20*time.Second), make([]byte, 99)
	listen := func(address string) net.PacketConn {
		socket, err := net.ListenPacket("udp", address)
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		require.NoError(t, socket.SetDeadline(deadline))
		return socket
	}
	server, stranger := listen("127.0.0.1:69"), listen("127.0.0.2:69")
	dialed, err := net.Dial("udp", "127.0.0.1:69")
	require.NoError(t, err)
	guest := Outside(dialed)
	defer guest.Close()
	require.NoError(t, guest.SetDeadline(deadline))
	send := func(text string, to net.PacketConn) net.Addr {
		_, err := io.WriteString(guest, text)
		require.NoError(t, err)
		n, from, err := to.ReadFrom(buffer)
		require.NoError(t, err)
		require.Equal(t, text, string(buffer[:n]))
		return from
	}
	for range 2 {
		client, transfer := send("\x00\x01file\x00octet\x00", server), listen("127.0.0.1:0")
		for _, from := range []net.PacketConn{stranger, transfer} {
			_, err = from.WriteTo([]byte(from.LocalAddr().String()), client)
			require.NoError(t, err)
		}
		n, err := guest.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, transfer.LocalAddr().String(), string(buffer[:n]))
		send("\x00\x04\x00\x01", transfer)
	}
}
