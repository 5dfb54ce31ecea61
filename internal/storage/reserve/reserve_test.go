package reserve

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func TestAWriteTakesFromTheReserveWhatItNeeds(t *testing.T) {
	const whole = 8 * margin
	r, disk := New(filepath.Join(t.TempDir(), "reserve")), memfs.New()
	held := func() int64 {
		info, err := os.Stat(r.path)
		require.NoError(t, err)
		return info.Size()
	}
	needed := int64(0) // by a write, of what the reserve holds when it is whole
	disk.SetHook(func(op memfs.Op, _ string) error {
		if op == memfs.OpWrite && whole-held() < needed {
			return syscall.ENOSPC
		}
		return nil
	})
	write := func() error { return vfs.WriteFile(r.FS(disk), "ledger", []byte("entry")) }

	require.NoError(t, r.Fill(whole))
	require.NoError(t, write())
	require.EqualValues(t, whole, held())

	needed = 2 * margin
	require.NoError(t, write())
	require.InDelta(t, whole-needed, held(), margin)

	needed = whole + 1
	require.ErrorIs(t, write(), syscall.ENOSPC)
	require.Zero(t, held())

	require.NoError(t, r.Fill(whole))
	require.EqualValues(t, whole, held())
}

func TestANewFileTakesAnInodeFromTheReserve(t *testing.T) {
	dir := t.TempDir()
	r, disk := New(filepath.Join(dir, "reserve")), memfs.New()
	files := func() int {
		names, err := os.ReadDir(dir)
		require.NoError(t, err)
		return len(names)
	}
	require.NoError(t, r.Fill(margin))
	all := files()
	disk.SetHook(func(op memfs.Op, _ string) error {
		if op == memfs.OpCreate && files() == all {
			return syscall.ENOSPC
		}
		return nil
	})
	require.NoError(t, vfs.WriteFile(r.FS(disk), "ledger", []byte("entry")))
	require.Equal(t, all-1, files())
	require.NoError(t, r.Fill(margin))
	require.Equal(t, all, files())
}

func TestAReserveIsFilledWithoutFallocate(t *testing.T) {
	r := New(filepath.Join(t.TempDir(), "reserve"))
	r.fallocate = func(int, uint32, int64, int64) error { return syscall.EOPNOTSUPP }
	require.NoError(t, r.Fill(margin))
	require.NoError(t, r.Fill(3*margin))
	var file syscall.Stat_t
	require.NoError(t, syscall.Stat(r.path, &file))
	require.EqualValues(t, 3*margin, file.Size)
	require.GreaterOrEqual(t, file.Blocks*512, file.Size)
}
