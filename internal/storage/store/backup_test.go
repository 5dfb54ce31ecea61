package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func TestACopyThatLacksAnyOfItsSegmentsIsDamaged(t *testing.T) {
	files := memfs.New()
	s, err := Resume(files, testDir, testPages)
	require.NoError(t, err)
	s.sizes = smallSizes
	for _, n := range []page.Number{0, 1, 2, 3, 4, 5, 6, 7, 3, 4, 5, 3, 4, 5, 0, 8} {
		put(t, s, blockOf(n, rawContent))
		require.NoError(t, s.Sync())
		for lost := 1; lost < 1<<len(s.segments); lost++ {
			fs := files.Clone()
			for i, seg := range s.segments {
				if lost>>i&1 == 1 {
					require.NoError(t, fs.Remove(seg.path(testDir)))
				}
			}
			_, whole, _ := Salvage(fs, testDir, testPages)
			require.False(t, whole, "without %b of %d", lost, len(s.segments))
			_, err := Resume(fs, testDir, testPages)
			require.ErrorIs(t, err, ErrDamaged, "without %b of %d", lost, len(s.segments))
		}
	}
	require.NoError(t, s.Close())
	require.NoError(t, Remove(files, testDir))
	_, err = Resume(files, testDir, testPages)
	require.NoError(t, err, "one that was removed begins again")
}
