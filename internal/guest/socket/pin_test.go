package socket

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPinnedSocketAnswersOnceItsFolderHasGone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "screen")
	listener, err := Listen(path)
	require.NoError(t, err)
	defer listener.Close()
	pin, err := NewPin(path)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Dir(path)))
	conn, err := pin.Dial()
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}
