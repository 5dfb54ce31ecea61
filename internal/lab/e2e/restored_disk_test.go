//go:build external

package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnOpenDiskOutlivesAPowerCutAndEndsAtARestoreInPlace(t *testing.T) {
	w := onOwnDisks(t)
	copyOffline := func(from, to string) {
		defer w.hit(w.PowerLoss, w.Nodes(north)...)()
		for _, node := range w.Nodes(north) {
			disk := filepath.Dir(w.nodes[node].DataDir)
			require.NoError(t, exec.Command("cp", "--sparse=always", disk+from, disk+to).Run())
		}
	}
	open := w.idle("alice").open(baseImage(baseKey))
	open.scribble()
	copyOffline(".img", ".backup")
	open.compare()
	open.scribble()

	copyOffline(".backup", ".img")
	require.ErrorContains(t, open.device.WriteAt(w.soon(), []byte("onto an older disk"), 0), "has been restored, recovered or rolled back")
}
