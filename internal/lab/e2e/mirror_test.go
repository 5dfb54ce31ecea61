package e2e

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"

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
