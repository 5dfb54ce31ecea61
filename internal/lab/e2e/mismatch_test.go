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

// certain is the first step after which no delay can undo a cutover. Peers say NO if an earlier one is held for 50 ms.
const certain = "received Opened"

const missed = "missed"

// memory opens that of the desktop's latest process, and returns a place in it that the desktop does not write.
func (d *desktop) memory() (f *os.File, unused int64) {
	runs := d.runs()
	files, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", runs[len(runs)-1].pid))
	require.NoError(d.t, err)
	for _, name := range files {
		target, _ := os.Readlink(name)
		if info, err := os.Stat(name); err == nil && strings.Contains(target, "driftdesk-memory") && info.Size() > mib {
			f, err = os.OpenFile(name, os.O_RDWR, 0)
			require.NoError(d.t, err)
			d.t.Cleanup(func() { f.Close() })
			return f, info.Size() - page.Size
		}
	}
	d.t.Fatal("the desktop's process has no memory")
	return nil, 0
}

// missedWrite returns what writes to the desktop's memory past the kernel's tracker. After the last scan, any tracker misses it.
func (d *desktop) missedWrite() func(step) {
	f, at := d.memory()
	return func(step) {
		_, err := f.WriteAt([]byte(missed), at)
		assert.NoError(d.t, err)
	}
}

func TestAWriteThatTheTrackerMissedArrives(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	left := d.runs()[0].pid
	d.trap("received Prepared", nil, d.missedWrite()) // the last step before the pause
	require.Regexp(t, `checksums +match\n`, w.must("move", "alice", "south"))
	d.await("run at south", func() bool { return d.starts[len(d.starts)-1].pid != left })
	f, at := d.memory()
	got := make([]byte, len(missed))
	_, err := f.ReadAt(got, at)
	require.NoError(t, err)
	require.Equal(t, missed, string(got))
	require.Zero(t, d.reboots())
}

// The write comes after the pause's check, and so stands for one in a pause that has none.
func TestAMoveWhoseTrackerMissedAWriteSaysSo(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	d.trap(certain, nil, d.missedWrite())
	const id = "m1"
	require.Regexp(t, `checksums +DIFFER`, w.must("move", "alice", "south", "--id", id))
	w.alarm(south, "memory that was not the source's.*: alice")
	require.Regexp(t, `checksums +DIFFER`, w.must("move", "watch", "alice"))
	require.Contains(t, d.follow(id).GetReason(), "missed a write")
	require.Contains(t, w.must("events", "--action", "move.mismatch"), "alice")
	d.stall("wrong memory")
	require.Equal(t, 1, d.reboots())
}

func TestAMoveThatWasCheckedInItsPauseNeedsNoMoreFromItsSource(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	source := d.host()
	w.must("move", "alice", "south")
	w.hit(w.KillDaemon, source)
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, `checksums +match\n`, w.on("south/1").run("move", "watch", "alice").stdout)
	})
}
