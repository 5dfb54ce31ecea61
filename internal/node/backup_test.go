package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func TestABackupHasNoKeysHoweverTheirFolderIsNamed(t *testing.T) {
	t.Chdir(t.TempDir())
	for path, content := range map[string]string{
		site.LedgerPath("data"): "", "data/owner": "wanted",
		"data/etc/identity/node.key": "secret", "data/etc/authority/authority.key": "secret", "data/etc/client.toml": "secret", "data/node.key": "secret",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	for link, target := range map[string]string{"etc": "data/etc", "var": "data", "data/signer": "etc/authority"} {
		require.NoError(t, os.Symlink(target, link))
	}
	for data, etc := range map[string]string{"data": "etc", "var": "data/etc"} {
		file, err := os.Create(data + ".tar")
		require.NoError(t, err)
		require.NoError(t, Backup(t.Context(), config.Node{DataDir: data, Identity: etc + "/identity", Authority: etc + "/authority"}, file))
		require.NoError(t, file.Close())
		archive, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		require.Contains(t, string(archive), "wanted")
		require.NotContains(t, string(archive), "secret")
	}
}
