package store

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

// The store is read between any two of its writer's steps, those of a seal and of a rewrite included.
func TestAPrereadStoreIsAsOneThatIsOpenedAfresh(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		pages := rapid.SampledFrom([]int{16, 17, 5000, testPages}).Draw(t, "pages")
		fs, read, reading := memfs.New(), new(Prereads), false
		s, err := Open(fs, testDir, pages)
		require.NoError(t, err)
		s.sizes = smallSizes
		for seq := range 1 + random.IntN(30) {
			if random.IntN(4) == 0 {
				fs.SetHook(func(memfs.Op, string) error {
					if !reading && random.IntN(8) == 0 {
						reading = true
						read.Read(fs, testDir)
						reading = false
					}
					return nil
				})
			}
			require.NoError(t, s.Append([]Block{blockOf(page.Number(pages-1-random.IntN(16)), random.IntN(len(contents)+1)-1)}, stampOf(seq+1)))
			_, err := s.Tidy()
			require.NoError(t, err)
			fs.SetHook(nil)
		}
		require.NoError(t, s.Close())

		warm, err := read.Resume(fs, testDir, pages)
		require.NoError(t, err)
		cold, err := Resume(fs, testDir, pages)
		require.NoError(t, err)
		require.Equal(t, cold.Tree().Root(), warm.Tree().Root())
		require.Equal(t, []any{cold.Len(), cold.Stamp(), cold.Bytes(), cold.usage(), cold.touched, cold.index.groups, cold.index.live},
			[]any{warm.Len(), warm.Stamp(), warm.Bytes(), warm.usage(), warm.touched, warm.index.groups, warm.index.live})
		put(t, warm, blockOf(0, rawContent))
		cold.index.tree.Set(0, packed[rawContent].Hash)
		require.Equal(t, cold.Tree().Root(), warm.Tree().Root())
	})
}

func TestPrereadingChangesNoFileAndSparesTheOpeningItsReads(t *testing.T) {
	fs, s := threeSegments(t)
	require.NoError(t, s.Close())
	read, reads := new(Prereads), 0
	fs.SetHook(func(op memfs.Op, _ string) error {
		require.Contains(t, []memfs.Op{memfs.OpList, memfs.OpOpen, memfs.OpSize, memfs.OpRead, memfs.OpClose}, op)
		return nil
	})
	read.Read(fs, testDir)
	fs.SetHook(func(op memfs.Op, path string) error {
		if op == memfs.OpRead && path == s.dir+"/"+(span{1, 1}).name() {
			reads++
		}
		return nil
	})
	warm, err := read.Resume(fs, testDir, testPages)
	require.NoError(t, err)
	require.Equal(t, 8, warm.Len())
	require.Equal(t, 1, reads, "only its preamble")
}

func TestAPrereadStoreIsStillRefusedIfItIsTooLargeOrLacksItsEnd(t *testing.T) {
	fs, s := threeSegments(t)
	newest := s.newest().path(testDir)
	require.NoError(t, s.Close())
	read := new(Prereads)
	read.Read(fs, testDir)
	_, err := read.Resume(fs, testDir, 2)
	require.ErrorIs(t, err, ErrLarger)

	read.Read(fs, testDir)
	require.NoError(t, fs.Remove(newest))
	_, err = read.Resume(fs, testDir, testPages)
	require.ErrorIs(t, err, ErrDamaged)
}
