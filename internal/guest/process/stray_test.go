package process

import (
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestAGuestThatHangsThroughItsDaemonsRestartIsNotKilled(t *testing.T) {
	dir := t.TempDir()
	child, err := Spawn(dir, hangs, nil)
	require.NoError(t, err)
	require.Nil(t, straggler(dir, slog.New(slog.DiscardHandler), nil)(t.Context(), 50*time.Millisecond))
	require.NoError(t, child.Signal(syscall.SIGTERM))
	end, err := child.Wait()
	require.NoError(t, err)
	openbug.Shows(t, "straggler-holds-reboots", func(t openbug.T) {
		require.Equal(t, syscall.SIGTERM, end.Sys().(syscall.WaitStatus).Signal(), "its daemon had killed it")
	})
}
