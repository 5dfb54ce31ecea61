//go:build long || external

package e2e

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStoppedDesktopsHardwareChangesAndItsStandbysFollow(t *testing.T) {
	w := onLoopback(t)
	d := w.give("ann", "anns", north)
	user, _ := w.issue("ann", desk)
	w.must("move", d.name, "south")
	w.must("move", d.name, "north") // so south has a standby of the old sizes
	was := d.show()
	require.Contains(t, w.fails(refused, "desktop", "set", d.name, "--memory", "32MiB"), "must be stopped")
	w.must("desktop", "stop", d.name)
	require.Contains(t, w.fails(refused, "desktop", "set", d.name, "--disk", "64KiB"), "cannot shrink")
	require.Contains(t, w.fails(refused, "desktop", "set", d.name, "--cpus", "2"), "only a qemu guest")
	user.fails(refused, "desktop", "set", d.name, "--disk", "1GiB")

	// The second change leaves standbys with pages beyond the end of the memory.
	for i, c := range []struct{ memory, disk, said string }{
		{"64MiB", "1GiB", "64 MiB of memory and a disk of 1.0 GiB"}, {"2MiB", "65GiB", "2.0 MiB of memory and a disk of 65 GiB"},
	} {
		w.must("desktop", "stop", d.name)
		require.Contains(t, w.must("desktop", "set", d.name, "--memory", c.memory, "--disk", c.disk), c.said)
		last, content := int64(d.show().GetDiskBytes())-4096, bytes.Repeat([]byte{byte(i + 1)}, 4096)
		disk, err := w.api.Disk(w.soon(), d.name)
		require.NoError(t, err)
		require.NoError(t, disk.WriteAt(w.soon(), content, last))
		require.NoError(t, disk.Close())

		w.must("desktop", "start", d.name)
		conn := user.connect(d.name, "--follow=false").dial()
		w.must("move", d.name, "south", "--dry-run")
		for _, to := range []string{"south", "north"} {
			require.Regexp(t, "checksums +match", w.must("move", d.name, to))
			w.works(conn)
		}
		disk, err = w.api.Disk(w.soon(), d.name)
		require.NoError(t, err)
		got := make([]byte, 2*len(content))
		require.NoError(t, disk.ReadAt(w.soon(), got, last-4096))
		require.NoError(t, disk.Close())
		require.Equal(t, append(make([]byte, 4096), content...), got)
	}
	w.whole()
	require.Equal(t, was.GetUser(), d.show().GetUser())
	require.Len(t, d.show().GetReplicas(), 3)
}
