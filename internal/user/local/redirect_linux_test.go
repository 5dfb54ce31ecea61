//go:build external

package local

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// inOwnNetwork runs a test's body in a process with a network namespace of its own. It needs root.
func inOwnNetwork(t *testing.T, body func()) {
	const inside = "DRIFTDESK_TEST_OWN_NETWORK"
	if os.Getenv(inside) != "" {
		require.NoError(t, exec.Command("ip", "link", "set", "lo", "up").Run())
		body()
		return
	}
	child := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env, child.SysProcAttr = append(os.Environ(), inside+"=1"), &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET}
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// redirected returns a port, and another address that leads to it. It needs nft.
func redirected(t *testing.T, family, host string, refused func(error)) (*loopback, *net.TCPAddr) {
	listener, err := listenOnLoopback(t.Context(), host+":0", refused)
	require.NoError(t, err)
	limit := time.AfterFunc(20*time.Second, func() { listener.Close() })
	t.Cleanup(func() { limit.Stop(); listener.Close() })
	rules := fmt.Sprintf("add table %[1]s n; add chain %[1]s n out { type nat hook output priority -100; }; add rule %[1]s n out tcp dport 80 dnat to %v", family, listener.Addr())
	require.NoError(t, exec.Command("nft", rules).Run())
	return listener.(*loopback), net.TCPAddrFromAddrPort(netip.MustParseAddrPort(host + ":80"))
}

func TestALoopbackPortFindsACallerThatWasRedirectedToIt(t *testing.T) {
	inOwnNetwork(t, func() {
		for family, host := range map[string]string{"ip": "127.0.0.1", "ip6": "[::1]"} {
			var refusals []error
			listener, front := redirected(t, family, host, func(err error) { refusals = append(refusals, err) })
			var saying errgroup.Group
			saying.Go(func() error {
				_ = as(1001, func() error { return say(front, "theirs") }) // it may be done before the reset comes
				return say(front, "mine")
			})
			require.Equal(t, "mine", hear(t, listener))
			require.NoError(t, saying.Wait())
			require.Len(t, refusals, 1)
			require.ErrorContains(t, refusals[0], "user 1001")
		}
	})
}

func TestARedirectedStrangerDoesNotPassForASocketWithItsSource(t *testing.T) {
	inOwnNetwork(t, func() {
		listener, front := redirected(t, "ip", "127.0.0.1", nil)
		var saying errgroup.Group
		saying.Go(func() error { return as(1001, func() error { return say(front, "theirs") }) })
		require.Eventually(t, func() bool { return listener.findCallers() == nil && len(listener.waiting) == 1 }, 20*time.Second, time.Millisecond)
		listener.waiting[0].user, listener.waiting[0].called = 0, netip.MustParseAddrPort("127.0.0.1:81")
		next, err := listener.awaitOutcome()
		require.NoError(t, err)
		require.ErrorIs(t, next.err, errNotRedirected)
		_ = saying.Wait() // it may be done before the reset comes
	})
}

func TestOtherProgramsSocketsAreDialedOnlyForASYNThatIsUnexplained(t *testing.T) {
	inOwnNetwork(t, func() {
		listener, other := listenBriefly(t), listenBriefly(t)
		call := func(from int, to *loopback) {
			socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
			require.NoError(t, err)
			t.Cleanup(func() { unix.Close(socket) })
			require.NoError(t, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
			host := [4]byte{127, 0, 0, 1}
			require.NoError(t, unix.Bind(socket, &unix.SockaddrInet4{Port: from, Addr: host}))
			require.ErrorIs(t, unix.Connect(socket, &unix.SockaddrInet4{Port: to.Addr().(*net.TCPAddr).Port, Addr: host}), unix.EINPROGRESS)
		}
		server, err := (&net.ListenConfig{Control: sharePort}).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer server.Close()
		call(0, listener)
		call(0, other)
		call(server.Addr().(*net.TCPAddr).Port, other) // which is never dialed, since the server would answer
		for syns, want := range map[uint32]int{1: 1, 3: 2} {
			senders, err := listener.senders(syns)
			require.NoError(t, err)
			require.Len(t, senders, want)
		}
	})
}

// Such a caller's socket cannot be found, just as that of one in another network namespace.
func TestACallerWhoseSourceIsTranslatedIsAnsweredOrRefused(t *testing.T) {
	inOwnNetwork(t, func() {
		listener, front := redirected(t, "ip", "127.0.0.1", func(error) {})
		const rules = "add chain ip n post { type nat hook postrouting priority 100; }; add rule ip n post ct status dnat snat to 127.0.0.2"
		require.NoError(t, exec.Command("nft", rules).Run())
		var accepting errgroup.Group
		accepting.Go(func() error { _, err := listener.Accept(); return err })
		err := sayThrough(&net.Dialer{Timeout: answerWithin}, front, "mine")
		listener.Close()
		_ = accepting.Wait() // which the close may have ended
		openbug.Shows(t, "redirected-port-never-answers", func(t openbug.T) { require.False(t, os.IsTimeout(err)) })
	})
}

func TestALoopbackPortFindsARedirectedCallerWhosePortAnotherHasUsed(t *testing.T) {
	inOwnNetwork(t, func() {
		listener, front := redirected(t, "ip", "127.0.0.1", nil)
		ctx, cancel := context.WithCancel(t.Context())
		var calling errgroup.Group
		defer func() { cancel(); _ = calling.Wait() }() // its outcome is the listener's
		call := func(to net.Addr) outcome {
			calling.Go(func() error {
				dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: front.IP, Port: 30000}, Control: sharePort}
				conn, err := dialer.DialContext(ctx, "tcp", to.String())
				if err == nil {
					context.AfterFunc(ctx, func() { conn.Close() })
				}
				return err
			})
			next, err := listener.awaitOutcome()
			require.NoError(t, err)
			delete(listener.dialed, next.address)
			return next
		}
		first := call(listener.Addr())
		require.NoError(t, first.err)
		defer first.conn.Close()
		second := call(front) // NAT gives it another source port, since the first has its own
		openbug.Shows(t, "nat-caller-with-reused-port-hangs", func(t openbug.T) { require.NoError(t, second.err) })
	})
}
