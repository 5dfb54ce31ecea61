//go:build external

package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestADesktopReadsAndLeavesAHostThatCannotMendItsImage(t *testing.T) {
	w := onLoopback(t)
	disk, layers, _ := w.office()
	host := cluster.Node(disk.show().GetHost())
	path := w.layerFile(host, layers[1])
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.Symlink(path, path+".loop")) // which no call can open
	require.NoError(t, os.Rename(path+".loop", path))
	require.NoError(t, file.Truncate(0))

	disk.compare()
	w.must("move", disk.name, string(w.others(host)[0]))
	disk.compare()
}
