//go:build long || external

package e2e

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// Each archive in asideDir is as those in storedDir, of a cluster whose south has been restored to before its desktop's last write.
// The desktop has then moved to west, which has set aside the checkpoint that has the write.
const asideDir = "testdata/aside"

func TestEveryStoredFormatOfACopySetAsideStillOpens(t *testing.T) {
	eachArchive(t, asideDir, recordAside, openAside)
}

// undoneDisk returns the disk as the checkpoint has it.
func undoneDisk() []byte {
	_, disk := storedDisk()
	copy(disk[30*page.Size:], "a write that a restore has undone")
	return disk
}

const setAsideAlarm = "has set aside copies of disks that may be later.*alice"

func recordAside(t *testing.T, file string) {
	w := emptyWorld(t)
	w.raise(testbed.Options{Sites: threeSites(), Loopback: true, Executable: *recordWith})
	image, content := storedDisk()
	w.must("image", "import", w.write("stored.raw", image), "--name", "stored", "--site", "south")
	disk := w.createStored("alice", "ann", image, content)
	w.whole()
	for _, node := range w.Nodes(south) {
		require.NoError(t, w.Snapshot(node))
	}
	require.NoError(t, disk.device.WriteAt(w.soon(), page.At(undoneDisk(), 30), 30*page.Size))
	written := time.Now()
	w.must("prepare", "alice", string(west))
	disk.checkpointed(west, written)

	w.hit(w.Rollback, w.Nodes(south)...)()
	w.alarm(south, "stopped since a restore")
	w.must("desktop", "start", "alice")
	w.eventually(func(c *assert.CollectT) {
		assert.Contains(c, w.on(desk).run("desktop", "list", "--site", "south", "--retry-for", "0s").stdout, "running")
	})
	w.must("move", "alice", string(west))
	w.alarm(west, setAsideAlarm)
	w.hit(w.Kill, slices.Concat(w.Nodes(north), w.Nodes(south), w.Nodes(west))...)
	w.archive(file)
}

func openAside(t *testing.T, file string) {
	w, boot := unarchive(t, file)
	for _, site := range boot {
		site()
	}
	w.alarm(west, setAsideAlarm)
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, `alice +west/\d +later`, w.on(desk).run("desktop", "deleted").stdout)
	})
	_, content := storedDisk()
	w.desktop("alice").open(content).compare()

	var exported int
	for _, node := range w.Nodes(west) {
		for _, folder := range w.list(node, "aside") {
			out := filepath.Join(t.TempDir(), "alice.raw")
			w.must("node", "export", folder, out)
			require.Equal(t, undoneDisk(), w.read(out))
			exported++
		}
	}
	require.Positive(t, exported)
}
