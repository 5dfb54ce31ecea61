//go:build external

package cli

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestAKeyThatRootRestoresIsTheDaemons(t *testing.T) {
	const daemon = 4321
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	must := func(args ...string) {
		root := newRootCommand()
		root.SetArgs(append(args, "--config", in("node.toml")))
		root.SetOut(t.Output())
		require.NoError(t, root.ExecuteContext(t.Context()))
	}
	require.NoError(t, os.WriteFile(in("passphrase"), []byte("long enough for a backup"), 0o600))
	must("init", "north/1", "--address", "127.0.0.1", "--data-dir", in("data"), "--client", in("admin.toml"))
	must("key", "backup", "--out", in("backup"), "--passphrase-file", in("passphrase"))
	node, err := config.Load(in("node.toml"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(node.Authority))
	require.NoError(t, os.Chown(node.Identity, daemon, daemon))

	must("key", "restore", in("backup"), "--passphrase-file", in("passphrase"))
	_, err = pki.LoadAuthority(node.Authority)
	require.NoError(t, err)
	require.NoError(t, filepath.Walk(node.Authority, func(path string, info os.FileInfo, err error) error {
		require.EqualValues(t, daemon, info.Sys().(*syscall.Stat_t).Uid, path)
		return err
	}))
}
