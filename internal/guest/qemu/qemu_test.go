//go:build external

package qemu

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/guest/nbd/nbdtest"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
)

const patience = 5 * time.Minute

func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != Command {
		os.Setenv("GORACE", "atexit_sleep_ms=0 halt_on_error=1") // for the supervisors
		os.Exit(m.Run())
	}
	if err := Main(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// A rig is a node's part for one desktop, and that desktop's disk.
type rig struct {
	*testing.T
	*nbdtest.Disk
	driver *Driver
	epoch  cluster.Epoch
	memory int64 // of each guest
	args   string

	stalled atomic.Bool
	waiting atomic.Int64 // writes, for the stall to end
}

func (r *rig) WriteAt(ctx context.Context, p []byte, off int64) error {
	r.waiting.Add(1)
	defer r.waiting.Add(-1)
	for r.stalled.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return r.Disk.WriteAt(ctx, p, off)
}

func newRig(t *testing.T, tracker string) *rig {
	dir := t.TempDir()
	require.NoError(t, smallguest.Build(t.Context(), filepath.Join(dir, "image")))
	image, err := os.ReadFile(filepath.Join(dir, "image"))
	require.NoError(t, err)
	r := &rig{T: t, memory: 192 * mib, Disk: nbdtest.NewDisk(len(image)), driver: NewDriver(Options{
		Dir: filepath.Join(dir, "guests"), DiskSocket: filepath.Join(dir, "nbd"),
		Program: "qemu-system-x86_64", Accelerator: "tcg", Tracker: tracker, Log: slog.Default(),
	})}
	require.NoError(t, r.Disk.WriteAt(t.Context(), image, 0))
	listener, err := socket.Listen(r.driver.options.DiskSocket)
	require.NoError(t, err)
	var servers sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		servers.Wait()
	})
	servers.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			servers.Go(func() { _ = nbd.Serve(t.Context(), conn, func(string) (nbd.Device, error) { return r, nil }) })
		}
	})
	return r
}

// A vm is a guest, with a view of its reserve.
type vm struct {
	guest.Emulator
	*rig
	*reserve
}

func (r *rig) create(arriving bool) vm {
	r.epoch++
	g, err := r.driver.Create(r.Context(), guest.Config{ID: fmt.Sprint(r.epoch), MemoryBytes: r.memory, DiskBytes: r.Size(), Args: r.args, Arriving: arriving})
	require.NoError(r, err)
	mapping, err := g.Memory().Map()
	require.NoError(r, err)
	r.Cleanup(func() {
		g.Kill()
		require.NoError(r, g.Close())
		require.NoError(r, mapping.Close())
	})
	return vm{g.(guest.Emulator), r, reserveIn(mapping.Bytes)}
}

func (v vm) run() {
	v.SetEpoch(v.epoch)
	v.Lease(clock.Now().Add(time.Hour))
	v.Resume()
}

func (v vm) pause() {
	ctx, cancel := context.WithTimeout(v.Context(), patience)
	defer cancel()
	v.Pause()
	require.NoError(v, v.Still(ctx))
}

func (v vm) said() []byte { return v.console.output[:min(atomic.LoadUint64(&v.console.said), mib)] }

// says waits until the console has shown the text so many more times.
func (v vm) says(text string, times int) {
	from := len(v.said())
	require.Eventually(v, func() bool { return bytes.Count(v.said()[from:], []byte(text)) >= times }, patience, time.Millisecond)
	require.NotContains(v, string(v.said()), "broken")
}

// copyTo copies the pages that the tracker has seen written.
func (v vm) copyTo(next vm) {
	written, err := v.Tracker().Scan()
	require.NoError(v, err)
	content := make([]byte, page.Size)
	for _, n := range written {
		require.NoError(v, v.Tracker().Visit(n, 1, func(p []byte) { copy(content, p) }))
		require.NoError(v, next.Memory().Write(n, content))
	}
}

func (v vm) memory() []byte {
	content := make([]byte, v.Memory().Pages()*page.Size)
	require.NoError(v, v.Memory().Read(0, content))
	return content
}

// checking returns a guest that runs its self-check.
func (r *rig) checking() vm {
	v := r.running("selfcheck")
	v.says("checked", 1)
	return v
}

// running returns a guest that has booted, and has moved with a command on its way to the console.
func (r *rig) running(command string) vm {
	first := r.create(false)
	first.run()
	first.says("small# ", 1)
	second := r.create(true)
	require.NoError(r, first.Checkpoint(r.Context()))
	first.copyTo(second)
	first.pause()
	first.copyTo(second)
	require.True(r, bytes.Equal(first.memory(), second.memory()), "the tracker missed a write")
	second.console.waiting = uint64(copy(second.console.untaken[:], command+"\n"))
	require.NoError(r, second.Restore(r.Context()))
	second.run()
	return second
}

// successor returns a guest with all of a still one's memory.
func (v vm) successor() vm {
	next := v.create(true)
	require.NoError(v, next.Memory().Write(0, v.memory()))
	return next
}

func TestAStalledDiskHoldsUpNeitherAPauseNorAResume(t *testing.T) {
	r := newRig(t, process.TrackAuto)
	v := r.checking()
	stuck := func() bool { return r.waiting.Load() > 0 }
	r.stalled.Store(true)
	require.Eventually(t, stuck, patience, time.Millisecond)
	v.pause()
	require.Eventually(t, func() bool { return !stuck() }, patience, time.Millisecond)
	v.Resume()
	require.Eventually(t, stuck, patience, time.Millisecond, "the write is made again")
	v.pause()

	next := v.successor()
	require.NoError(t, next.Restore(t.Context()))
	r.stalled.Store(false)
	next.run()
	next.says("checked", 2)
}

// Each change of the setting has the kernel patch its scheduler, which the other processor keeps running.
func TestAGuestPatchesCodeThatItsOtherProcessorRuns(t *testing.T) {
	v := newRig(t, process.TrackAuto).running(`dmesg -n 5; taskset 2 sh -c 'yes | dd bs=1 | dd bs=1 of=/dev/null' & ` +
		`taskset 1 sh -c 'for i in $(seq 800); do echo $((i % 2)) >/proc/sys/kernel/sched_schedstats || exit; done; echo patched $i times'`)
	ended := regexp.MustCompile(`patched 800 times|BUG|Oops|rcu|panic`)
	assert.Eventually(t, func() bool { return ended.Match(v.said()) }, patience, 10*time.Millisecond)
	require.Equal(t, "patched 800 times", string(ended.Find(v.said())), "%s", v.said())
}

func TestAGuestNeedsNoTemporaryFolder(t *testing.T) {
	r := newRig(t, process.TrackAuto)
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	require.False(t, r.create(false).Exited())
}

func (v vm) obeysItsLease() {
	v.Lease(clock.Now().Add(50 * time.Millisecond))
	unchanged := func() bool {
		before := v.memory()
		time.Sleep(500 * time.Millisecond) // in which a running kernel's clock would tick
		return bytes.Equal(before, v.memory())
	}
	require.Eventually(v, unchanged, patience, time.Millisecond)
	v.Lease(clock.Now().Add(time.Hour))
	v.says("checked", 2)
}

func TestAGuestRunsOnlyUnderItsLease(t *testing.T) {
	v := newRig(t, process.TrackCompare).checking()
	v.obeysItsLease()

	v.pause()
	next := v.successor()
	next.devices.length /= 2
	require.ErrorIs(t, next.Restore(t.Context()), guest.ErrUnfit)
	require.True(t, next.Exited())
	v.Resume()
	v.says("checked", 2)
}

func TestCreateSaysWhyItFails(t *testing.T) {
	good := Options{Dir: t.TempDir(), Program: "qemu-system-x86_64", Accelerator: "tcg", Log: slog.Default()}
	for want, spoil := range map[string]func(*Options, *guest.Config){
		"at least 96":                 func(_ *Options, c *guest.Config) { c.MemoryBytes -= mib },
		"whole number of MiB":         func(_ *Options, c *guest.Config) { c.MemoryBytes += page.Size },
		`unknown key "cores"`:         func(_ *Options, c *guest.Config) { c.Args = "cores = 1" },
		"from 1 to 64 CPUs":           func(_ *Options, c *guest.Config) { c.Args = "cpus = 0" },
		"this node has no QEMU":       func(o *Options, _ *guest.Config) { o.Program = filepath.Join(o.Dir, "qemu") },
		"invalid accelerator nothing": func(o *Options, _ *guest.Config) { o.Accelerator = "nothing" },
	} {
		o, c := good, guest.Config{ID: "g", MemoryBytes: MinMemory, DiskBytes: mib}
		spoil(&o, &c)
		require.ErrorContains(t, NewDriver(o).Check(c), want)
		_, err := NewDriver(o).Create(t.Context(), c)
		require.ErrorContains(t, err, want)
	}
	require.NoError(t, NewDriver(good).Check(guest.Config{MemoryBytes: MinMemory}))
	left, err := os.ReadDir(good.Dir)
	require.NoError(t, err)
	require.Empty(t, left)
}
