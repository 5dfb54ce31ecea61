package disk

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A visit to each block of this disk would outlast the test's timeout.
func TestHolesCostNothingToTrimOrExport(t *testing.T) {
	const size, far = 15 << 40, 7 << 40
	ones := bytes.Repeat([]byte{1}, page.Size)
	d := sizedDisk(t, size, bytes.Repeat(ones, 3), nil)
	exported := func() (offsets []int64) {
		disk := map[int64]bool{}
		require.NoError(t, d.Export(t.Context(), func(off int64, data []byte) error {
			for i := range len(data) / page.Size {
				disk[off+int64(i)*page.Size] = !page.IsZero(page.At(data, i))
			}
			return nil
		}))
		for off, filled := range disk {
			if filled {
				offsets = append(offsets, off)
			}
		}
		return offsets
	}
	for _, off := range []int64{far, size - page.Size} {
		require.NoError(t, d.WriteAt(t.Context(), ones, off))
	}
	require.ElementsMatch(t, []int64{0, page.Size, 2 * page.Size, far, size - page.Size}, exported())
	require.NoError(t, d.Zero(t.Context(), page.Size, size-2*page.Size))
	require.ElementsMatch(t, []int64{0, size - page.Size}, exported())
}
