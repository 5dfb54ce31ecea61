//go:build external

package e2e

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// initrd returns the gzip file of some text in which each machine has its own stamps.
func initrd(t *testing.T, machine uint64) []byte {
	var packed bytes.Buffer
	z, err := gzip.NewWriterLevel(&packed, 2)
	require.NoError(t, err)
	text, stamps := mathrand.New(mathrand.NewPCG(0, 0)), mathrand.New(mathrand.NewPCG(machine, 1))
	for i := range 600_000 {
		if fmt.Fprintf(z, "%x ", text.IntN(20_000)*0x9e3779b9); i%200_000 == 0 {
			fmt.Fprint(z, stamps.Uint64()>>stamps.IntN(60))
		}
	}
	require.NoError(t, z.Close())
	return packed.Bytes()
}

func TestEstimatesCountPartialMatches(t *testing.T) {
	w := brisk(t)
	// writes gives a desktop the content, at an offset at which no block is whole, and 1 MiB that is new.
	writes := func(m *mirror, at int, content []byte) {
		content = slices.Concat(noise(mib)[:mib-100], content)
		require.NoError(m.t, m.device.WriteAt(m.soon(), m.want[at:][:copy(m.want[at:], content)], int64(at)))
	}
	w.each("with a published layer", func(w *world) {
		patch := noise(patchBytes)
		copy(patch[patchBytes:], initrd(t, 1))
		layer := w.imports(north, "patched", patch)
		w.must("image", "push", "patched", "--site", "south")
		w.heldAt(layer, north, south)
		w.eventually(func(c *assert.CollectT) {
			for _, node := range w.Nodes(north) {
				assert.FileExists(c, w.nodes[node].DataDir+"/sketches/"+layer+".sketch1")
			}
		})
		m := w.installs(noise(page.Size)[:page.Size])
		move(m.desktop, south)
		move(m.desktop, north)
		ahead := w.installs(noise(12 * mib)[:12*mib])
		w.must("site", "uplink", "south", "--mbit", "1") // at which that holds the link for 100 s
		w.must("move", ahead.name, "south", "--detach")
		w.eventually(func(c *assert.CollectT) { assert.NotEmpty(c, w.stored(south, ahead.name)) })
		writes(m, baseBytes, slices.Concat(patch[:patchBytes], initrd(t, 2)))
		w.eventually(func(c *assert.CollectT) { assert.Greater(c, m.standby(south).GetBytesBehind(), uint64(6*mib)) })
		w.eventually(func(c *assert.CollectT) {
			all, err := m.api.MeasureRush(m.soon(), new(apiv1.MeasureRushRequest))
			require.NoError(c, err)
			i := slices.IndexFunc(all.GetDesktops(), func(d *apiv1.DesktopMeasures) bool { return d.GetName() == m.name })
			require.GreaterOrEqual(c, i, 0)
			assert.InDelta(c, 2*mib, all.GetDesktops()[i].GetLackingBytes()["south"], 1.5*mib, "what the schedulers are told")
		})
		forecast := decode(m.on(desk), new(apiv1.ForecastMoveResponse), "move", m.name, "south", "--dry-run")
		require.InDelta(w.t, 1.75*mib, forecast.GetBytes(), mib)
		w.must("site", "uplink", "south", "--mbit", "100")
	})
	w.each("with the standby", func(w *world) {
		w.copyAhead(false, north, south)
		file := noise(4 * mib)[:4*mib]
		m := w.idle(newName()).open(baseImage(baseKey))
		writes(m, baseBytes, file)
		move(m.desktop, south)
		writes(m, 8*mib, file[1000:])
		forecast, _ := foresee(m.desktop, north)
		require.InDelta(w.t, 1.4*mib, forecast.GetBytes(), 0.5*mib)
		m.compare()
	})
	w.each("within a heap", func(w *world) {
		w.copyAhead(false, north, south)
		m := w.installs(linkedList())
		forecast, moved := foresee(m.desktop, south)
		require.Less(w.t, max(forecast.GetBytes(), moved.GetBytesSent()), uint64(codedHeapBytes))
		m.compare()
	})
}

// linkedList takes fewer bytes than this only if it is coded as a heap.
const codedHeapBytes = mib

// linkedList returns 12 MiB of pointers, each a little beyond the last.
func linkedList() (content []byte) {
	draw := mathrand.New(mathrand.NewPCG(0, 0))
	for next := uint64(0x7fab_0000_0000); len(content) < 12*mib; next += 16 + 16*draw.Uint64N(4) {
		content = binary.LittleEndian.AppendUint64(content, next)
	}
	return content
}

func TestAHeapGoesCodedToTheLastRelease(t *testing.T) {
	w, install := onOldBinary(t, lastReleaseBinary(t))
	install()
	for _, node := range w.Nodes(north) {
		w.hit(w.KillDaemon, node)()
		w.whole()
	}
	w.api = w.at("north/1")
	w.copyAhead(false, north, south)
	m := w.installs(linkedList())
	require.Less(t, move(m.desktop, south).GetBytesSent(), uint64(codedHeapBytes))
	m.compare()
}
