package mark

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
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

func TestAMarkThatIsRemovedIsMended(t *testing.T) {
	fs := memfs.New()
	m, _ := Open(fs, "marks/a", 1)
	m.Set(7)
	require.NoError(t, fs.Remove("marks/a"))
	m.Mend()
	_, words := Open(fs, "marks/a", 1)
	require.Equal(t, []uint64{7}, words)
}

func TestAMarkThatIsCopiedBackSaysSo(t *testing.T) {
	for name, restore := range map[string]func(path string, old []byte) error{
		"as a new file": func(path string, old []byte) error { return vfs.WriteFile(vfs.OS, path, old) },
		"in place": func(path string, old []byte) error {
			time.Sleep(3 * slack)
			return os.WriteFile(path, old, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "a")
			m, _ := Open(vfs.OS, path, 1)
			m.Set(1)
			old, err := os.ReadFile(path)
			require.NoError(t, err)
			m.Set(2)
			require.NoError(t, m.Close())
			m, _ = Open(vfs.OS, path, 1)
			require.False(t, m.Copied())

			require.NoError(t, restore(path, old))
			m, words := Open(vfs.OS, path, 1)
			require.Equal(t, []uint64{1}, words)
			require.True(t, m.Copied())

			m.Set(1)
			require.NoError(t, m.Close())
			m, _ = Open(vfs.OS, path, 1)
			require.False(t, m.Copied())
		})
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(make([]byte, ImprintSize+checksumSize), uint8(0))
	f.Add(make([]byte, wordSize+ImprintSize+checksumSize), uint8(1))
	f.Fuzz(func(t *testing.T, data []byte, count uint8) {
		if words := decode(data, int(count)); words != nil {
			require.Len(t, words, int(count))
		}
	})
}
