//go:build external

package local

import (
	"fmt"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// It needs root and nft.
func TestALoopbackPortFindsACallerThatWasRedirectedToIt(t *testing.T) {
	runtime.LockOSThread() // so that its namespace ends with the test
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	require.NoError(t, exec.Command("ip", "link", "set", "lo", "up").Run())
	listener := listenBriefly(t)
	rules := fmt.Sprint("add table ip n; add chain ip n out { type nat hook output priority -100; }; add rule ip n out tcp dport 80 dnat to ", listener.Addr())
	require.NoError(t, exec.Command("nft", rules).Run())
	client, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	defer unix.Close(client)
	require.ErrorIs(t, unix.Connect(client, &unix.SockaddrInet4{Port: 80, Addr: [4]byte{127, 0, 0, 1}}), unix.EINPROGRESS)
	require.NoError(t, listener.findCallers())
	openbug.Shows(t, "redirected-port-never-answers", func(t openbug.T) { require.Len(t, listener.waiting, 1) })
}
