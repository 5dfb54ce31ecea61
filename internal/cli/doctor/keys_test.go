package doctor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

func TestKeysInsideTheDataFolderAreFoundThroughALink(t *testing.T) {
	volume, link := t.TempDir(), filepath.Join(t.TempDir(), "driftdesk")
	for _, dir := range []string{"etc/identity", "data"} {
		require.NoError(t, os.MkdirAll(filepath.Join(volume, dir), 0o700))
	}
	require.NoError(t, os.Symlink(filepath.Join(volume, "etc"), link))
	node := config.Node{DataDir: volume, Identity: filepath.Join(link, "identity"), Authority: filepath.Join(link, "none")}
	require.Len(t, keysApart(t.Context(), node), 1)
	node.DataDir = filepath.Join(volume, "data")
	require.Empty(t, keysApart(t.Context(), node))
}
