package standin

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
)

// peerOf returns the process that answers on a socket.
func peerOf(t *testing.T, dir string) int {
	conn, err := socket.Dial(t.Context(), filepath.Join(dir, process.SocketName))
	require.NoError(t, err)
	defer conn.Close()
	file, err := conn.File()
	require.NoError(t, err)
	defer file.Close()
	peer, err := unix.GetsockoptUcred(int(file.Fd()), unix.SOL_SOCKET, unix.SO_PEERCRED)
	require.NoError(t, err)
	return int(peer.Pid)
}

func TestTenantsOfOneProcessLiveAndEndApart(t *testing.T) {
	t.Setenv(ShareVariable, "1")
	r := observed(t, process.TrackAuto, MaxShared, "overlay_mib = 1\nhot_mib = 0.25\ndirty_mib_s = 1")
	a, b, c := r.create("a"), r.create("b"), r.create("c")
	pid := peerOf(t, filepath.Join(r.options.Dir, "a"))
	require.NotEqual(t, os.Getpid(), pid)
	t.Cleanup(func() { _ = unix.Kill(pid, unix.SIGKILL) })
	require.Equal(t, pid, peerOf(t, filepath.Join(r.options.Dir, "b")))

	run(a, 1)
	run(b, 1)
	r.next(a, probe.Ready)
	r.next(b, probe.Ready)
	a.Lease(clock.Now().Add(time.Millisecond))
	require.True(t, r.next(a, probe.Stopped).LeaseExpired)
	a.Kill()
	r.next(a, probe.Gone)
	require.NoError(t, a.Close())
	c.Retire()
	<-c.Done()
	require.NoError(t, c.Close())

	require.NoError(t, b.Close())
	b = r.readopt()
	r.pause(b)
	require.False(t, r.next(b, probe.Stopped).LeaseExpired, "it ran until it was paused")
	require.NoError(t, unix.Kill(pid, unix.SIGKILL))
	<-b.Done()
}
