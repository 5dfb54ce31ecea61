package memfs

import (
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// outcomes crashes many copies of fs, and returns what can be left: each file's
// name, and the first byte of each of its sectors.
func outcomes(t *testing.T, fs *FS) []string {
	seen := map[string]bool{}
	for seed := range uint64(500) {
		clone := fs.Clone()
		clone.Crash(rand.New(rand.NewPCG(seed, 0)))
		names, err := clone.List("/")
		require.NoError(t, err)
		for i, name := range names {
			content, err := vfs.ReadFile(clone, name)
			require.NoError(t, err)
			names[i] += "="
			for sector := range slices.Chunk(content, sectorSize) {
				names[i] += string(max(sector[0], '0'))
			}
		}
		seen[strings.Join(names, " ")] = true
	}
	return slices.Sorted(maps.Keys(seen))
}

func sectors(firsts string) (content []byte) {
	for _, c := range firsts {
		content = append(content, strings.Repeat(string(c), sectorSize)...)
	}
	return content
}

// written returns a file system with the durable file f=aa, and an unsynced write of bb over its second sector.
func written(t *testing.T) (*FS, vfs.File) {
	fs := New()
	require.NoError(t, vfs.WriteFile(fs, "f", sectors("aa")))
	f, err := fs.Open("f")
	require.NoError(t, err)
	_, err = f.WriteAt(sectors("bb"), sectorSize)
	require.NoError(t, err)
	return fs, f
}

func TestACrashTearsOnlyUnsyncedWrites(t *testing.T) {
	fs, f := written(t)
	require.Equal(t, []string{"f=aa", "f=aa0", "f=aab", "f=ab", "f=ab0", "f=abb"}, outcomes(t, fs))
	require.NoError(t, f.Sync())
	require.Equal(t, []string{"f=abb"}, outcomes(t, fs))

	fs.Crash(rand.New(rand.NewPCG(1, 1)))
	require.ErrorIs(t, f.Sync(), os.ErrClosed)
}

func TestACrashUndoesOnlyUnsyncedFolderChanges(t *testing.T) {
	fs := New()
	require.NoError(t, vfs.WriteFile(fs, "f", sectors("a")))
	require.NoError(t, vfs.WriteFile(fs, "x", nil))
	require.NoError(t, fs.Rename("f", "g"))
	require.NoError(t, fs.Remove("x"))
	require.Equal(t, []string{"f=a", "f=a x=", "g=a", "g=a x="}, outcomes(t, fs))
	require.NoError(t, fs.SyncDir("."))
	require.Equal(t, []string{"g=a"}, outcomes(t, fs))
}

func TestAFailedSyncLosesWritesThatStayReadable(t *testing.T) {
	fs, f := written(t)
	fs.SetHook(func(Op, string) error { return syscall.EIO })
	require.ErrorIs(t, f.Sync(), syscall.EIO)
	fs.SetHook(nil)
	require.NoError(t, f.Sync())
	content, err := vfs.ReadFile(fs, "f")
	require.NoError(t, err)
	require.Equal(t, sectors("abb"), content)
	require.Equal(t, []string{"f=aa0"}, outcomes(t, fs))
}

func TestAFailedWriteIsShort(t *testing.T) {
	fs, f := written(t)
	fs.SetHook(func(Op, string) error { return syscall.ENOSPC })
	n, err := f.WriteAt(sectors("ccc"), 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, sectorSize, n)
}

func TestAFlipOutlivesACrash(t *testing.T) {
	fs := New()
	require.NoError(t, vfs.WriteFile(fs, "f", []byte{1, 2}))
	require.NoError(t, fs.Flip("f", 1))
	require.Error(t, fs.Flip("f", 2))
	for range 2 {
		content, err := vfs.ReadFile(fs, "f")
		require.NoError(t, err)
		require.Equal(t, []byte{1, 0xfd}, content)
		fs.Crash(rand.New(rand.NewPCG(1, 1)))
	}
}
