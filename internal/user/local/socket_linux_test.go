package local

import (
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADeadSocketIsReplacedAndNothingElseIs(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	first, err := Listen(t.Context(), path, nil)
	require.NoError(t, err)
	_, err = Listen(t.Context(), path, nil)
	require.ErrorIs(t, err, syscall.EADDRINUSE)

	first.(*net.UnixListener).SetUnlinkOnClose(false) // as when its process is killed
	require.NoError(t, first.Close())
	second, err := Listen(t.Context(), path, nil)
	require.NoError(t, err)
	require.NoError(t, second.Close())

	require.NoError(t, os.WriteFile(path, []byte("kept"), 0o600))
	_, err = Listen(t.Context(), path, nil)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
}

func TestADeadSocketIsReplacedWhileAnotherInItsFolderIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "s")
		require.NoError(t, syscall.Mknod(path, syscall.S_IFSOCK|0o600, 0))
		other, err := os.Open(filepath.Dir(path))
		require.NoError(t, err)
		defer other.Close()
		fd := int(other.Fd())
		require.NoError(t, syscall.Flock(fd, syscall.LOCK_EX))
		_, err = Listen(t.Context(), path, nil)
		require.ErrorIs(t, err, syscall.EADDRINUSE, "a lock that is kept hangs nothing")

		time.AfterFunc(time.Second, func() { _ = syscall.Flock(fd, syscall.LOCK_UN) })
		listener, err := Listen(t.Context(), path, nil)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	})
}
