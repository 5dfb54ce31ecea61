//go:build external

package local

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// as calls f on a thread whose sockets are a user's. It needs root.
func as(user int, f func() error) error {
	var thread errgroup.Group
	thread.Go(func() error {
		runtime.LockOSThread() // so that it ends with the goroutine
		if err := unix.Setfsuid(user); err != nil {
			return err
		}
		return f()
	})
	return thread.Wait()
}

func TestALoopbackPortTakesNothingFromAnotherUser(t *testing.T) {
	const stranger, sudoer = 1001, 1002
	t.Setenv("SUDO_UID", "1002")
	var refusals []error
	listener, err := Listen(t.Context(), "127.0.0.1:0", func(err error) { refusals = append(refusals, err) })
	require.NoError(t, err)
	defer listener.Close()
	var saying errgroup.Group
	saying.Go(func() error {
		_ = as(stranger, func() error { return say(listener.Addr(), "theirs") }) // it may be done before the reset comes
		return as(sudoer, func() error { return say(listener.Addr(), "mine") })
	})
	require.Equal(t, "mine", hear(t, listener))
	require.NoError(t, saying.Wait())
	require.Len(t, refusals, 1)
	require.ErrorContains(t, refusals[0], "user 1001")
}
