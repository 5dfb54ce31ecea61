package process

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest"
)

func TestAGuestThatHangsIsNamedAndIsKilledOnlyOnceItIsGivenUp(t *testing.T) {
	for _, want := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		dir := t.TempDir()
		child, err := Spawn(dir, hangs, struct{ Config guest.Config }{guest.Config{Desktop: "alice"}})
		require.NoError(t, err)
		require.Eventually(t, func() bool { return desktopOf(dir) != "" }, 30*time.Second, time.Millisecond) // as its exec ends
		s := straggler(dir, slog.New(slog.DiscardHandler), nil)
		require.Equal(t, "alice", s.Desktop)

		daemon, stop := context.WithCancel(t.Context())
		giveUp := make(chan struct{})
		if want == syscall.SIGKILL {
			close(giveUp)
		} else {
			stop()
		}
		require.Nil(t, s.Await(daemon, giveUp))
		stop()
		require.NoError(t, child.Signal(syscall.SIGTERM))
		end, err := child.Wait()
		require.NoError(t, err)
		require.Equal(t, want, end.Sys().(syscall.WaitStatus).Signal())
	}
}
