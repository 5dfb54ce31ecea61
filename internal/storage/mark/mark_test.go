package mark

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func TestAMarkIsWhatWasLastSetOrMissing(t *testing.T) {
	fs := memfs.New()
	found := func() []uint64 { _, words := Open(fs, "marks/a", 2); return words }
	m, words := Open(fs, "marks/a", 2)
	require.Nil(t, words)
	m.Set(1, 2)
	require.Equal(t, []uint64{1, 2}, found())

	fs.SetHook(func(op memfs.Op, _ string) error {
		if op == memfs.OpWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	m.Set(3, 4)
	require.Nil(t, found())
	fs.SetHook(nil)
	m.Set(3, 4)
	require.Equal(t, []uint64{3, 4}, found())

	require.NoError(t, fs.Flip("marks/a", 3))
	require.Nil(t, found())
}

func FuzzDecode(f *testing.F) {
	f.Add(make([]byte, checksumSize), uint8(0))
	f.Add(make([]byte, wordSize+checksumSize), uint8(1))
	f.Fuzz(func(t *testing.T, data []byte, count uint8) {
		if words := decode(data, int(count)); words != nil {
			require.Len(t, words, int(count))
		}
	})
}
