package e2e

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
)

// A mirror is a desktop's disk, as an outside client reaches it, and what it must hold.
type mirror struct {
	*desktop
	device *nbd.Client
	want   []byte
	source *rand.ChaCha8
}

func (d *desktop) open(content []byte) *mirror {
	d.t.Helper()
	device, err := d.api.Disk(d.soon(), d.name)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { device.Close() })
	return &mirror{d, device, slices.Clone(content), rand.NewChaCha8([32]byte{})}
}

// scribble writes and zeroes ranges of any alignment, over the image's data and beyond it.
func (m *mirror) scribble() {
	m.t.Helper()
	draw := rand.New(m.source)
	for i := range 24 {
		off := draw.Int64N(2 * baseBytes)
		part := m.want[off:][:1+draw.IntN(12*page.Size)]
		if i%4 == 0 {
			clear(part)
			require.NoError(m.t, m.device.Zero(m.soon(), off, int64(len(part))))
		} else {
			_, _ = m.source.Read(part)
			require.NoError(m.t, m.device.WriteAt(m.soon(), part, off))
		}
	}
}

func (m *mirror) compare() {
	m.t.Helper()
	got := make([]byte, len(m.want))
	require.NoError(m.t, m.device.ReadAt(m.soon(), got, 0))
	for i := range len(got) / page.Size {
		if !bytes.Equal(page.At(m.want, i), page.At(got, i)) {
			require.Failf(m.t, "the disk is wrong", "first at block %d", i)
		}
	}
}

func TestADiskIsNeverSharedWithItsGuest(t *testing.T) {
	w := onLoopback(t)
	w.must("desktop", "create", "alice", "--image", "base", "--site", "north", "--memory", "1MiB")
	require.Contains(t, w.fails(refused, "disk", "serve", "alice"), "alice is running and uses its disk")

	w.must("desktop", "stop", "alice")
	m := w.desktop("alice").open(nil)
	block := make([]byte, page.Size)
	require.NoError(t, m.device.ReadAt(w.soon(), block, 0))
	w.must("desktop", "start", "alice")
	require.ErrorContains(t, m.device.WriteAt(w.soon(), block, 0), "alice is running and uses its disk")
}

func TestADiskThatWasOpenBeforeItsGuestRanIsNeverWrittenAfter(t *testing.T) {
	w := onLoopback(t)
	w.must("desktop", "create", "alice", "--image", "base", "--site", "north", "--memory", "1MiB")
	w.must("desktop", "stop", "alice")
	alice := w.desktop("alice")
	seen, idle := alice.revision(), alice.open(nil)
	w.must("desktop", "start", "alice")
	select {
	case <-idle.device.Done():
	case <-w.soon().Done():
		require.Fail(t, "the start has not ended a client that is idle")
	}
	w.must("desktop", "stop", "alice")
	require.Error(t, idle.device.WriteAt(w.soon(), make([]byte, page.Size), 0))

	stream, err := w.api.OpenDisk(w.soon()) // as a client that was cut off meanwhile
	require.NoError(t, err)
	require.NoError(t, stream.Send(&apiv1.OpenDiskRequest{Name: "alice", Seen: seen}))
	_, err = stream.Receive()
	require.ErrorContains(t, err, "started or stopped since its disk was opened")
	require.NoError(t, alice.open(nil).device.ReadAt(w.soon(), make([]byte, page.Size), 0))
}
