//go:build external

package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestADesktopReadsAndLeavesAHostThatCannotMendItsImage(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, FailoverAfter: patience / 3})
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
	w.eventually(func(c *assert.CollectT) { assert.NotEqual(c, string(host), disk.show().GetHost()) })
	require.NotContains(t, w.must("events"), "reboot")
	disk.compare()
}
