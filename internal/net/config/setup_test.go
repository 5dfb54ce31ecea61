package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The folders are as on an encrypted volume, with /etc/driftdesk linked into it.
func TestANodesKeysMayNotLieInsideItsDataFolder(t *testing.T) {
	volume, etc := t.TempDir(), filepath.Join(t.TempDir(), "driftdesk")
	require.NoError(t, os.Mkdir(filepath.Join(volume, "etc"), 0o700))
	require.NoError(t, os.Symlink(filepath.Join(volume, "etc"), etc))
	n := LocalNode{Node: Node{Name: "a/1", DataDir: volume}, Address: "127.0.0.1:7400", API: "127.0.0.1:7401"}

	_, err := n.Prepare(filepath.Join(etc, "node.toml"))
	require.ErrorContains(t, err, "give --data-dir "+filepath.Join(volume, "data"))
	require.NoDirExists(t, filepath.Join(etc, identityDir))

	n.DataDir = filepath.Join(volume, "data")
	_, err = n.Prepare(filepath.Join(etc, "node.toml"))
	require.NoError(t, err)
}
