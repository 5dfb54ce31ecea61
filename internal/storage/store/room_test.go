package store

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

// trimmed returns a store from which one page in so many has been dropped, and not yet compacted away.
func trimmed(t *testing.T, room *Room, every page.Number) (*memfs.FS, *Store) {
	fs := memfs.New()
	s := openSmall(t, fs)
	s.Share(room)
	var dropped []Block
	for n := range page.Number(60) {
		if put(t, s, blockOf(n, rawContent)); n%every == 0 {
			dropped = append(dropped, blockOf(n, -1))
		}
	}
	require.NoError(t, s.Append(dropped, stampOf(1)))
	return fs, s
}

func TestARewriteThatFindsTheDiskFullHarmsNothing(t *testing.T) {
	room := new(Room)
	fs, s := trimmed(t, room, 2)
	before, full := s.Bytes(), 0
	room.Set(1<<20, 1<<19)
	fs.SetHook(func(op memfs.Op, path string) error {
		if op == memfs.OpWrite && filepath.Base(path) == draftName {
			full++
			return syscall.ENOSPC
		}
		return nil
	})
	for range 3 {
		put(t, s)
	}
	require.Equal(t, 1, full, "it is not tried again until the space has been measured")
	names, err := fs.List(testDir)
	require.NoError(t, err)
	require.NotContains(t, names, draftName)

	fs.SetHook(nil)
	room.Set(1<<20, 1<<19)
	put(t, s)
	require.Less(t, s.Bytes(), before*4/5)
	require.Zero(t, room.taken)
}

func TestRewritesTakeTurnsAtTheLastSpace(t *testing.T) {
	room := new(Room)
	_, first := trimmed(t, room, 2)
	_, second := trimmed(t, room, 2)
	room.Set(6<<10, 1<<19)
	for first.rewrite == nil {
		_, err := first.Tidy()
		require.NoError(t, err)
	}
	put(t, second)
	require.True(t, second.Untidy())
	for _, s := range []*Store{first, second} {
		room.Set(12<<10, 1<<19)
		put(t, s)
		require.False(t, s.Untidy())
	}
}

func TestASmallTrimMakesRoomOnceSpaceIsShort(t *testing.T) {
	room := new(Room)
	_, s := trimmed(t, room, 4)
	s.SetThrifty(true)
	room.Set(1<<30, 1<<19)
	require.False(t, s.Untidy())
	before := s.Bytes()
	room.Set(1<<18, 1<<19)
	put(t, s)
	require.Less(t, s.Bytes(), before*9/10)
}
