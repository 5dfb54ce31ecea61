//go:build external

package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// copyOffline cuts the power of site north, and meanwhile copies the files of its nodes' disks from one suffix to another.
func (w *world) copyOffline(from, to string) {
	defer w.hit(w.PowerLoss, w.Nodes(north)...)()
	for _, node := range w.Nodes(north) {
		disk := filepath.Dir(w.nodes[node].DataDir)
		require.NoError(w.t, exec.Command("cp", "--sparse=always", disk+from, disk+to).Run())
	}
}

func TestAnOpenDiskOutlivesAPowerCutAndEndsAtARestoreInPlace(t *testing.T) {
	w := onOwnDisks(t)
	open := w.idle("alice").open(baseImage(baseKey))
	open.scribble()
	w.copyOffline(".img", ".backup")
	open.compare()
	open.scribble()

	w.copyOffline(".backup", ".img")
	require.ErrorContains(t, open.device.WriteAt(w.soon(), []byte("onto an older disk"), 0), "has been restored, recovered or rolled back")
}

func TestADiskThatHasOnlyBeenReadOutlivesAPowerCutAndEndsAtARestore(t *testing.T) {
	w := onOwnDisks(t)
	alice := w.idle("alice")
	writer := alice.open(baseImage(baseKey))
	w.copyOffline(".img", ".backup")
	writer.scribble()
	writer.device.Close()
	reader := alice.open(writer.want)
	reader.compare()
	w.hit(w.PowerLoss, w.Nodes(north)...)()
	reader.compare()

	w.copyOffline(".backup", ".img")
	require.ErrorContains(t, reader.device.ReadAt(w.soon(), make([]byte, 512), 0), "has been restored, recovered or rolled back")
}
