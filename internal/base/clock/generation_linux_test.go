package clock

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGenerationFollowsThePageOfAHypervisorThatCountsThem(t *testing.T) {
	for name, c := range map[string]struct {
		magic string
		flags uint64
		want  uint64
	}{"it counts": {"VCLK", 0x180, 7}, "it does not": {"VCLK", 0x80, 0}, "it is another device": {"KLCV", 0x180, 0}} {
		page, device := make([]byte, 4096), filepath.Join(t.TempDir(), "vmclock0")
		copy(page, c.magic)
		binary.LittleEndian.PutUint64(page[24:], c.flags)
		file, err := os.Create(device)
		require.NoError(t, err)
		_, err = file.Write(page)
		require.NoError(t, err)
		generation, err := Generations(device)
		require.NoError(t, err)
		require.Zero(t, generation(), name)

		_, err = file.WriteAt([]byte{7}, 104)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.Equal(t, c.want, generation(), name)
	}
	generation, err := Generations(filepath.Join(t.TempDir(), "missing"))
	require.NoError(t, err)
	require.Zero(t, generation())
}
