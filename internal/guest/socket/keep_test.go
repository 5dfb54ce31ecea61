package socket

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAKeptSocketComesBackWhenItsFolderIsRemoved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disks")
	listener, err := Keep(path)
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, os.RemoveAll(filepath.Dir(path)))
	accepted := make(chan error, 1)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			conn.Close()
		}
		accepted <- err
	}()
	require.Eventually(t, func() bool {
		conn, err := Dial(t.Context(), path)
		return err == nil && conn.Close() == nil
	}, time.Minute, time.Millisecond)
	require.NoError(t, <-accepted)
}
