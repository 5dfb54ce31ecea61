package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func TestARewriteWaitsForUnreadableBlocksToBeMended(t *testing.T) {
	fs := memfs.New()
	s := openSmall(t, fs)
	want := state{}
	for n := range page.Number(3) {
		put(t, s, blockOf(n, rawContent))
		want[n] = rawContent
	}
	// The second segment drops a page of the first, and has one that stays alive.
	bad := s.newest()
	require.NoError(t, s.Append([]Block{blockOf(0, -1), blockOf(3, rawContent)}, stampOf(1)))
	delete(want, 0)
	want[3] = rawContent
	fs.SetHook(func(op memfs.Op, path string) error {
		if op == memfs.OpRead && path == bad.path(testDir) && slices.Contains(s.segments, bad) {
			return syscall.EIO
		}
		return nil
	})

	var mended []page.Number
	for slices.Contains(s.segments, bad) {
		require.NoError(t, s.Append([]Block{blockOf(windows[1], rawContent)}, stampOf(1)))
		for s.Untidy() {
			_, err := s.Tidy()
			if rot, ok := errors.AsType[*RotError](err); ok {
				mended = append(mended, rot.Number)
				err = s.Append([]Block{blockOf(rot.Number, rawContent)}, stampOf(1))
			}
			require.NoError(t, err)
		}
	}
	want[windows[1]] = rawContent
	require.Contains(t, mended, page.Number(3))
	require.NoError(t, s.Sync())
	fs.Crash(rand.New(rand.NewPCG(1, 1)))
	want.check(t, openSmall(t, fs))
}

func TestAStoreAddsNoFileToAFolderThatIsNoLongerItsOwn(t *testing.T) {
	fs, s := threeSegments(t)
	require.NoError(t, s.Check())
	require.NoError(t, fs.Rename(testDir, "data/elsewhere"))
	other := openSmall(t, fs)
	require.NoError(t, s.Append([]Block{blockOf(0, rawContent), blockOf(1, rawContent), blockOf(2, rawContent)}, stampOf(1)))
	_, err := s.Tidy()
	require.ErrorContains(t, err, "removed or replaced")
	require.NoError(t, other.Close())
	state{}.check(t, openSmall(t, fs))
}
