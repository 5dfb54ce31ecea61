package doctor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAVolumeIsEncryptedOnlyIfAllThatItLiesOnIs(t *testing.T) {
	sys := t.TempDir()
	device := func(name, uuid string, beneath ...string) string {
		dir := filepath.Join(sys, name)
		require.NoError(t, os.MkdirAll(filepath.Join(dir, "dm"), 0o700))
		require.NoError(t, os.MkdirAll(filepath.Join(dir, "slaves"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, "dm", "uuid"), []byte(uuid), 0o600))
		for _, other := range beneath {
			require.NoError(t, os.Symlink(other, filepath.Join(dir, "slaves", filepath.Base(other))))
		}
		return dir
	}
	plain := device("sda", "")
	luks := device("dm-0", "CRYPT-LUKS2-1234-data\n", plain)
	require.False(t, encrypted(plain))
	require.True(t, encrypted(luks))
	require.True(t, encrypted(device("dm-1", "LVM-a", luks)))
	require.False(t, encrypted(device("dm-2", "LVM-b", luks, plain)))
	require.False(t, encrypted(device("dm-3", "CRYPT-VERITY-5678", plain)))
}
