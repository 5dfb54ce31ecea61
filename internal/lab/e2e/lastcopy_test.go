//go:build long || external

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestTheRepeatOfAnErasureSucceeds(t *testing.T) {
	w := onLoopback(t)
	end := &apiv1.DeleteDesktopRequest{Name: "alice", Keep: durationpb.New(0), Seen: w.idle("alice").revision()}
	for range 2 {
		_, err := w.api.DeleteDesktop(w.soon(), end)
		require.NoError(t, err)
	}
	_, err := w.api.EraseDesktop(w.soon(), &apiv1.EraseDesktopRequest{Name: "alice", Seen: end.GetSeen()})
	require.NoError(t, err)
	require.Contains(t, w.fails(refused, "desktop", "erase", "alice"), "does not exist")

	next := w.idle("alice")
	ctx, call := connect.NewClientContext(w.soon())
	call.RequestHeader().Set(client.RepeatHeader, "1")
	_, err = w.api.DeleteDesktop(ctx, end)
	require.NoError(t, err, "the name has been used again")
	require.Nil(t, next.show().GetDeletion())
}

// stranded returns a desktop that has left a checkpoint at north, which shares no block with the image, for south.
func (w *world) stranded(name string) *mirror {
	m, began := w.idle(name).open(baseImage(baseKey)), time.Now()
	_, _ = m.source.Read(m.want[:64*page.Size])
	require.NoError(w.t, m.device.WriteAt(w.soon(), m.want[:64*page.Size], 0))
	move(m.desktop, south)
	m.checkpointed(north, began)
	return m
}

func TestASitesDrainNamesWhatOnlyThatSiteHas(t *testing.T) {
	w := onLoopback(t)
	w.stranded("alice")
	w.hit(w.KillDaemon, w.Nodes(south)...)
	w.waitsFor("south does not answer, and may need layers", "site", "drain", "north", "--to", "west")
	w.imports(west, "same", baseImage(baseKey))
	w.must("image", "rm", "same", "--site", "west") // its layer stays
	require.Regexp(t, `(?s)has these images.*: base.*south does not answer.*: alice`, w.must("site", "drain", "north", "--to", "west"))
	w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")
	w.waitsFor("all that is left.*alice", "site", "drain", "north", "--to", "west")
}

func TestARecoveryPassesOverCheckpointsThatHaveRotted(t *testing.T) {
	t.Parallel()
	for name, rotten := range map[string]int{"one node has it sound": 2, "each has other blocks sound": 3} {
		t.Run(name, func(t *testing.T) {
			w := onLoopback(t)
			alice := w.stranded("alice")
			w.hit(w.KillDaemon, w.Nodes(south)...)
			w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")
			kept := decode(w.on(desk), new(apiv1.Recoveries), "desktop", "recover", "alice").GetRecoveries()[0].GetLost().GetCheckpoints()
			for i, c := range kept[:rotten] {
				files, _ := filepath.Glob(filepath.Join(w.nodes[cluster.Node(c.GetNode())].DataDir, "desktops", "alice.*", "checkpoints", "*", "*.seg"))
				w.flip(files[0], (8+8*i)*page.Size)
			}
			w.must("desktop", "recover", "alice", "--yes", "--any-plan")
			if rotten < len(kept) {
				require.Equal(t, kept[rotten].GetNode(), alice.show().GetHost())
			}
			alice.open(alice.want).compare()
		})
	}
}

func TestARefusedImportLeavesNoCopyOfTheDisk(t *testing.T) {
	w := onLoopback(t)
	layer := w.imports(south, "same", noise(mib/16))
	w.must("site", "drain", "north")
	w.fails(refused, "desktop", "import", "alice", filepath.Join(w.dir, "same.raw"), "--site", "north", "--memory", "1MiB", "--workload", "off")
	w.heldAt(layer, south)
}

func TestADesktopIsNotRecoveredWithoutItsLayers(t *testing.T) {
	w := onLoopback(t)
	alice := w.stranded("alice")
	w.hit(w.KillDaemon, w.Nodes(south)...)
	wake := w.hit(w.KillDaemon, w.Nodes(north)...)
	for _, node := range w.Nodes(north) {
		require.NoError(t, os.RemoveAll(filepath.Join(w.nodes[node].DataDir, "layers")))
	}
	wake()
	w.alarm(north, "images have no whole copy")
	w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")
	require.Regexp(t, `(?s)no node has its layers.*0 of 1 can be recovered`, w.must("desktop", "recover", "alice"))
	got := w.on(desk).run("desktop", "recover", "alice", "--yes", "--any-plan")
	require.Contains(t, got.stdout+got.stderr, "has all the layers under its disk")
	w.imports(west, "again", baseImage(baseKey))
	w.must("desktop", "recover", "alice", "--yes", "--any-plan")
	alice.open(alice.want).compare()
}

// blockLayer keeps the nodes from storing a layer, with a folder where its part would go.
func (w *world) blockLayer(layer string, nodes []cluster.Node) (unblock func()) {
	for _, node := range nodes {
		require.NoError(w.t, os.Mkdir(w.layerFile(node, layer)+".partial", 0o700))
	}
	return func() {
		for _, node := range nodes {
			require.NoError(w.t, os.Remove(w.layerFile(node, layer)+".partial"))
		}
	}
}

// bootsOnlyWithASecondCopy leaves one node of north with a layer, and gives an order that brings bob there.
func (w *world) bootsOnlyWithASecondCopy(layer string, holder cluster.Node, order ...string) {
	peers := w.others(holder)
	unblock := w.blockLayer(layer, peers)
	for _, node := range peers {
		require.NoError(w.t, os.Remove(w.layerFile(node, layer)))
	}
	cmd := w.on(desk).command(w.t.Context(), order...)
	require.NoError(w.t, w.on(desk).start(cmd))
	w.t.Cleanup(func() { _ = cmd.Wait() }) // it may have given up waiting for the boot
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, "cannot boot the desktop.*only one node of site north can store", w.log(holder))
	})
	require.NotEqual(w.t, apiv1.DesktopState_DESKTOP_STATE_RUNNING, w.desktop("bob").show().GetState())
	unblock()
	w.eventually(func(c *assert.CollectT) {
		assert.Equal(c, apiv1.DesktopState_DESKTOP_STATE_RUNNING, w.desktop("bob").show().GetState())
	})
	require.True(w.t, slices.ContainsFunc(w.holders(layer), func(n cluster.Node) bool { return slices.Contains(peers, n) }))
}

func TestANewDesktopWaitsForASecondCopyOfItsLayers(t *testing.T) {
	w := onLoopback(t)
	layer := w.imports(north, "own", noise(mib))
	w.heldAt(layer, north)
	w.bootsOnlyWithASecondCopy(layer, "north/1", "desktop", "create", "bob", "--image", "own", "--site", "north", "--memory", "1MiB", "--workload", "off")
}

func TestARecoveredDesktopWaitsForASecondCopyOfItsLayers(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, SiteLease: 10 * time.Second}) // which outlasts the peers' word that they have a layer
	w.stranded("bob")
	layer := w.imports(north, "same", baseImage(baseKey))
	w.eventually(func(c *assert.CollectT) { assert.Subset(c, w.holders(layer), w.Nodes(north)) })
	w.hit(w.KillDaemon, w.Nodes(south)...)
	w.must("site", "declare-lost", "south", "--yes", "--any-plan")
	kept := decode(w.on(desk), new(apiv1.Recoveries), "desktop", "recover", "bob").GetRecoveries()[0].GetLost().GetCheckpoints()
	w.bootsOnlyWithASecondCopy(layer, cluster.Node(kept[0].GetNode()), "desktop", "recover", "bob", "--yes", "--any-plan")
}

func TestASitesDrainWaitsForASecondCopyOfEachLayerThatLeft(t *testing.T) {
	w := onLoopback(t)
	layer := w.imports(north, "own", noise(mib))
	w.must("desktop", "create", "alice", "--image", "own", "--site", "north", "--memory", "1MiB", "--workload", "off")
	peers := w.others("south/1")
	unblock := w.blockLayer(layer, peers)
	forecast := w.on(desk).run("move", "alice", "south/1", "--dry-run")
	openbug.Shows(t, "private-layer-left-on-one-node", func(t openbug.T) { require.Contains(t, forecast.stdout+forecast.stderr, "only one node") })
	require.Contains(t, w.fails(refused, "move", "alice", "south/1"), "only one node of site south can store")
	unblock()
	w.heldAt(layer, north, south)
	move(w.desktop("alice"), "south/1")

	unblock = w.blockLayer(layer, peers)
	for _, node := range peers {
		require.NoError(t, os.Remove(w.layerFile(node, layer)))
	}
	w.alarm(south, "fewer than two nodes.*alice")
	w.alarm(south, "no other node could run.*no room for the image's layers.*alice")
	w.waitsFor("fewer than two nodes of site south.*own", "site", "drain", "north")
	unblock()
	require.Contains(t, w.must("site", "drain", "north"), "north is empty")
	require.Greater(t, len(w.holders(layer)), len(w.Nodes(north))+1)
}
