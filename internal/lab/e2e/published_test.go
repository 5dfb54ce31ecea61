//go:build long || external

package e2e

import (
	"bytes"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

const patchBytes = 2 * mib

// publishes makes an image of a new patch at north, and waits until the other sites have it.
func (w *world) publishes(name string, sites ...cluster.Site) (patch []byte, layer string) {
	content := noise(patchBytes)
	layer = w.imports(north, name, content)
	for _, site := range sites {
		w.must("image", "push", name, "--site", string(site))
	}
	w.heldAt(layer, append(sites, north)...)
	return content[:patchBytes], layer
}

// installs returns a new desktop at north that has written the content's blocks, in an order of its own.
func (w *world) installs(content []byte) *mirror {
	m, blocks := w.idle(newName()).open(baseImage(baseKey)), slices.Collect(slices.Chunk(content, page.Size))
	mathrand.Shuffle(len(blocks), func(i, j int) { blocks[i], blocks[j] = blocks[j], blocks[i] })
	written := m.want[baseBytes:][:copy(m.want[baseBytes:], slices.Concat(blocks...))]
	require.NoError(w.t, m.device.WriteAt(m.soon(), written, baseBytes))
	return m
}

func TestAPublishedPatchIsNotSentAgain(t *testing.T) {
	w := brisk(t)
	w.each("and the copy outlives its layer", func(w *world) {
		patch, layer := w.publishes("patched", south)
		m := w.installs(patch)
		forecast, moved := foresee(m.desktop, south)
		require.Less(w.t, forecast.GetBytes(), uint64(patchBytes/4))
		require.Less(w.t, moved.GetBytesSent(), uint64(patchBytes/4))
		require.EqualValues(w.t, patchBytes, moved.GetBytesSaved())
		require.Regexp(w.t, `saved +2(\.0)? MiB by published`, w.must("desktop", "show", m.name))
		w.eventually(func(c *assert.CollectT) {
			assert.Regexp(c, `saved +2(\.0)? MiB by published`, w.must("rush", "report"))
		})
		w.must("image", "rm", "patched")
		w.heldAt(layer)
		m.compare()
	})
	w.each("even if it comes during the copy", func(w *world) {
		patch := noise(12 * mib)
		w.imports(north, "late", patch)
		m := w.installs(patch[:12*mib])
		w.must("site", "uplink", "south", "--mbit", "1") // at which the copy takes 100 s
		w.must("prepare", m.name, "south")
		w.eventually(func(c *assert.CollectT) { assert.NotEmpty(c, w.stored(south, m.name)) })
		w.imports(south, "late", patch)
		time.Sleep(2 * time.Second) // for the keeper to offer it
		w.must("site", "uplink", "south", "--mbit", "100")
		require.Greater(w.t, move(m.desktop, south).GetBytesSaved(), uint64(6*mib))
		m.compare()
	})
	w.each("unless only one site lists it", func(w *world) {
		patch, _ := w.publishes("local")
		m := w.installs(patch)
		require.Greater(w.t, move(m.desktop, south).GetBytesSent(), uint64(patchBytes-page.Size))
		m.compare()
	})
	w.each("or it is a user's disk, though both sites hold it", func(w *world) {
		secret, owner := noise(patchBytes), newName()
		w.must("desktop", "import", owner, w.write("own.raw", secret), "--site", "north", "--memory", "1MiB")
		move(w.desktop(owner), south)
		require.Greater(w.t, move(w.installs(secret[:patchBytes]).desktop, south).GetBytesSent(), uint64(patchBytes-page.Size))
	})
	for name, damage := range map[string]func(w *world, path string){
		"rotten":    func(w *world, path string) { w.flip(path, patchBytes/2) },
		"truncated": func(w *world, path string) { require.NoError(w.t, os.Truncate(path, patchBytes/2)) },
	} {
		w.each("or the receiver's layer is "+name, func(w *world) {
			patch, layer := w.publishes(name, south)
			m := w.installs(patch)
			for _, node := range w.Nodes(south) {
				path := w.layerFile(node, layer)
				before, err := os.Stat(path)
				require.NoError(w.t, err)
				damage(w, path)
				require.NoError(w.t, os.Chtimes(path, before.ModTime(), before.ModTime())) // as a disk would leave it
			}
			move(m.desktop, "south/2")
			m.compare()
			w.eventually(func(c *assert.CollectT) {
				assert.True(c, slices.Equal(w.read(w.layerFile("north/1", layer)), w.read(w.layerFile("south/2", layer))), "it is mended")
			})
		})
	}
}

func TestARolloutThatWillSaveCopiesGoesBeforeThem(t *testing.T) {
	w := onLoopback(t)
	for range 7 {
		name := newName()
		w.must("desktop", "create", name, "--image", "base", "--site", "north", "--memory", "1MiB", "--workload", "off")
		move(w.desktop(name), south)
	}
	large := w.installs(noise(12 * mib)[:12*mib])
	w.must("site", "uplink", "south", "--mbit", "1") // at which its copy takes 100 s
	w.must("prepare", large.name, "south")
	w.eventually(func(c *assert.CollectT) { assert.NotEmpty(c, w.stored(south, large.name)) })
	layer := w.imports(north, "patched", noise(mib/16), "--on", "base")
	w.must("image", "push", "patched", "--site", "south")
	w.heldAt(layer, north, south)
	require.NotEmpty(t, w.stored(south, large.name))
	for _, dir := range w.stored(south, large.name) { // a list of standbys gives no lag for a copy that is changing
		var copied int
		require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				content, _ := os.ReadFile(path) // or it has just been replaced
				copied += len(content) - bytes.Count(content, []byte{0})
			}
			return err
		}))
		require.Positive(t, copied, "not even its label was read")
		require.Less(t, copied, 6*mib)
	}
}
