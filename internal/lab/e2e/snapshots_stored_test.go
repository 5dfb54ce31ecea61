//go:build long || external

package e2e

import (
	"archive/zip"
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// album returns the folder of a node's snapshots of a desktop.
func (d *desktop) album(node cluster.Node) string {
	found, _ := filepath.Glob(filepath.Join(d.nodes[node].DataDir, snapshots.DirName, d.name+".*"))
	require.Len(d.t, found, 1)
	return found[0]
}

// takes returns the disk, once every node of the desktop's site has the snapshot.
func (m *mirror) takes(snapshot string) []byte {
	m.must("snapshot", "take", m.name, snapshot)
	m.eventually(func(c *assert.CollectT) {
		require.Subset(c, m.snapshots(c)[0].GetNodes(), []string{"north/1", "north/2", "north/3"})
	})
	return slices.Clone(m.want)
}

func TestSnapshotsComeBackFromBackupsAndAreExportedWithNoDaemon(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: []testbed.Site{{Name: north, Nodes: 3}, {Name: west, Nodes: 3}}, Loopback: true})
	here := w.on("north/1")
	m := w.idle("ann").open(baseImage(baseKey))
	m.scribble()
	first := m.takes("first")
	m.scribble()
	second := m.takes("second")
	m.scribble()
	backups := t.TempDir()
	do := func(verb string, node cluster.Node) {
		here.must("node", verb, filepath.Join(backups, filepath.Base(string(node))), "--config", config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), node))
	}
	for _, node := range w.Nodes(north) {
		do("backup", node)
	}
	restart := w.hit(w.Kill, w.Nodes(north)...)
	for _, node := range w.Nodes(north) {
		require.NoError(t, os.RemoveAll(w.nodes[node].DataDir))
		do("restore", node)
	}

	file := filepath.Join(w.dir, "first.raw")
	require.Regexp(t, `--snapshot(?s:.*)\ssecond .*\sfirst `, here.run("node", "export", m.album("north/2"), file).stderr)
	require.NoFileExists(t, file)
	require.Contains(t, here.must("node", "export", m.album("north/2"), file, "--snapshot", "first"), "it is snapshot first")
	require.True(t, bytes.Equal(first, w.read(file)))

	restart()
	w.eventually(func(c *assert.CollectT) {
		here.run("site", "recover", string(north), "--yes", "--any-plan") // which is refused until the site has started
		said := here.run("snapshot", "rollback", "ann", "second")
		assert.Contains(c, said.stdout, "To undo that", said.stderr)
	})
	m.reopen(second)
	for _, node := range w.Nodes(north) {
		require.NotContains(t, w.log(node), "damaged")
	}
}

func TestScrubbingRepairsASnapshotThatNobodyReads(t *testing.T) {
	w := brisk(t)
	m := w.idle("rob").open(baseImage(baseKey))
	old := slices.Clone(m.writeSecret(3))
	first := m.takes("first")
	m.writeSecret(3)
	segment, file := filepath.Join(m.album("north/3"), "1"), filepath.Join(w.dir, "first.raw")
	w.flip(segment, bytes.Index(w.read(segment), old))
	w.eventually(func(c *assert.CollectT) {
		require.Contains(c, w.log("north/3"), "snapshots is damaged")
		require.NoError(c, os.RemoveAll(file))
		w.on("north/3").run("node", "export", m.album("north/3"), file, "--snapshot", "first")
		got, _ := os.ReadFile(file)
		require.True(c, bytes.Equal(first, got))
	})
}

// Each archive in albumDir has one node's folder of a desktop's snapshots, and no ledger. The image and the disk are storedDisk's.
const albumDir = "testdata/snapshots/albums"

func TestEveryStoredFormatOfSnapshotsStillOpens(t *testing.T) {
	eachArchive(t, albumDir, recordAlbum, openAlbum)
}

func recordAlbum(t *testing.T, file string) {
	w := emptyWorld(t)
	w.raise(testbed.Options{Sites: threeSites(), Loopback: true, Executable: *recordWith})
	image, content := storedDisk()
	w.must("image", "import", w.write("stored.raw", image), "--name", "stored", "--site", "south")
	m := w.createStored("alice", "ann", image, content)
	m.recordSnapshots()
	w.hit(w.Kill, w.Nodes("")...)

	require.NoFileExists(t, file)
	out, err := os.Create(file)
	require.NoError(t, err)
	defer out.Close()
	archive := zip.NewWriter(out)
	require.NoError(t, archive.AddFS(os.DirFS(filepath.Dir(m.album("south/1")))))
	require.NoError(t, archive.Close())
}

// recordSnapshots leaves the disk as it was. The snapshot "before" has that, and an undo has it with its first two blocks swapped.
func (m *mirror) recordSnapshots() {
	m.must("snapshot", "take", m.name, "before")
	require.NoError(m.t, m.device.WriteAt(m.soon(), swapped(m.want)[:2*page.Size], 0))
	m.rollBack(m.on(desk), "before", m.want)
	m.eventually(func(c *assert.CollectT) {
		for _, s := range m.snapshots(c) {
			require.Subset(c, s.GetNodes(), []string{"south/1", "south/2", "south/3"})
		}
	})
}

func swapped(disk []byte) []byte {
	return slices.Concat(page.At(disk, 1), page.At(disk, 0), disk[2*page.Size:])
}

func openAlbum(t *testing.T, file string) {
	archive, err := zip.OpenReader(file)
	require.NoError(t, err)
	defer archive.Close()
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(dir, snapshots.DirName), archive))
	albums, _ := filepath.Glob(filepath.Join(dir, snapshots.DirName, "alice.*"))
	require.Len(t, albums, 1)
	folder, err := snapshots.OpenFolder(vfs.Reading, albums[0])
	require.NoError(t, err)
	require.Len(t, folder.Snapshots, 2)

	image, content := storedDisk()
	base := filepath.Join(dir, "stored.raw")
	require.NoError(t, os.WriteFile(base, image, 0o600))
	for i, want := range [][]byte{swapped(content), content} {
		snap := folder.Snapshots[i]
		require.Equal(t, []any{[]snapshots.Kind{snapshots.Undo, snapshots.Named}[i], "ann", "admin"}, []any{snap.Kind, snap.User, snap.By.Name})
		out := filepath.Join(dir, snap.Name)
		said, err := driftdesk(t.Context(), "", "node", "export", albums[0], out, "--snapshot", snap.Name, "--image", base).CombinedOutput()
		require.NoError(t, err, "%s", said)
		got, err := os.ReadFile(out)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}
