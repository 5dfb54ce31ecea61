package local

import (
	"io"
	"net"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// say is a script that connects, writes and closes.
func say(address net.Addr, words string) error { return sayThrough(new(net.Dialer), address, words) }

func sayThrough(dialer *net.Dialer, address net.Addr, words string) error {
	conn, err := dialer.Dial("tcp", address.String())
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

// listenBriefly returns a port that closes if a test waits for it in vain.
func listenBriefly(t *testing.T) *loopback {
	listener, err := listenOnLoopback(t.Context(), "127.0.0.1:0", func(err error) { t.Error(err) })
	require.NoError(t, err)
	limit := time.AfterFunc(20*time.Second, func() { listener.Close() })
	t.Cleanup(func() { limit.Stop(); listener.Close() })
	return listener.(*loopback)
}

func TestALoopbackPortHearsAClientOfTheHighestTTL(t *testing.T) {
	listener := listenBriefly(t)
	var saying errgroup.Group
	saying.Go(func() error {
		return sayThrough(&net.Dialer{Control: setHighest(unix.IP_TTL, unix.IPV6_UNICAST_HOPS)}, listener.Addr(), "mine")
	})
	require.Equal(t, "mine", hear(t, listener))
	require.NoError(t, saying.Wait())
}

func TestACallerThatHasGoneInSilenceHoldsUpNoOther(t *testing.T) {
	listener, silent := listenBriefly(t), listenBriefly(t)
	listener.waiting = []caller{{address: silent.Addr().(*net.TCPAddr).AddrPort(), called: listener.Addr().(*net.TCPAddr).AddrPort()}}
	var saying errgroup.Group
	saying.Go(func() error { return say(listener.Addr(), "mine") })
	require.Equal(t, "mine", hear(t, listener))
	require.NoError(t, saying.Wait())
	require.NoError(t, listener.Close())
	_, err := listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestALoopbackPortKeepsTheOrderOfCallersThatFollowEachOther(t *testing.T) {
	const callers = 1000
	listener, err := Listen(t.Context(), "127.0.0.1:0", func(err error) { t.Error(err) })
	require.NoError(t, err)
	defer listener.Close()
	var saying errgroup.Group
	saying.Go(func() (err error) {
		for i := 0; i < callers && err == nil; i++ {
			err = say(listener.Addr(), strconv.Itoa(i))
		}
		return err
	})
	for i := range callers {
		require.Equal(t, strconv.Itoa(i), hear(t, listener))
	}
	require.NoError(t, saying.Wait())
}
