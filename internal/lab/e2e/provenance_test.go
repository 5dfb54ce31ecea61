//go:build long || external

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/storage/mark"
)

func TestARestoredNodeErasesAPrivateLayerAgain(t *testing.T) {
	w := onLoopback(t)
	disk := baseImage(baseKey)
	imported := secret(disk, 7)
	w.must("desktop", "import", "alice", w.write("alice.raw", disk), "--on", "base", "--site", "north", "--memory", "1MiB", "--workload", "off")
	w.eventually(func(c *assert.CollectT) { assert.Equal(c, w.Nodes(north), w.having("", imported)) })
	require.NoError(t, w.Snapshot("north/2"))
	erased := func(c *assert.CollectT) { assert.Empty(c, w.having("", imported)) }
	w.must("desktop", "delete", "alice", "--keep", "0")
	w.eventually(erased)
	w.eventually(func(c *assert.CollectT) { assert.Contains(c, w.must("events", "--subject", "alice"), "desktop.erased") })

	w.hit(w.Rollback, "north/2")()
	w.eventually(erased)
}

func TestADesktopWaitsForAnOperatorOnceTwoDisksAreRestored(t *testing.T) {
	w := onLoopback(t)
	w.idle("alice").open(baseImage(baseKey)).scribble()
	restored := w.Nodes(north)[:2]
	for _, node := range restored {
		w.eventually(func(c *assert.CollectT) {
			labels, _ := filepath.Glob(filepath.Join(w.nodes[node].DataDir, "desktops", "alice.*", "label")) // which follows the imprint
			assert.NotEmpty(c, labels)
		})
		require.NoError(t, w.Snapshot(node))
	}
	third := w.hit(w.Kill, "north/3")
	w.hit(w.Rollback, restored...)()
	third()
	w.alarm(north, "a failover is stuck.*site recover north.*alice")
	assert.Contains(t, w.on("north/3").must("site", "recover", "north", "--yes", "--any-plan"), "lose any acknowledged write")
	w.alarm(north, "may lack acknowledged writes.*alice")
	w.must("move", "alice", "south")
	w.alarm(north, "may lack acknowledged writes.*alice")
}

func TestAChangeOfOwnerDoesNotMakeALaterPowerCutPassForARestore(t *testing.T) {
	w := onLoopback(t)
	w.idle("alice").open(baseImage(baseKey)).scribble()
	var imprints []string
	for _, node := range w.Nodes(north) {
		w.eventually(func(c *assert.CollectT) {
			labels, _ := filepath.Glob(filepath.Join(w.nodes[node].DataDir, "desktops", "alice.*", "label"))
			require.Len(c, labels, 1)
			imprints = append(imprints, filepath.Join(filepath.Dir(labels[0]), "imprint"))
		})
	}
	for _, path := range imprints {
		was := w.read(path)
		w.eventually(func(c *assert.CollectT) { // the first may come too soon after the imprint to count
			require.NoError(c, os.Chown(path, os.Getuid(), os.Getgid()))
			assert.NotEqual(c, was, w.read(path))
		})
		w.eventually(func(c *assert.CollectT) { assert.True(c, mark.ReadImprint(w.read(path)).Fits(vfs.OS, path)) })
	}
	w.hit(w.Kill, w.Nodes(north)...)()
	w.whole()
	w.eventually(func(c *assert.CollectT) { assert.Contains(c, w.must("events", "--subject", "alice"), "disk.trusted") })
}

func TestANonVoterThatStaysOnWhileTheVotersAreRestoredBeginsAgain(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: []testbed.Site{{Name: north, Nodes: 4}, {Name: west, Nodes: 3}}, Loopback: true})
	w.whole()
	voters, other := w.Nodes(north)[:3], w.Nodes(north)[3]
	for _, node := range voters {
		require.NoError(t, w.Snapshot(node))
	}
	for range 10 {
		w.on(other).must("moves", "pause", "--site", "north")
		w.on(other).must("moves", "resume", "--site", "north")
	}
	w.hit(w.Rollback, voters...)()
	w.eventually(func(c *assert.CollectT) { assert.Contains(c, w.log(other), "the daemon starts again") })
	w.whole()
}
