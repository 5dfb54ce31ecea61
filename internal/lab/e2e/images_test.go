//go:build long || external

package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

func brisk(t *testing.T) *world {
	return newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, Env: []string{briskVariable + "=1"}})
}

// noise returns a disk with size bytes that cannot be compressed.
func noise(size int) []byte {
	content := make([]byte, diskBytes)
	_, _ = rand.Read(content[:size]) // never fails
	clear(content[:64])              // or one in a few thousand begins as another kind of file does, and is doubted
	return content
}

// layerFile returns where a node keeps a layer.
func (w *world) layerFile(node cluster.Node, layer string) string {
	hash, err := page.ParseHash(layer)
	require.NoError(w.t, err)
	return image.LayerPath(filepath.Join(w.nodes[node].DataDir, "layers"), hash)
}

// imports names a disk at a site, and returns its top layer.
func (w *world) imports(site cluster.Site, name string, content []byte, flags ...string) string {
	w.t.Helper()
	args := append([]string{"image", "import", w.write(name+".raw", content), "--name", name, "--site", string(site)}, flags...)
	layers := decode(w.on(desk), new(apiv1.Image), args...).GetLayers()
	return layers[len(layers)-1]
}

func (w *world) holders(layer string) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(w.Nodes("")), func(node cluster.Node) bool {
		_, err := os.Stat(w.layerFile(node, layer))
		return err != nil
	})
}

// heldAt waits until all the nodes of those sites have the layer, and no others.
func (w *world) heldAt(layer string, sites ...cluster.Site) {
	w.t.Helper()
	var want []cluster.Node
	for _, site := range sites {
		want = append(want, w.Nodes(site)...)
	}
	w.eventually(func(c *assert.CollectT) { assert.ElementsMatch(c, want, w.holders(layer)) })
}

// collects returns once each node of the site has collected a layer that fell out of use after the call.
func (w *world) collects(site cluster.Site) {
	w.t.Helper()
	decoy := w.imports(site, "decoy", noise(mib/16))
	w.must("image", "rm", "decoy", "--site", string(site))
	w.heldAt(decoy)
}

func TestPushAnImage(t *testing.T) {
	w := onLoopback(t)
	w.each("to one site and then to all", func(w *world) {
		layer := w.imports(north, "office", noise(mib), "--on", "base")
		require.Contains(w.t, w.must("image", "push", "office", "--site", "south"), "rolling out to south;")
		w.heldAt(layer, north, south)
		require.Regexp(w.t, `office +west +`+layer[:12]+` +every node`, w.must("image", "skew"))
		w.must("image", "push", "office")
		w.heldAt(layer, north, south, west)
		require.Regexp(w.t, `office .* 3 of 3 sites +3 of 3 sites`, w.must("image", "skew"))
	})
	w.each("it outlives the nodes that began it", func(w *world) {
		w.copyAhead(false, south)
		layer := w.imports(north, "lasting", noise(mib))
		w.must("image", "push", "lasting", "--site", "south")
		w.hit(w.KillDaemon, w.Nodes(south)...)()
		w.copyAhead(true, south)
		w.heldAt(layer, north, south)
	})
	w.each("the next node takes over", func(w *world) {
		layer := w.imports(north, "relayed", noise(mib))
		wake := w.hit(w.KillDaemon, "south/1")
		w.eventually(func(c *assert.CollectT) {
			answer, err := w.api.PushImage(w.t.Context(), &apiv1.PushImageRequest{Name: "relayed", Sites: []string{"south"}})
			assert.NoError(c, err)
			assert.Len(c, answer.GetImages(), 1)
		})
		w.eventually(func(c *assert.CollectT) { assert.Subset(c, w.holders(layer), w.others("south/1")) })
		wake()
		w.heldAt(layer, north, south)
	})
	w.each("a rotten copy does not hold it up", func(w *world) {
		layer := w.imports(north, "rotten", noise(mib))
		file := w.read(w.layerFile("north/1", layer))
		file[0] ^= 1
		for _, node := range []cluster.Node{"south/1", "south/2"} {
			require.NoError(w.t, os.WriteFile(w.layerFile(node, layer), file, 0o600))
		}
		w.must("image", "push", "rotten", "--site", "south")
		w.heldAt(layer, north, south)
	})
	for _, node := range []string{"south/1", "south/2"} {
		w.each("a move to "+node+" does not wait for idle time", func(w *world) {
			w.copyAhead(false, south) // which leaves a rollout no time at all
			content, name := noise(mib), newName()
			layer := w.imports(north, name, content)
			w.must("desktop", "create", name, "--image", name, "--site", "north", "--memory", "1MiB", "--workload", "off")
			disk := w.desktop(name).open(content)
			w.must("image", "push", name, "--site", "south")
			w.eventually(func(c *assert.CollectT) { assert.FileExists(c, w.layerFile("south/1", layer)+".partial") })
			require.ElementsMatch(w.t, w.Nodes(north), w.holders(layer))
			move(disk.desktop, node)
			disk.compare()
			w.heldAt(layer, north, south)
		})
	}
	w.each("a site with no idle time does not hold up the others", func(w *world) {
		w.copyAhead(false, south)
		var layers []string
		for range 6 { // each asks south first by an even chance
			name := newName()
			layers = append(layers, w.imports(north, name, noise(mib/16)))
			w.must("image", "push", name, "--site", "west")
		}
		for _, layer := range layers {
			w.heldAt(layer, north, west)
		}
	})
	w.each("bad input", func(w *world) {
		require.Contains(w.t, w.fails(refused, "image", "push", "nothing"), "no image is named nothing at any site")
		require.Contains(w.t, w.fails(refused, "image", "rm", "base", "--site", "west"), "no image is named base at west")
		require.Contains(w.t, w.fails(refused, "image", "push", "base", "--site", "moon"), "moon")
		w.fails(refused, "image", "verify", "a/b")

		w.imports(north, "twin", noise(mib/16))
		newer := w.imports(west, "twin", noise(mib/16))
		require.Contains(w.t, w.fails(refused, "image", "push", "twin"), "differs between north and west")
		w.must("image", "push", "twin", "--from", "west", "--site", "north")
		w.heldAt(newer, north, west)
	})
	w.each("a silent site is named", func(w *world) {
		wake := w.hit(w.KillDaemon, w.Nodes(south)...)
		require.Contains(w.t, w.fails(unreachable, "image", "push", "base"), "no answer from south; run the command again")
		wake()
		w.whole()
		require.Contains(w.t, w.must("image", "rm", "base"), "removed image base at north, west\n")
		require.Regexp(w.t, `(?s)image\.push.*image\.remove`, w.must("events", "--subject", "base", "--site", "north"))
	})
}

func TestVerifyRepairsRotAndReportsWhatItCannot(t *testing.T) {
	w := onLoopback(t)
	layer := w.imports(north, "office", noise(mib))
	good := w.read(w.layerFile("north/2", layer))
	require.Contains(t, w.must("image", "verify", "office"), "3 good, 0 repaired, 0 bad, 6 absent")

	w.flip(w.layerFile("north/2", layer), 9000)
	require.Regexp(t, `(?s)5 good, 1 repaired.*north/2 +`+layer[:12]+` +repaired +.*offset 8192`, w.must("image", "verify", "--site", "north"))
	require.True(t, bytes.Equal(good, w.read(w.layerFile("north/2", layer))))

	for _, node := range w.Nodes(north) {
		w.flip(w.layerFile(node, layer), 0)
	}
	require.Contains(t, w.fails(failed, "image", "verify", "office"), "3 of the copies could not be repaired")
	w.imports(north, "office", w.read(filepath.Join(w.dir, "office.raw")))
	require.Contains(t, w.must("image", "verify", "office"), "3 good, 0 repaired, 0 bad")
}

func TestScrubbingRepairsRotThatNobodyReads(t *testing.T) {
	w := brisk(t)
	file := w.layerFile("north/3", w.imports(north, "office", noise(mib)))
	good := w.read(file)
	for i, offset := range []int{mib / 2, len(good) - 1000} { // a block, then the index
		w.flip(file, offset)
		w.eventually(func(c *assert.CollectT) {
			assert.Equal(c, i+1, strings.Count(w.log("north/3"), "had rotted, and was repaired"))
		})
		require.True(t, bytes.Equal(good, w.read(file)))
	}
}

// A stalledDisk calls stall in the middle of its import.
type stalledDisk struct {
	content []byte
	stall   func()
}

func (s stalledDisk) Size() int64 { return int64(len(s.content)) }

func (s stalledDisk) Extents() iter.Seq2[image.Extent, error] {
	return func(yield func(image.Extent, error) bool) {
		for offset := 0; offset < len(s.content) && yield(image.Extent{Offset: int64(offset), Data: s.content[offset:][:mib]}, nil); offset += mib {
			if offset == len(s.content)/2 {
				s.stall()
			}
		}
	}
}

func TestLayersAreCollectedOnlyWhenNothingNeedsThem(t *testing.T) {
	w := brisk(t)
	w.each("during moves, under a standby and under a stopped desktop", func(w *world) {
		content := noise(mib)
		layer := w.imports(north, "office", content)
		w.must("desktop", "create", "alice", "--image", "office", "--site", "north", "--memory", "1MiB", "--workload", "off")
		disk := w.desktop("alice").open(content)
		w.must("image", "rm", "office")
		for _, site := range []cluster.Site{south, north} {
			disk.scribble()
			release := disk.hold()
			id := request(disk.desktop, site)
			w.eventually(func(c *assert.CollectT) { assert.Greater(c, len(w.holders(layer)), len(w.Nodes(north))) })
			held := w.holders(layer)
			w.collects(north)
			w.collects(south)
			require.Subset(w.t, w.holders(layer), held)
			release()
			disk.ends(id, arrived)
			disk.compare()
			w.heldAt(layer, north, south)
		}
		w.must("desktop", "stop", "alice")
		w.collects(north)
		w.heldAt(layer, north, south)
		w.must("desktop", "start", "alice")
		disk.compare()
	})
	w.each("another site's rollout", func(w *world) {
		w.copyAhead(false, west)
		layer := w.imports(north, "late", noise(mib))
		w.must("image", "push", "late", "--site", "west")
		w.must("image", "rm", "late", "--site", "north")
		w.collects(north)
		w.heldAt(layer, north)
		w.copyAhead(true, west)
		w.heldAt(layer, west)
	})
	w.each("the parent of an import", func(w *world) {
		content := noise(diskBytes)
		parent := w.imports(north, "parent", noise(mib))
		_, err := w.at("north/1").Import(w.soon(), "child", "parent", stalledDisk{content, func() {
			w.must("image", "rm", "parent")
			w.eventually(func(c *assert.CollectT) { assert.Equal(c, []cluster.Node{"north/1"}, w.holders(parent)) })
		}})
		require.NoError(w.t, err)
		w.heldAt(parent, north)
	})
	w.each("a silent site", func(w *world) {
		layer := w.imports(north, "doubtful", noise(mib/16))
		wake := w.hit(w.KillDaemon, w.Nodes(south)...)
		w.must("image", "rm", "doubtful", "--site", "north")
		w.eventually(func(c *assert.CollectT) { assert.Regexp(c, "keeping unused layers.* site=south", w.log("north/1")) })
		w.heldAt(layer, north)
		wake()
		w.heldAt(layer)
	})
}

func TestASiteKeepsItsImagesOnEveryNodeOrSaysThatItCannot(t *testing.T) {
	sites := threeSites()
	sites[0].Nodes = 4
	w := newWorld(t, testbed.Options{Sites: sites, Loopback: true})
	layer := w.imports(north, "gold", noise(mib))
	lose := func(nodes ...cluster.Node) {
		for _, node := range nodes {
			require.NoError(t, os.Remove(w.layerFile(node, layer)))
		}
	}
	stayers := []cluster.Node{"north/1", "north/2", "north/3"}
	wake := w.hit(w.KillDaemon, stayers...)
	lose(stayers...)
	for _, node := range stayers { // which keeps the node from fetching it
		require.NoError(t, os.MkdirAll(w.layerFile(node, layer)+".partial/obstacle", 0o700))
	}
	wake()
	w.whole()
	w.eventually(func(c *assert.CollectT) {
		answer, err := w.api.StartDrain(w.soon(), &apiv1.StartDrainRequest{Target: "north/4", Removing: true})
		require.NoError(c, err)
		require.False(t, answer.GetDrain().GetDone(), "it has the only copy")
		assert.Regexp(c, "fewer than two of the nodes that stay.*gold", fmt.Sprint(answer.GetDrain().GetObstacles()))
	})
	for _, node := range stayers {
		require.NoError(t, os.RemoveAll(w.layerFile(node, layer)+".partial"))
	}
	w.retire("north/4")
	w.eventually(func(c *assert.CollectT) { assert.Subset(c, w.holders(layer), stayers) })

	wake = w.hit(w.KillDaemon, stayers...)
	lose(stayers...)
	wake()
	w.alarm(north, "images have no whole copy.*gold")
	require.Contains(t, w.fails(failed, "image", "verify", "gold"), "has all the layers of gold at north")
}

func TestEveryNodeOfAStandbyGetsItsLayers(t *testing.T) {
	w := onLoopback(t)
	layer := w.imports(north, "own", noise(mib))
	w.must("desktop", "create", "alice", "--image", "own", "--site", "north", "--memory", "1MiB", "--workload", "off")
	w.must("desktop", "stop", "alice")
	w.must("prepare", "alice", "south")
	w.heldAt(layer, north, south)
}

func TestARemovalRefusesALatePushAndItsOwnRepeatSucceeds(t *testing.T) {
	w := onLoopback(t)
	layer := w.imports(north, "office", noise(mib/16))
	push, remove := &apiv1.PushImageRequest{Name: "office", All: true}, &apiv1.RemoveImageRequest{Name: "office", All: true}
	require.NoError(t, client.Bind(w.soon(), w.api, push))
	require.NoError(t, client.Bind(w.soon(), w.api, remove))
	for range 2 {
		answer, err := w.api.RemoveImage(w.soon(), remove)
		require.NoError(t, err)
		require.Len(t, answer.GetImages(), 1)
		require.Equal(t, []string{layer}, answer.GetImages()[0].GetLayers())
	}
	w.fails(refused, "image", "rm", "office")

	held := &apiv1.Image{Name: "office", Site: "west", Layers: []string{layer}, SizeBytes: diskBytes}
	_, err := w.api.RecordImage(w.soon(), &apiv1.RecordImageRequest{Image: held, Seen: push.GetSeen()})
	require.True(t, client.Overtaken(err), "%v", err)
	require.NotContains(t, w.must("image", "list"), "office")
}

func TestAnErasureLeavesItsLayerToARolloutThatNeedsIt(t *testing.T) {
	w := onLoopback(t)
	w.copyAhead(false, west)
	layer := w.imports(north, "office", noise(mib))
	w.must("desktop", "import", "alice", filepath.Join(w.dir, "office.raw"), "--site", "north", "--memory", "1MiB", "--guest", "standin", "--workload", "off")
	w.must("image", "push", "office", "--site", "west")
	w.must("image", "rm", "office", "--site", "north")
	require.Contains(t, w.must("desktop", "delete", "alice", "--keep", "0"), "copies wait to be erased")
	w.heldAt(layer, north)
	w.copyAhead(true, west)
	w.heldAt(layer, west)
}
