package local

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// say is a script that connects, writes and closes.
func say(address net.Addr, words string) error {
	conn, err := net.Dial("tcp", address.String())
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = io.WriteString(conn, words)
	return err
}

func hear(t *testing.T, listener net.Listener) string {
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	words, err := io.ReadAll(conn)
	require.NoError(t, err)
	return string(words)
}

func TestALoopbackPortTakesAllThatItsUsersScriptsWrite(t *testing.T) {
	const scripts = 100
	listener, err := Listen(t.Context(), "127.0.0.1:0", func(err error) { t.Error(err) })
	require.NoError(t, err)
	var saying errgroup.Group
	for range scripts {
		saying.Go(func() error { return say(listener.Addr(), "mine") })
	}
	for range scripts {
		require.Equal(t, "mine", hear(t, listener))
	}
	require.NoError(t, saying.Wait())

	_, err = Listen(t.Context(), listener.Addr().String(), nil)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	require.NoError(t, listener.Close())
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}
