package store

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func TestABackupThatIsCopiedOverAnotherStoreNeverMixesWithIt(t *testing.T) {
	t.Run("with its tag", func(t *testing.T) { copyOver(t, 0, "desktop/disk", "desktop") })
	t.Run("from before tags", func(t *testing.T) { copyOver(t, 1, "desktop/disk") })
	t.Run("from before tags, with the same stamps", func(t *testing.T) { copyOver(t, 0, "desktop/disk") })
}

// copyOver copies the folders. Each write moves a store's position by step.
func copyOver(t *testing.T, step uint64, folders ...string) {
	const dir, pages = "desktop/disk", 24
	open := func(fs vfs.FS) (*Store, error) { return Resume(fs, dir, pages) }
	worked := func(seed uint64) (*memfs.FS, page.Hash) {
		fs, random := memfs.New(), rand.New(rand.NewPCG(seed, 0))
		s, err := open(fs)
		require.NoError(t, err)
		s.sizes = sizes{minSegment: 600, maxSegment: 600, step: 1 << 20}
		for i := range 10 + random.IntN(40) {
			content := make([]byte, page.Size)
			content[0], content[1] = byte(random.Uint32()), 1
			require.NoError(t, s.Append([]Block{Pack(page.Number(random.IntN(pages)), page.Sum(content), content)}, Stamp{Position: Position{Term{Index: step * seed}, step * uint64(i)}}))
			for more := true; more; {
				more, err = s.Tidy()
				require.NoError(t, err)
			}
		}
		require.NoError(t, s.Sync())
		return fs, s.Tree().Root()
	}
	var whole int
	for seed := range uint64(300) {
		backup, old := worked(2 * seed)
		fs, current := worked(2*seed + 1)
		for _, folder := range folders {
			copyFolder(t, fs, backup, folder)
		}
		if s, err := open(fs); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			if s, sound, _ := Salvage(fs, dir, pages); sound {
				require.Contains(t, []page.Hash{old, current}, s.Tree().Root(), "seed %d, salvaged", seed)
			}
		} else {
			require.Contains(t, []page.Hash{old, current}, s.Tree().Root(), "seed %d", seed)
			whole++
		}
	}
	require.NotZero(t, whole, "a backup that replaces every segment is only old")
}

func TestABackupThatIsCopiedOverItsOwnStoreNeverMixesWithIt(t *testing.T) {
	require.Zero(t, ownMixtures(t, func(*memfs.FS) {}))
}

func TestABackupNeverMixesWithRewritesThatHaveNoBasis(t *testing.T) {
	mixed := ownMixtures(t, func(fs *memfs.FS) {
		names, err := fs.List(testDir)
		require.NoError(t, err)
		for _, name := range names {
			content, err := vfs.ReadFile(fs, filepath.Join(testDir, name))
			require.NoError(t, err)
			content = bytes.ReplaceAll(content, []byte(basisMagic), make([]byte, len(basisMagic)))
			require.NoError(t, vfs.WriteFile(fs, filepath.Join(testDir, name), content))
		}
	})
	require.Zero(t, mixed)
}

// ownMixtures copies a store's backups over it, and counts the results that open as a disk which it never had.
func ownMixtures(t *testing.T, beforeOpening func(*memfs.FS)) (mixed int) {
	fs, random := memfs.New(), rand.New(rand.NewPCG(1, 0))
	s := openSmall(t, fs)
	var backups []*memfs.FS
	var roots []page.Hash
	for range 40 {
		put(t, s, blockOf(page.Number(random.IntN(6)), rawContent+random.IntN(2)))
		require.NoError(t, s.Sync())
		backups, roots = append(backups, fs.Clone()), append(roots, s.Tree().Root())
		for i := max(len(backups)-6, 0); i < len(backups); i++ {
			restored := fs.Clone()
			copyFolder(t, restored, backups[i], testDir)
			beforeOpening(restored)
			if got, err := Open(restored, testDir, testPages); err != nil {
				require.ErrorIs(t, err, ErrDamaged)
			} else if !slices.Contains(roots[i:], got.Tree().Root()) {
				mixed++
			}
		}
	}
	return mixed
}

func copyFolder(t *testing.T, to, from vfs.FS, folder string) {
	names, err := from.List(folder)
	require.NoError(t, err)
	for _, name := range names {
		if content, err := vfs.ReadFile(from, filepath.Join(folder, name)); err == nil {
			require.NoError(t, vfs.WriteFile(to, filepath.Join(folder, name), content))
		}
	}
}
