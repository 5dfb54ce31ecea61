//go:build long || external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWhatTheStandbysDiskHoldsAtAnotherOffsetIsNotSentAgain(t *testing.T) {
	w := onLoopback(t)
	w.must("desktop", "create", "alice", "--image", "base", "--site", string(north), "--memory", "32MiB", "--workload", "off")
	disk, download := w.desktop("alice").open(baseImage(baseKey)), make([]byte, 4*mib)
	_, _ = disk.source.Read(download)
	write := func(off int64) {
		copy(disk.want[off:], download)
		require.NoError(t, disk.device.WriteAt(w.soon(), download, off))
	}
	write(4 * mib)
	w.must("prepare", "alice", string(south))
	w.eventually(func(c *assert.CollectT) {
		s := disk.standby(south)
		assert.True(c, s.GetCompared() != nil && s.GetBytesBehind() == 0, "%v", s)
	})
	w.copyAhead(false, north)
	write(10*mib + 100)
	require.Less(t, move(disk.desktop, south).GetBytesSent(), uint64(len(download)/4))
	disk.compare()
}
