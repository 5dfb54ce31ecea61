//go:build long || external

package e2e

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// hangLayer makes the nodes hang as they open a layer, until thaw is called.
func (w *world) hangLayer(layer string, nodes ...cluster.Node) (thaw func()) {
	for _, node := range nodes {
		require.NoError(w.t, unix.Mkfifo(w.layerFile(node, layer), 0o600))
	}
	return func() {
		for _, node := range nodes {
			pipe, err := os.OpenFile(w.layerFile(node, layer), os.O_RDWR, 0)
			require.NoError(w.t, err)
			require.NoError(w.t, os.Remove(pipe.Name()))
			w.t.Cleanup(func() { pipe.Close() })
		}
	}
}

func TestImportsUnderFaults(t *testing.T) {
	w := onLoopback(t)
	known := func(w *world, name string) (stalledDisk, string) {
		content := noise(mib)
		return stalledDisk{content, func() {}}, w.imports(south, name, content)
	}
	w.each("one that gets no second copy is erased", func(w *world) {
		disk, layer := known(w, "first")
		for _, node := range w.others("north/1") {
			require.NoError(w.t, os.Mkdir(w.layerFile(node, layer)+".partial", 0o700))
		}
		ctx, interrupt := context.WithCancel(w.soon())
		failed, api := make(chan error, 1), w.at("north/1")
		go func() {
			_, err := api.ImportPrivate(ctx, "private", "", disk)
			failed <- err
		}()
		w.eventually(func(c *assert.CollectT) { assert.Contains(c, w.log("north/1"), "did not fetch an imported image") })
		interrupt()
		if <-failed == nil { // the erasure has cleared the way for a repeat
			w.must("image", "rm", "private")
		}
		w.heldAt(layer, south)
	})
	w.each("a node that hangs is not waited for", func(w *world) {
		disk, layer := known(w, "second")
		defer w.hangLayer(layer, "north/3")()
		_, err := w.at("north/1").Import(w.soon(), "second", "", disk)
		require.NoError(w.t, err)
		require.FileExists(w.t, w.layerFile("north/2", layer))
	})
	w.each("a node with a slow disk passes the upload on", func(w *world) {
		defer w.hit(w.syncs("300ms"), "north/1")()
		w.alarm(north, "north/1 has a slow disk")
		w.eventually(func(c *assert.CollectT) { // its own ledger is the last to hear
			_, err := w.at("north/1").Import(w.soon(), "third", "", stalledDisk{noise(mib), func() {}})
			assert.NoError(c, err)
			assert.Contains(c, w.log("north/2")+w.log("north/3"), "subject=third")
		})
	})
}
