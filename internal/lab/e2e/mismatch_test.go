//go:build long || external

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// certain is the first step after which no delay can undo a cutover. Peers say NO if an earlier one is held for 50 ms.
const certain = "received Opened"

const missed = "missed"

// openMemory opens that of a desktop's process, and returns a place in it that the desktop does not write.
func openMemory(pid int) (_ *os.File, unused int64, _ error) {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, name := range files {
		target, _ := os.Readlink(name)
		if info, err := os.Stat(name); err == nil && strings.Contains(target, "driftdesk-memory") && info.Size() > mib {
			f, err := os.OpenFile(name, os.O_RDWR, 0)
			return f, info.Size() - page.Size, err
		}
	}
	return nil, 0, errors.New("the desktop's process has no memory")
}

// memory is openMemory for the desktop's latest process.
func (d *desktop) memory() (f *os.File, unused int64) {
	runs := d.runs()
	f, unused, err := openMemory(runs[len(runs)-1].pid)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { f.Close() })
	return f, unused
}

// bootLeaky boots a desktop, and also returns what writes to its first process's memory past the tracker.
// That takes a mapping that was made before the memory was sealed.
func (w *world) bootLeaky(name string) (*desktop, func(step)) {
	d, leaks := w.desktop(name), make(chan []byte, 1)
	var once sync.Once
	d.mu.Lock()
	d.came = func(pid int) {
		once.Do(func() {
			defer close(leaks)
			f, at, err := openMemory(pid)
			if assert.NoError(w.t, err) {
				defer f.Close()
				leak, err := unix.Mmap(int(f.Fd()), at, page.Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
				assert.NoError(w.t, err)
				leaks <- leak
			}
		})
	}
	d.mu.Unlock()
	w.boot(name, light())
	leak := <-leaks
	require.NotEmpty(w.t, leak)
	return d, func(step) { copy(leak, missed) }
}

func TestAWriteThatTheTrackerMissedArrives(t *testing.T) {
	w := onLoopback(t)
	d, spoil := w.bootLeaky("alice")
	left := d.runs()[0].pid
	d.trap("received Prepared", nil, spoil) // the last step before the pause
	require.Regexp(t, `checksums +match\n`, w.must("move", "alice", "south"))
	d.await("run at south", func() bool { return d.starts[len(d.starts)-1].pid != left })
	f, at := d.memory()
	got := make([]byte, len(missed))
	_, err := f.ReadAt(got, at)
	require.NoError(t, err)
	require.Equal(t, missed, string(got))
	require.Zero(t, d.reboots())
	_, err = f.WriteAt(got, at)
	require.ErrorIs(t, err, unix.EPERM, "the memory that has arrived is sealed")
}

// delayChecks makes each of the desktop's checks too late for its pause, and counts them.
func (d *desktop) delayChecks() *atomic.Int32 {
	checks := new(atomic.Int32)
	d.onStep(func(s step) order {
		if s.Name != "verify" {
			return order{}
		}
		checks.Add(1)
		return order{Delay: handoff.ReadyDeadline + 50*time.Millisecond}
	})
	return checks
}

func TestAMoveWhoseChecksAreLateGoesOnlyWhereAnOperatorAllowsIt(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	source, checks := d.host(), d.delayChecks()
	id := request(d, south)
	d.await("have three checks", func() bool { return checks.Load() >= 3 })
	require.Equal(t, source, d.host())

	path := config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), source)
	settings, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte("move_unverified = true\n"), settings...), 0o600))
	w.hit(w.KillDaemon, source)()
	d.ends(id, arrived)
	require.Regexp(t, `checksums +match\n`, w.must("move", "watch", "alice"))
	require.Zero(t, d.reboots())
}

func TestADesktopThatIsGrownBeyondItsHostsCoresIsWarnedOf(t *testing.T) {
	w := onLoopback(t)
	w.idle("alice")
	w.must("desktop", "stop", "alice")
	require.Empty(t, w.on(desk).run("desktop", "set", "alice", "--memory", "16MiB").stderr)
	require.Contains(t, w.on(desk).run("desktop", "set", "alice", "--memory", "256GiB").stderr, "its moves will be refused while it runs")
}

// The write comes after the pause's check, and so stands for one in a pause that has none.
func TestAMoveWhoseTrackerMissedAWriteSaysSo(t *testing.T) {
	w := onLoopback(t)
	d, spoil := w.bootLeaky("alice")
	d.trap(certain, nil, spoil)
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
