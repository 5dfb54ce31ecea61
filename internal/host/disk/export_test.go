package disk

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestAnExportIsTheDiskAtOneMoment(t *testing.T) {
	const blocks = 12
	d, now := stoppedDisk(t, patchy(blocks)), patchy(blocks)
	rapid.Check(t, func(r *rapid.T) {
		got, moments := make([]byte, len(now)), [][]byte{slices.Clone(now)}
		require.NoError(r, d.export(t.Context(), 3, func(off int64, data []byte) error {
			copy(got[off:], data)
			for range min(rapid.IntRange(0, 2).Draw(r, "writes"), 20-len(moments)) {
				n := rapid.IntRange(0, blocks-1).Draw(r, "block")
				fill := rapid.SampledFrom([]byte{0, byte(n + 1), 100, 101}).Draw(r, "fill") // n+1 may be the image's
				copy(page.At(now, n), bytes.Repeat([]byte{fill}, page.Size))
				require.NoError(t, d.WriteAt(t.Context(), page.At(now, n), int64(n)*page.Size))
				moments = append(moments, slices.Clone(now))
			}
			return nil
		}))
		require.True(r, slices.ContainsFunc(moments, func(m []byte) bool { return bytes.Equal(m, got) }))
	})
}

func TestAnExportThatIsOutrunGivesUp(t *testing.T) {
	d, fill := stoppedDisk(t, patchy(8)), byte(100)
	require.ErrorIs(t, d.export(t.Context(), 3, func(int64, []byte) error {
		fill++
		return d.WriteAt(t.Context(), bytes.Repeat([]byte{fill}, 8*page.Size), 0)
	}), ErrOutrun)
}

func TestAnExportHasAllOfAnImageButItsZeros(t *testing.T) {
	want, filled := make([]byte, (4*readBlocks+3)*page.Size), []int{1, 2, readBlocks, readBlocks + 1, 3 * readBlocks, 4*readBlocks + 2}
	for _, n := range filled {
		page.At(want, n)[n] = 1
	}
	got, sent := make([]byte, len(want)), 0
	require.NoError(t, stoppedDisk(t, want).Export(t.Context(), func(off int64, data []byte) error {
		sent += copy(got[off:], data)
		return nil
	}))
	require.Equal(t, want, got)
	require.Equal(t, len(filled)*page.Size, sent)
}
