//go:build long || external

package e2e

import (
	"archive/tar"
	"archive/zip"
	"errors"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// Each archive in backupDir has what some release's 'node backup' saved of each node of threeSites, while its desktop ran at south.
const backupDir = "testdata/backup"

func TestEveryStoredFormatOfABackupStillOpens(t *testing.T) {
	eachArchive(t, backupDir, recordBackups, openBackups)
}

func recordBackups(t *testing.T, file string) {
	w := emptyWorld(t)
	w.raise(testbed.Options{Sites: threeSites(), Loopback: true, Executable: *recordWith})
	image, content := storedDisk()
	w.must("image", "import", w.write("stored.raw", image), "--name", "stored", "--site", "south")
	w.createStored("alice", "ann", image, content)
	w.whole()

	require.NoFileExists(t, file)
	out, err := os.Create(file)
	require.NoError(t, err)
	defer out.Close()
	archive := zip.NewWriter(out)
	for _, node := range w.Nodes("") {
		saved := filepath.Join(t.TempDir(), "backup.tar")
		backUp := []string{"node", "backup", "--config", config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), node), saved}
		require.NoError(t, exec.CommandContext(t.Context(), *recordWith, backUp...).Run(), "give -record-with")
		in, err := os.Open(saved)
		require.NoError(t, err)
		for files := tar.NewReader(in); ; {
			header, err := files.Next()
			if errors.Is(err, io.EOF) {
				break
			}
			require.NoError(t, err)
			entry, err := archive.Create(path.Join(string(node), header.Name) + prose.Either(header.FileInfo().IsDir(), "/", ""))
			require.NoError(t, err)
			_, err = io.Copy(entry, files)
			require.NoError(t, err)
		}
		require.NoError(t, in.Close())
	}
	require.NoError(t, archive.Close())
}

func openBackups(t *testing.T, file string) {
	w, boot := unarchive(t, file)
	for _, site := range boot {
		site()
	}
	out := filepath.Join(w.dir, "alice.raw")
	w.eventually(func(c *assert.CollectT) { // the nodes' backups are of different moments, so the site asks for leave
		w.on(desk).run("site", "recover", string(south), "--yes", "--any-plan")
		assert.FileExists(c, out, w.on(desk).run("desktop", "export", "alice", out).stderr)
	})
	_, content := storedDisk()
	require.Equal(t, content, w.read(out))
	require.Equal(t, "ann", w.desktop("alice").show().GetUser())
	for _, node := range w.Nodes("") {
		require.NotRegexp(t, "damaged|corrupt|level=ERROR", w.log(node))
	}
}
