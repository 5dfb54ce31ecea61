//go:build external

package source

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADeviceThatIsInUseIsRefused(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a loop device needs root")
	}
	backing := filepath.Join(t.TempDir(), "volume")
	require.NoError(t, os.WriteFile(backing, make([]byte, 1<<20), 0o600))
	out, err := exec.CommandContext(t.Context(), "losetup", "--find", "--show", backing).Output()
	require.NoError(t, err)
	device := strings.TrimSpace(string(out))
	defer func() { require.NoError(t, exec.CommandContext(t.Context(), "losetup", "--detach", device).Run()) }()

	holder, err := os.OpenFile(device, os.O_RDWR|os.O_EXCL, 0) // as a mount holds it
	require.NoError(t, err)
	_, err = Open(device, Raw)
	require.NoError(t, holder.Close())
	require.ErrorContains(t, err, "in use")

	s, err := Open(device, Raw)
	require.NoError(t, err)
	defer s.Close()
	require.NoError(t, s.checkUnchanged())
	writer, err := os.OpenFile(device, os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.WriteString("meanwhile")
	require.NoError(t, err)
	require.ErrorContains(t, s.checkUnchanged(), "changed while it was read")
}
