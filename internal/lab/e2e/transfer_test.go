//go:build external

package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

const (
	slowMbit = 20
	slowMiBS = slowMbit * 1e6 / 8 / mib
)

func TestSweepTheDirtyRateAcrossTheLinkRate(t *testing.T) {
	t.Parallel()
	for _, ratio := range []float64{0.25, 0.5, 0.9, 1.1, 2} {
		t.Run(fmt.Sprint(ratio), func(t *testing.T) {
			w := newWorld(t, shaped(slowMbit))
			d := w.boot("alice", noisy(8, ratio*slowMiBS))
			m := d.follow(request(d, south))
			switch state := m.GetState(); {
			case ratio <= 0.5:
				require.Equal(t, arrived, state, m.GetReason())
			case ratio >= 2 || state != arrived:
				require.Equal(t, apiv1.MoveState_MOVE_STATE_REFUSED, state, m.GetReason())
			}
			require.Less(t, m.GetBytesSent(), uint64(16*8*mib), "sixteen times its memory")
			require.Empty(t, d.judge().Outages)
		})
	}
}

func TestMostlyZeroMemoryStillConverges(t *testing.T) {
	w := newWorld(t, shaped(slowMbit))
	p := light()
	p.MemoryMiB, p.MemoryMix, p.DirtyMiBS = 256, workload.Mix{Zero: 99.9, Text: 0.1}, 0.1
	d := w.boot("alice", p)
	for _, site := range []cluster.Site{south, north} {
		require.Less(t, move(d, site).GetBytesSent(), uint64(4*mib))
	}
	require.Equal(t, 2, d.judge().CutoversCompared)
}

// copying requests a move to south, and returns once its first round is under way.
func (d *desktop) copying() (id string) {
	id = request(d, south)
	d.eventually(func(c *assert.CollectT) {
		assert.Greater(c, d.latest().GetBytesSent(), uint64(mib))
	})
	return id
}

func TestACutOrAFullUplinkNeverCostsAHealthySourceItsDesktop(t *testing.T) {
	options := shaped(slowMbit)
	options.FailoverAfter, options.Sites[0].Link.Queue = failoverAfter, time.Second
	w := newWorld(t, options)
	for name, fault := range map[string]func(*world) heal{
		"cut": func(w *world) heal { return w.isolate(north) },
		"full": func(w *world) heal {
			return w.strike(check.Fault{}, func() (testbed.Undo, error) { return w.links().SlowLink(north, 1) })
		},
	} {
		w.each(name, func(w *world) {
			p := noisy(8, 0.1)
			p.MemoryMix = workload.Mix{Random: 100}
			d := w.boot(newName(), p)
			id := d.copying()
			fault(w).after(5 * time.Second)
			d.ends(id, arrived)
			require.Empty(w.t, d.judge().Outages)
		})
	}
}

// With both peers stopped, a write is on the host's disk but not acknowledged, and the next waits behind it.
func TestHoldAWriteAcrossTheStartOfTrackingAndEachRound(t *testing.T) {
	w := newWorld(t, shaped(slowMbit))
	disk := w.idle("alice").open(baseImage(baseKey))
	for n := range 512 {
		_, _ = disk.source.Read(page.At(disk.want, 2048+n))
	}
	require.NoError(t, disk.device.WriteAt(w.soon(), disk.want[2048*page.Size:][:2*mib], 2048*page.Size))
	peers := w.others(cluster.Node(disk.show().GetHost()))

	moving, moved := context.WithCancel(t.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer moved()
	background.Go(func() {
		for moving.Err() == nil {
			w.hit(w.Pause, peers...).after(150 * time.Millisecond)
			<-time.After(100 * time.Millisecond)
		}
	})
	for n := range 4 {
		background.Go(func() { // each block is written once, so that no later write hides a lost one
			for n := n; moving.Err() == nil && n < 2048; n += 4 {
				block := page.At(disk.want, n)
				copy(block, fmt.Sprint("block ", n))
				assert.NoError(t, disk.device.WriteAt(t.Context(), block, int64(n)*page.Size))
				<-time.After(20 * time.Millisecond)
			}
		})
	}
	move(disk.desktop, south)
	moved()
	background.Wait()
	disk.compare()
}

func TestFirstAndLastPagesOddSizesAndOffsetsPast4GiB(t *testing.T) {
	const gib, size = 1 << 30, 5<<30 + 3*page.Size
	w := newWorld(t, shaped(100))
	p := blank()
	p.MemoryMiB, p.DirtyMiBS, p.HotPercent = 4224+1.0/256, 0.25, 0
	large := w.boot("alice", p)

	raw := w.write("large.raw", nil)
	require.NoError(t, os.Truncate(raw, size))
	w.must("image", "import", raw, "--name", "large", "--site", "north")
	w.must("desktop", "create", "bob", "--image", "large", "--site", "north", "--memory", "1028KiB", "--workload", "off")
	disk := w.desktop("bob").open(nil)
	require.EqualValues(t, size, disk.device.Size())
	const length = page.Size + 7
	offsets := []int64{0, 2*gib - 1, 4*gib - page.Size/2, 4*gib + gib/2, size - length}
	text := func(i int) []byte { return bytes.Repeat([]byte{'a' + byte(i)}, length) }
	for i, off := range offsets {
		require.NoError(t, disk.device.WriteAt(w.soon(), text(i), off))
	}

	move(disk.desktop, south)
	got := make([]byte, length)
	for i, off := range offsets {
		require.NoError(t, disk.device.ReadAt(w.soon(), got, off))
		require.Equal(t, text(i), got, "at %d", off)
	}
	require.NoError(t, disk.device.ReadAt(w.soon(), got, gib/2))
	require.Equal(t, make([]byte, length), got, "an offset wrapped round")
	move(large, south)
	require.Equal(t, 1, large.judge().CutoversCompared)
}
