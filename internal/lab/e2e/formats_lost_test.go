//go:build long || external

package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// Each archive in lostDir is as those in storedDir, of a cluster that has declared west lost, and waited out its lease. South has the checkpoints of its desktop.
const lostDir = "testdata/lost"

func TestEveryStoredFormatOfALostSiteStillOpens(t *testing.T) {
	eachArchive(t, lostDir, recordLost, openLost)
}

func recordLost(t *testing.T, file string) {
	w := emptyWorld(t)
	w.raise(testbed.Options{Sites: threeSites(), Loopback: true, Executable: *recordWith})
	image, content := storedDisk()
	w.must("image", "import", w.write("stored.raw", image), "--name", "stored", "--site", "south")
	d, began := w.createStored("alice", "ann", image, content).desktop, time.Now()
	move(d, west)
	d.checkpointed(south, began)
	wake := w.hit(w.Pause, w.Nodes(west)...)
	w.on("north/1").must("site", "declare-lost", "west", "--switched-off", "--yes", "--any-plan")
	wake()
	w.threeQuit("declared this node's site lost")
	for _, node := range slices.Concat(w.Nodes(north), w.Nodes(south)) { // or opening the archive would begin the wait for west's lease again
		require.Eventually(t, func() bool {
			repeated := w.on(node).run("site", "declare-lost", "west", "--switched-off", "--yes", "--any-plan")
			return repeated.code == 0 && !strings.Contains(repeated.stdout, "run out")
		}, 3*patience, poll, "west is fenced at %s", node)
	}
	w.hit(w.Kill, slices.Concat(w.Nodes(north), w.Nodes(south))...)
	w.archive(file)
}

func openLost(t *testing.T, file string) {
	w, boot := unarchive(t, file)
	boot[west]() // while no other site can tell it
	w.threeQuit("lost says so")
	boot[north]()
	boot[south]()

	shell := w.on("north/1")
	w.api = w.at("north/1")
	d := w.desktop("alice")
	d.checkpointed(south, time.Time{})
	w.eventually(func(c *assert.CollectT) { assert.Zero(c, shell.run("desktop", "recover", "alice").code) }) // north may be the last to start
	require.Regexp(t, "alice +running +south/", shell.must("desktop", "recover", "alice", "--yes", "--any-plan"))
	require.Equal(t, "ann", d.show().GetUser())
	_, content := storedDisk()
	d.open(content).compare()
	for _, node := range w.Nodes(south) {
		require.NotRegexp(t, "damaged|corrupt|level=ERROR", w.log(node))
	}
}
