//go:build external

package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// segment returns the one file of a small desktop's replica.
func (d *desktop) segment(node cluster.Node) string {
	d.t.Helper()
	files, err := filepath.Glob(filepath.Join(d.nodes[node].DataDir, "desktops", d.name+".*", "disk", "*"))
	require.NoError(d.t, err)
	require.Len(d.t, files, 1)
	return files[0]
}

// mark writes a block that cannot be compressed, and returns it once every replica's file holds it.
func (m *mirror) mark(n int) []byte {
	block := page.At(m.want, n)
	_, _ = m.source.Read(block)
	require.NoError(m.t, m.device.WriteAt(m.soon(), block, int64(n)*page.Size))
	for _, node := range m.Nodes(north) {
		m.eventually(func(c *assert.CollectT) { assert.True(c, bytes.Contains(m.read(m.segment(node)), block)) })
	}
	return block
}

func (m *mirror) rot(block []byte, nodes ...cluster.Node) {
	for _, node := range nodes {
		m.flip(m.segment(node), bytes.LastIndex(m.read(m.segment(node)), block)+100)
	}
}

func TestARottenBlockIsRepairedOrIsAnError(t *testing.T) {
	w := onLoopback(t)
	disk := w.idle("alice").open(baseImage(baseKey))
	host := cluster.Node(disk.show().GetHost())
	read, moved, lost := disk.mark(1), disk.mark(2), disk.mark(3)

	disk.rot(read, host, w.others(host)[0])
	disk.compare()
	require.True(t, bytes.Contains(w.read(disk.segment(host)), read), "the host's copy was mended")
	require.Contains(t, w.log(host), "a block has rotted")

	disk.rot(lost, w.Nodes(north)...)
	require.Error(t, disk.device.ReadAt(w.soon(), make([]byte, page.Size), 3*page.Size))
	disk.mark(3)

	disk.rot(moved, host)
	move(disk.desktop, south)
	disk.compare()
}

func TestAnOperatorGivesUpABlockOfWhichNoCopyIsLeft(t *testing.T) {
	w := onLoopback(t)
	disk := w.idle("alice").open(baseImage(baseKey))
	disk.mark(1)
	disk.rot(disk.mark(2), w.Nodes(north)...)
	require.Error(t, disk.device.ReadAt(w.soon(), make([]byte, page.Size), 2*page.Size))
	w.alarm(north, "has rotted.*site recover north.*alice")
	require.Regexp(t, "block 2 .*may lose acknowledged writes: alice", w.must("site", "recover", "north", "--yes", "--any-plan"))
	w.whole()
	copy(page.At(disk.want, 2), page.At(baseImage(baseKey), 2))
	move(disk.desktop, south)
	disk.compare()
}

func TestADamagedFileIsRebuiltFromOtherNodes(t *testing.T) {
	w := onLoopback(t)
	ledger := func(d *desktop, node cluster.Node) string { return filepath.Join(d.nodes[node].DataDir, "ledger") }
	for name, damage := range map[string]func(*desktop, cluster.Node){
		"a bad record": func(d *desktop, node cluster.Node) { d.flip(d.segment(node), record.Start+record.Overhead) },
		"a torn record": func(d *desktop, node cluster.Node) {
			require.NoError(d.t, os.Truncate(d.segment(node), 10*page.Size+1))
		},
		"a missing file": func(d *desktop, node cluster.Node) { require.NoError(d.t, os.Remove(d.segment(node))) },
		"a bad ledger":   func(d *desktop, node cluster.Node) { d.flip(ledger(d, node), record.Start+record.Overhead) },
	} {
		for i, role := range []string{"host", "peer"} {
			w.each(name+" on the "+role, func(w *world) {
				disk := w.idle(newName()).open(baseImage(baseKey))
				disk.scribble()
				last := disk.mark(1)
				victim := cluster.Node(disk.show().GetReplicas()[i])
				restart := w.hit(w.KillDaemon, victim)
				damage(disk.desktop, victim)
				restart()
				disk.compare()
				w.whole()
				w.must("move", disk.name, string(victim))
				require.True(w.t, bytes.Contains(w.read(disk.segment(victim)), last))
				disk.compare()
			})
		}
	}
}

// office creates a desktop on an image of two layers, and returns them with their files' content.
func (w *world) office() (disk *mirror, layers []string, files [][]byte) {
	content := baseImage(baseKey)
	workload.NewKey("office").Base(0, content[baseBytes/2:][:baseBytes])
	layers = decode(w.on("north/1"), new(apiv1.Image), "image", "import", w.write("office.raw", content), "--name", "office", "--on", "base").GetLayers()
	name := newName()
	w.must("desktop", "create", name, "--image", "office", "--site", "north", "--memory", "1MiB", "--workload", "off")
	disk = w.desktop(name).open(content)
	disk.scribble()
	for _, layer := range layers {
		for _, node := range w.Nodes(north) {
			w.eventually(func(c *assert.CollectT) { assert.FileExists(c, w.layerFile(node, layer)) })
		}
		files = append(files, w.read(w.layerFile("north/1", layer)))
	}
	return disk, layers, files
}

func TestImageSkewIsMendedBeforeThePause(t *testing.T) {
	w := onLoopback(t)
	flipped := func(file []byte) []byte {
		file = slices.Clone(file)
		file[5*page.Size] ^= 1
		return file
	}
	for name, skew := range map[string]func(files [][]byte) [][]byte{
		"a missing layer": func(files [][]byte) [][]byte { return files[:1] },
		"one flipped bit": func(files [][]byte) [][]byte { return [][]byte{flipped(files[0]), files[1]} },
		"swapped layers":  func(files [][]byte) [][]byte { return [][]byte{files[1], files[0]} },
	} {
		w.each(name, func(w *world) {
			disk, layers, files := w.office()
			w.must("image", "import", w.write("stale.raw", baseImage(workload.NewKey(name))), "--name", "office", "--site", "south")
			for _, node := range w.Nodes(south) {
				require.NoError(w.t, os.RemoveAll(w.layerFile(node, layers[1])))
				for i, file := range skew(files) {
					require.NoError(w.t, os.WriteFile(w.layerFile(node, layers[i]), file, 0o600))
				}
			}
			trap := disk.trap("received Prepare", nil, func(s step) {
				for i, layer := range layers {
					held, _ := os.ReadFile(w.layerFile(s.Node, layer))
					assert.True(w.t, bytes.Equal(files[i], held), "layer %d at %s", i, s.Node)
				}
			})
			move(disk.desktop, south)
			w.sprung(trap)
			disk.compare()
			for _, node := range w.Nodes(south) { // so that a failover need not wait for them
				for i, layer := range layers {
					w.eventually(func(c *assert.CollectT) {
						held, _ := os.ReadFile(w.layerFile(node, layer))
						assert.True(c, bytes.Equal(files[i], held), "layer %d at %s", i, node)
					})
				}
			}
		})
	}
}

func TestAMoveIsRefusedIfNobodyHasALayer(t *testing.T) {
	w := onLoopback(t)
	disk, layers, files := w.office()
	for _, node := range w.Nodes(north) {
		w.flip(w.layerFile(node, layers[1]), 0)
	}
	require.Contains(t, w.fails(refused, "move", disk.name, "south"), "layer "+layers[1]+" is missing")
	require.Regexp(t, `running +north`, w.must("desktop", "list"))

	require.NoError(t, os.WriteFile(w.layerFile("west/2", layers[1]), files[1], 0o600))
	disk.compare()
	move(disk.desktop, south)
	disk.compare()
}
