package testbed

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANewFolderTakesThePlaceOfThoseOfKilledClusters(t *testing.T) {
	parent := t.TempDir()
	running, err := claim(filepath.Join(parent, "demo-1"))
	require.NoError(t, err)
	defer func() { require.NoError(t, running.release()) }()
	kept := []string{"demo-1/lab-cluster", "demo-2/logs", "demo-mine/lab-cluster", "lab-cluster"}
	for _, path := range append(kept, "demo-3/lab-cluster") {
		require.NoError(t, os.MkdirAll(filepath.Join(parent, path), 0o700))
	}
	dir, err := NewDir(parent, "demo-")
	require.NoError(t, err)
	require.DirExists(t, dir)
	require.NoDirExists(t, filepath.Join(parent, "demo-3"))
	for _, path := range kept {
		require.DirExists(t, filepath.Join(parent, path))
	}
}
