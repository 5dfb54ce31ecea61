//go:build long || external

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// missedWrite returns what writes to the desktop's memory at a step after the last scan, so that any tracker misses it.
func (d *desktop) missedWrite() func(step) {
	t := d.t
	files, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", d.runs()[0].pid))
	require.NoError(t, err)
	return func(step) {
		for _, name := range files {
			target, _ := os.Readlink(name)
			if info, err := os.Stat(name); err == nil && strings.Contains(target, "driftdesk-memory") && info.Size() > mib {
				f, err := os.OpenFile(name, os.O_RDWR, 0)
				if assert.NoError(t, err) {
					_, err = f.WriteAt([]byte("missed"), info.Size()-page.Size)
					assert.NoError(t, err)
					f.Close()
				}
			}
		}
	}
}

func TestAMoveWhoseTrackerMissedAWriteSaysSo(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	d.trap("send Release", nil, d.missedWrite())
	const id = "m1"
	require.Regexp(t, `checksums +DIFFER`, w.must("move", "alice", "south", "--id", id))
	w.alarm(south, "memory that was not the source's.*: alice")
	require.Regexp(t, `checksums +DIFFER`, w.must("move", "watch", "alice"))
	require.Contains(t, d.follow(id).GetReason(), "missed a write")
	require.Contains(t, w.must("events", "--action", "move.mismatch"), "alice")
	d.stall("wrong memory")
	require.Equal(t, 1, d.reboots())
}

func TestAMoveSaysThatItsChecksumsMatchOnlyAfterTheFullHash(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	source := d.host()
	w.must("move", "alice", "south")
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, `checksums +match\n`, w.on("south/1").run("move", "watch", "alice").stdout)
	})
	w.hit(w.KillDaemon, source)
	require.Contains(t, w.on("south/1").must("move", "watch", "alice"), "has not confirmed")
}
