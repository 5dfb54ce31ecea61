//go:build long || external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/guest"
)

func TestAStandInThatNobodyAskedForUsesOnlyABlankDisk(t *testing.T) {
	w := onLoopback(t)
	blank, late := make([]byte, 4<<20), make([]byte, 4<<20)
	copy(late[3<<20:], "data behind a blank start")
	for name, content := range map[string][]byte{"blank": blank, "late": late} {
		w.must("image", "import", w.write(name+".raw", content), "--name", name, "--site", "north", "--format", "raw")
	}
	_, err := w.api.CreateDesktop(w.soon(), &apiv1.CreateDesktopRequest{Name: "call", Image: "late", Site: "north", MemoryBytes: 1 << 20})
	require.NoError(t, err)
	require.Contains(t, w.on("north/1").run("desktop", "create", "command", "--image", "late", "--site", "north", "--memory", "1MiB").stderr, "leaves its disk alone")
	w.must("desktop", "bulk-create", w.write("staff.csv", []byte("name,home,work,image\nrow,north,north,late\nfresh,north,north,blank\n")), "--memory", "1MiB")
	require.Equal(t, guest.ArgsDigest(""), w.desktop("fresh").show().GetGuestArgsDigest())
	for _, name := range []string{"call", "command", "row"} {
		require.Equal(t, guest.ArgsDigest("disk_off = true\n"), w.desktop(name).show().GetGuestArgsDigest(), name)
	}
}
