package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExportReplacesNoFileThatAppearsMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disk.raw")
	for _, content := range []string{"first", "second"} {
		require.NoError(t, os.WriteFile(path+content, []byte(content), 0o600))
	}
	require.NoError(t, publish(path+"first", path))
	require.ErrorContains(t, publish(path+"second", path), "already exists")
	kept, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first", string(kept))
}
