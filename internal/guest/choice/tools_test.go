//go:build external

package choice

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWhatTheUsualToolsMakeIsRecognized(t *testing.T) {
	for script, want := range map[string]Content{
		"mkfs.ext2 -q d": {Name: "an ext4 file system"}, "mkfs.ext4 -q -b 4096 d": {Name: "an ext4 file system"},
		"mkswap d": {Name: "a swap area"}, "mkfs.minix -2 d": {Name: "a MINIX file system"}, "mkfs.minix -3 d": {Name: "a MINIX file system"},
		"mkdir f && mkfs.cramfs f d": {Name: "a cramfs file system"},
		"mformat -i d -T 16384 ::":   {Name: "a boot sector", Bootable: true},
	} {
		sh := exec.CommandContext(t.Context(), "sh", "-c", "PATH=$PATH:/sbin; truncate -s 8M d && "+script)
		sh.Dir = t.TempDir()
		out, err := sh.CombinedOutput()
		require.NoError(t, err, "%s: %s", script, strings.TrimSpace(string(out)))
		disk, err := os.ReadFile(filepath.Join(sh.Dir, "d"))
		require.NoError(t, err)
		assert.Equal(t, want, Inspect(disk[:min(len(disk), HeadBytes)]), script)
	}
}
