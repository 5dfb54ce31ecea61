package vfs_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

func TestReadingAsksForNoRightToWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, vfs.WriteFile(vfs.OS, path, []byte("kept")))
	f, err := vfs.Reading.Open(path)
	require.NoError(t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte("lost"), 0)
	require.Error(t, err)
	data, err := vfs.ReadFile(vfs.Reading, path)
	require.NoError(t, err)
	require.Equal(t, "kept", string(data))
}
