package vfs_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func TestTheMachineAndTheModelBehaveAlike(t *testing.T) {
	for name, fs := range map[string]vfs.FS{"os": vfs.OS, "memfs": memfs.New()} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			dir := filepath.Join(root, "a", "b")
			x, y := filepath.Join(dir, "x"), filepath.Join(dir, "y")
			_, err := fs.Create(x)
			require.ErrorIs(t, err, os.ErrNotExist)
			require.NoError(t, fs.MkdirAll(dir))
			require.NoError(t, fs.MkdirAll(dir))
			require.NoError(t, vfs.WriteFile(fs, y, []byte("hello")))
			require.Error(t, fs.MkdirAll(y))

			f, err := fs.Open(y)
			require.NoError(t, err)
			require.NoError(t, f.Truncate(2))
			_, err = f.WriteAt([]byte("!"), 4)
			require.NoError(t, err)
			n, err := f.ReadAt(make([]byte, 8), 1)
			require.Equal(t, 4, n)
			require.Equal(t, io.EOF, err)
			require.NoError(t, f.Close())
			require.Error(t, f.Sync())

			require.NoError(t, vfs.WriteFile(fs, x, nil))
			names, err := fs.List(dir)
			require.NoError(t, err)
			require.Equal(t, []string{"x", "y"}, names)
			require.NoError(t, fs.Rename(y, x))
			content, err := vfs.ReadFile(fs, x)
			require.NoError(t, err)
			require.Equal(t, "he\x00\x00!", string(content))

			require.ErrorIs(t, fs.Remove(y), os.ErrNotExist)
			require.ErrorIs(t, fs.Remove(dir), syscall.ENOTEMPTY)
			require.NoError(t, fs.RemoveAll(filepath.Dir(dir)))
			require.NoError(t, fs.RemoveAll(dir))
			_, err = fs.List(dir)
			require.ErrorIs(t, err, os.ErrNotExist)
		})
	}
}

func TestOnlyTheOwnerHasAccess(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b")
	require.NoError(t, vfs.OS.MkdirAll(dir))
	require.NoError(t, vfs.WriteFile(vfs.OS, filepath.Join(dir, "x"), nil))
	for path, want := range map[string]os.FileMode{filepath.Dir(dir): 0o700, dir: 0o700, filepath.Join(dir, "x"): 0o600} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, want, info.Mode().Perm(), path)
	}
}

func TestWriteFileIsAtomicAndDurableWhicheverOperationFails(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for trial := range 700 {
		fs, failIn := memfs.New(), trial%7
		require.NoError(t, vfs.WriteFile(fs, "f", []byte("old")))
		allowed := []string{"new"}
		fs.SetHook(func(memfs.Op, string) error {
			if failIn--; failIn == 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		if err := vfs.WriteFile(fs, "f", []byte("new")); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			allowed = append(allowed, "old")
		}
		fs.SetHook(nil)
		fs.Crash(r)
		content, err := vfs.ReadFile(fs, "f")
		require.NoError(t, err)
		require.Contains(t, allowed, string(content))
	}
}

func TestALongWriteLandsWholeAtAnyOffset(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "f"), make([]byte, 1<<20+77)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want[5:])
	f, err := vfs.OS.Create(path)
	require.NoError(t, err)
	n, err := f.WriteAt(want[5:], 5)
	require.NoError(t, errors.Join(err, f.Sync(), f.Close()))
	require.Equal(t, len(want)-5, n)
	got, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, want, got)
}
