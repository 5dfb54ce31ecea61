package node

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/inventory"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/storage/mark"
)

const desktopsFolder = "desktops/ann.1"

// backedUp returns the nodes of a site, and a backup of the first.
func backedUp(t *testing.T) (nodes []config.Node, archive []byte) {
	dir := t.TempDir()
	var local []config.LocalNode
	for _, name := range []cluster.Node{"a/1", "a/2", "a/3"} {
		n := config.LocalNode{Address: "127.0.0.1:740" + string(name[2:]), API: "127.0.0.1:750" + string(name[2:])}
		n.Name = name
		local = append(local, n)
	}
	require.NoError(t, config.WriteLocalCluster(dir, local))
	for _, n := range local {
		cfg, err := config.Load(config.LocalNodePath(dir, n.Name))
		require.NoError(t, err)
		nodes = append(nodes, cfg)
	}
	cfg := nodes[0]
	identity, err := pki.LoadIdentity(cfg.Identity)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Join(cfg.DataDir, desktopsFolder), 0o700))
	require.NoError(t, writeOwner(filepath.Join(cfg.DataDir, ownerFile), ownerName(cfg.Name, identity)))
	for name, content := range map[string]string{"ledger": "", witnessFile: "1", desktopsFolder + "/label": "ann's"} {
		require.NoError(t, os.WriteFile(filepath.Join(cfg.DataDir, name), []byte(content), 0o600))
	}
	file, err := os.Create(filepath.Join(dir, "backup.tar"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, Backup(t.Context(), cfg, file))
	archive, err = os.ReadFile(file.Name())
	require.NoError(t, err)
	return nodes, archive
}

func requireAnnounced(t *testing.T, cfg config.Node) {
	require.NoFileExists(t, filepath.Join(cfg.DataDir, witnessFile))
	path := filepath.Join(cfg.DataDir, desktopsFolder, "imprint")
	imprint, err := os.ReadFile(path)
	require.NoError(t, err)
	require.False(t, mark.ReadImprint(imprint).Fits(vfs.OS, path))
}

func TestARestoreNeedsAnEmptyFolderThatNoDaemonUses(t *testing.T) {
	nodes, archive := backedUp(t)
	cfg := nodes[0]
	require.ErrorContains(t, Restore(t.Context(), cfg, bytes.NewReader(archive)), "is not empty")
	require.NoError(t, os.RemoveAll(cfg.DataDir))
	require.NoError(t, os.MkdirAll(filepath.Join(cfg.DataDir, "lost+found"), 0o700))

	daemon, err := lockDataFolder(cfg.DataDir)
	require.NoError(t, err)
	require.ErrorContains(t, Restore(t.Context(), cfg, bytes.NewReader(archive)), "another daemon")
	require.ErrorContains(t, AnnounceRestore(cfg), "another daemon")
	require.NoError(t, daemon.Close())

	require.NoError(t, Restore(t.Context(), cfg, bytes.NewReader(archive)))
	label, err := os.ReadFile(filepath.Join(cfg.DataDir, desktopsFolder, "label"))
	require.NoError(t, err)
	require.Equal(t, "ann's", string(label))
	requireAnnounced(t, cfg)
}

func TestABackupThatIsRefusedLeavesTheFolderEmpty(t *testing.T) {
	nodes, archive := backedUp(t)
	refuses := func(cfg config.Node, archive []byte, reason string) {
		require.ErrorContains(t, Restore(t.Context(), cfg, bytes.NewReader(archive)), reason, len(archive))
		left, err := os.ReadDir(cfg.DataDir)
		require.NoError(t, err)
		require.Empty(t, left)
	}
	refuses(nodes[1], archive, "is of node a/1")
	require.NoError(t, os.RemoveAll(nodes[0].DataDir))
	for length := 0; length < len(archive); length += 256 {
		refuses(nodes[0], archive[:length], "damaged")
	}
	// A copy that is interrupted after it has set its file's size ends in zeros, which between two entries look like the end.
	for _, name := range []string{"owner", witnessFile} {
		start := bytes.Index(archive, []byte(name+"\x00"))
		refuses(nodes[0], append(archive[:start:start], make([]byte, len(archive)-start)...), "damaged")
	}
}

func TestASnapshotIsAnnouncedInPlace(t *testing.T) {
	nodes, _ := backedUp(t)
	require.ErrorContains(t, AnnounceRestore(nodes[1]), "has no ledger")
	saves := inventory.Saves.In(nodes[0].DataDir)
	require.NoError(t, os.MkdirAll(saves, 0o700))
	require.NoError(t, AnnounceRestore(nodes[0]))
	require.NoDirExists(t, saves, "one of them may have woken since")
	requireAnnounced(t, nodes[0])
	has, fits := copies.Imprinted(vfs.OS, nodes[0].Identity)
	require.True(t, has && !fits, "the roster may have gone back too")
}
