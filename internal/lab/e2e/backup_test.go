//go:build external

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func TestASiteIsRestoredFromBackupsOfItsRunningNodes(t *testing.T) {
	w := twoSites(t)
	disk := w.idle("alice").open(baseImage(baseKey))
	disk.scribble()
	archives := map[cluster.Node]string{}
	for _, name := range w.Nodes(north) {
		archives[name] = filepath.Join(t.TempDir(), "backup.tar")
		backUp := []string{"node", "backup", "--config", config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), name)}
		w.must(append(backUp, archives[name])...)
		require.Contains(t, w.on(desk).run(append(backUp, filepath.Join(w.nodes[name].DataDir, "backup.tar"))...).stderr, "inside the data folder")
	}

	restart := w.hit(w.Kill, w.Nodes(north)...)
	for name, archive := range archives {
		dir := w.nodes[name].DataDir
		restore := []string{"node", "restore", archive, "--config", config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), name)}
		require.Contains(t, w.on(desk).run(restore...).stderr, "is not empty")
		require.NoError(t, os.RemoveAll(dir))
		require.NoError(t, os.Mkdir(dir, 0o700))
		if name != w.Nodes(north)[0] {
			w.must(restore...)
			continue
		}
		said, err := exec.CommandContext(t.Context(), "tar", "-xf", archive, "-C", dir).CombinedOutput()
		require.NoError(t, err, "%s", said)
	}
	restart()
	file := filepath.Join(w.dir, "alice.raw")
	w.eventually(func(c *assert.CollectT) {
		w.on(desk).run("site", "recover", string(north), "--yes", "--any-plan") // which is refused until the site has started
		assert.FileExists(c, file, w.on(desk).run("desktop", "export", "alice", file).stderr)
	})
	require.Equal(t, disk.want, w.read(file))
	for name := range archives {
		aside, err := os.ReadDir(filepath.Join(w.nodes[name].DataDir, "aside"))
		require.NoError(t, err)
		require.Empty(t, aside)
	}
}
