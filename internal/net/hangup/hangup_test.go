package hangup

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func pair(t *testing.T) (near *TCP, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	far, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close(); far.Close() })
	return &TCP{TCPConn: conn}, far
}

func TestAResetThatAWriteHasMetIsNotTheEndOfTheData(t *testing.T) {
	for ended, want := range map[bool]error{false: syscall.ECONNRESET, true: nil} {
		near, far := pair(t)
		_, err := io.WriteString(far, "answer")
		require.NoError(t, err)
		if ended {
			require.NoError(t, far.CloseWrite())
		}
		require.False(t, Seen(near))
		require.NoError(t, far.SetLinger(0))
		require.NoError(t, far.Close())
		require.Eventually(t, func() bool { return Seen(near) }, time.Minute, time.Millisecond)
		_, err = near.Write([]byte("upload"))
		require.Error(t, err)
		got, err := io.ReadAll(struct{ io.Reader }{near})
		require.Equal(t, "answer", string(got))
		require.ErrorIs(t, err, want)
	}
}

func TestAPeerIsFullWhenLinuxCallsItUnwritable(t *testing.T) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	defer unix.Close(fds[0])
	defer unix.Close(fds[1])
	for writable := true; writable; {
		_, err := unix.Write(fds[1], make([]byte, 1000))
		require.NoError(t, err)
		full, err := PeerIsFull(fds[0])
		if errors.Is(err, errNoDiag) {
			t.Skip(err)
		}
		require.NoError(t, err)
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fds[1]), Events: unix.POLLOUT}}, 0)
		writable = ready > 0
		require.Equal(t, !writable, full)
	}
}
