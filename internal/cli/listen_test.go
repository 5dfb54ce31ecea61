package cli

import (
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADeadSocketIsReplacedAndNothingElseIs(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	first, err := listenLocally(t.Context(), path)
	require.NoError(t, err)
	_, err = listenLocally(t.Context(), path)
	require.ErrorIs(t, err, syscall.EADDRINUSE)

	first.(*net.UnixListener).SetUnlinkOnClose(false) // as when its process is killed
	require.NoError(t, first.Close())
	second, err := listenLocally(t.Context(), path)
	require.NoError(t, err)
	require.NoError(t, second.Close())

	require.NoError(t, os.WriteFile(path, []byte("kept"), 0o600))
	_, err = listenLocally(t.Context(), path)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
}
