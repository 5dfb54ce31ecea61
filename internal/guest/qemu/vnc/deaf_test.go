package vnc

import (
	"bytes"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAServerThatReadsNothingHoldsUpNoTurn(t *testing.T) {
	r := newRig(t)
	r.open()
	deaf, err := net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(t.TempDir(), "s")})
	require.NoError(t, err)
	defer deaf.Close()
	r.relay = NewRelay(&r.locks, func() (*net.UnixConn, error) { return net.DialUnix("unix", nil, deaf.Addr().(*net.UnixAddr)) })
	defer r.relay.hangUp()
	r.send(bytes.Repeat(encode(uint8(updateRequest), [9]byte{}), 50_000))
	r.turn()
	r.send(bytes.Repeat(encode(uint8(updateRequest), [9]byte{}), 50_000))
	r.turn()
	require.NotEmpty(t, r.input, "the rest waits in the connection")
}

func TestAServerThatIsLateIsNotHungUpOnBeforeItHasReadTheLastKeys(t *testing.T) {
	r := newRig(t)
	r.open()
	late, err := net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(t.TempDir(), "s")})
	require.NoError(t, err)
	defer late.Close()
	r.relay = NewRelay(&r.locks, func() (*net.UnixConn, error) { return net.DialUnix("unix", nil, late.Addr().(*net.UnixAddr)) })
	defer r.relay.hangUp()
	r.send(keyAt(0x1e, true))
	r.until(func() bool { return len(r.input) == 0 })
	r.ended = true
	r.turn()
	require.True(t, r.closed)
	r.relay.Sweep()

	server, err := late.AcceptUnix()
	require.NoError(t, err)
	defer server.Close()
	raw, err := server.SyscallConn()
	require.NoError(t, err)
	state := []unix.PollFd{{Events: unix.POLLRDHUP}}
	require.NoError(t, raw.Control(func(fd uintptr) {
		state[0].Fd = int32(fd)
		_, _ = unix.Poll(state, 0) // which a signal can fail only if nothing is ready
	}))
	require.Zero(t, state[0].Revents)

	require.NoError(t, server.SetDeadline(time.Now().Add(patience)))
	got := make([]byte, 1024)
	n, err := server.Read(got)
	require.NoError(t, err)
	require.True(t, bytes.HasSuffix(got[:n], keyAt(0x1e, true)))
	r.relay.Sweep()
	_, err = server.Read(got)
	require.ErrorIs(t, err, io.EOF)
}
