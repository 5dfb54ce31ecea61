//go:build long || external

package e2e

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// heap returns pages of records, each with a pointer to the next, a counter and a pointer to elsewhere.
func heap(pages int, seed uint64) (content []byte) {
	draw := rand.New(rand.NewPCG(seed, 0))
	for i := uint64(0); len(content) < pages*page.Size; i++ {
		for _, word := range []uint64{0x7fab_0000_0000 + (i+1)*32, seed<<20 + i, 0x7f00_0000_0000 + draw.Uint64N(1<<12)*16, 0} {
			content = binary.LittleEndian.AppendUint64(content, word)
		}
	}
	return content
}

func TestARefreshThatHasTimeIsDenseAndArrivesIntact(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, LogLevel: slog.LevelDebug, Env: []string{idleVariable + "=1"}})
	w.must("desktop", "create", "alice", "--image", "base", "--site", string(north), "--memory", "32MiB", "--workload", "off")
	disk := w.desktop("alice").open(baseImage(baseKey))
	host := cluster.Node(disk.show().GetHost())
	w.must("prepare", "alice", string(south))

	// A standby that has only just been asked for has no time, so this goes on until it is old enough.
	const pages = 128
	for round := 0; !strings.Contains(w.log(host), "a batch is dense"); round++ {
		off := int64(baseBytes + round*pages*page.Size)
		require.Less(t, off, int64(diskBytes), "no refresh was dense")
		part := disk.want[off:][:pages*page.Size]
		copy(part, heap(pages, uint64(round)))
		before := disk.standby(south).GetCompared().AsTime()
		require.NoError(t, disk.device.WriteAt(w.soon(), part, off))
		w.eventually(func(c *assert.CollectT) {
			s := disk.standby(south)
			assert.True(c, s.GetCompared().AsTime().After(before) && s.GetBytesBehind() == 0, "%v", s)
		})
	}
	require.NotContains(t, w.log(host), "copying ahead broke off")
	w.copyAhead(false, north)
	require.Less(t, move(disk.desktop, south).GetBytesSent(), uint64(pages*page.Size/8))
	disk.compare()
}
