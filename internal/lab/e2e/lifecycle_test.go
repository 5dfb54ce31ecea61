//go:build long || external

package e2e

import (
	"bytes"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func TestAnImportSaysWhatItReplacesAndKeepsAGoodImageFromAFileThatIsNoDisk(t *testing.T) {
	w := onLoopback(t)
	sh, list := w.on("north/1"), w.must("image", "list")
	page, fragment := w.write("page", []byte("<html>Not found</html>")), w.write("fragment", make([]byte, 5000))
	require.Contains(t, sh.fails(failed, "image", "import", page, "--name", "base"), "a web page")
	require.Contains(t, sh.fails(refused, "image", "import", fragment, "--name", "base"), "may not be a disk")
	require.Equal(t, list, w.must("image", "list"))

	said := sh.run("image", "import", fragment, "--name", "base", "--format", "raw").stderr
	require.Contains(t, said, "grows from 5000 to 8192 bytes")
	require.NotEqual(t, list, w.must("image", "list"))
	undo := regexp.MustCompile(`to go back, run 'driftdesk (.*)'`).FindStringSubmatch(said)
	require.NotNil(t, undo, said)
	sh.must(strings.Fields(undo[1])...)
	require.Equal(t, list, w.must("image", "list"))
}

func TestADesktopFromImportToDelete(t *testing.T) {
	w := onLoopback(t)
	sh := w.on("north/1")
	office := baseImage(baseKey)
	copy(office[baseBytes-100:], bytes.Repeat([]byte("office"), 5000))
	image := decode(sh, new(apiv1.Image), "image", "import", w.write("office.raw", office), "--name", "office", "--on", "base")
	require.Len(t, image.GetLayers(), 2)
	w.must("image", "stack", image.GetLayers()[0], image.GetLayers()[1], "--name", "office", "--site", "south")
	require.Len(t, decode(sh, new(apiv1.ListImagesResponse), "image", "list").GetImages(), 3)

	create := []string{"desktop", "create", "alice", "--image", "office", "--site", "south", "--memory", "1MiB", "--workload", "off"}
	created := decode(sh, new(apiv1.Desktop), create...)
	require.Equal(t, image.GetLayers(), created.GetLayers())
	require.Len(t, created.GetReplicas(), 3)
	require.Contains(t, w.fails(refused, create...), "alice already exists")
	for _, node := range w.Nodes("") {
		shown := decode(w.on(node), new(apiv1.Desktop), "desktop", "show", "alice")
		require.Equal(t, created.GetHost(), shown.GetHost(), "asked at %s", node)
		require.Equal(t, apiv1.DesktopState_DESKTOP_STATE_RUNNING, shown.GetState(), "asked at %s", node)
	}
	require.Regexp(t, `alice +running +south`, w.must("desktop", "list"))

	disk := w.desktop("alice").open(office)
	disk.scribble()
	require.Contains(t, w.must("desktop", "stop", "alice"), "alice is stopped")
	disk.compare()
	require.Contains(t, w.must("desktop", "start", "alice"), "alice is running")
	disk.compare()
	started := disk.show()
	require.Greater(t, started.GetEpoch(), created.GetEpoch())

	w.must("desktop", "delete", "alice", "--keep", "0")
	require.Error(t, disk.device.WriteAt(w.soon(), []byte{1}, 0))
	require.Contains(t, w.fails(refused, "desktop", "show", "alice"), "alice")
	require.NotContains(t, w.must("desktop", "list"), "alice")
	w.eventually(func(c *assert.CollectT) { assert.Empty(c, w.stored(south, "alice")) })

	again := w.idle("alice")
	require.Greater(t, again.show().GetEpoch(), started.GetEpoch())
	again.open(baseImage(baseKey)).compare()
}

// stored returns the folders that a site's nodes keep for a desktop.
func (w *world) stored(site cluster.Site, name string) (folders []string) {
	for _, node := range w.Nodes(site) {
		found, _ := filepath.Glob(filepath.Join(w.nodes[node].DataDir, "desktops", name+".*"))
		folders = append(folders, found...)
	}
	return folders
}

func TestAWrongTokenIsRefused(t *testing.T) {
	w := onLoopback(t)
	d := w.idle("alice")
	other := t.TempDir()
	var nodes []config.LocalNode
	for _, node := range w.Nodes(north) {
		nodes = append(nodes, config.LocalNode{Node: config.Node{Name: node}, Address: w.nodes[node].Listen, API: w.nodes[node].APIListen})
	}
	require.NoError(t, config.WriteLocalCluster(other, nodes))
	stranger, err := config.LoadClient(config.LocalClientPath(other))
	require.NoError(t, err)

	sh := w.on(desk)
	for _, sh.client.Token = range []string{"nonsense", w.admin.Token[:len(w.admin.Token)-4], stranger.Token} {
		for _, args := range [][]string{{"status"}, {"desktop", "delete", "alice"}, {"move", "watch", "alice"}, {"disk", "serve", "alice"}} {
			require.Contains(t, sh.fails(refused, args...), "token")
		}
	}
	require.Equal(t, apiv1.DesktopState_DESKTOP_STATE_RUNNING, d.show().GetState())
}

func TestDataFilesArePrivate(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	move(d, south)
	files := 0
	for _, node := range w.nodes {
		for _, root := range []string{node.DataDir, node.RunDir, node.Identity} {
			require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, _ error) error {
				if info, err := entry.Info(); err == nil { // the node removes files as it runs
					assert.Zero(t, info.Mode().Perm()&0o077, "%s has mode %v", path, info.Mode())
					files++
				}
				return nil
			}))
		}
	}
	require.NotEmpty(t, w.stored(south, "alice"))
	require.Greater(t, files, 50)
}
