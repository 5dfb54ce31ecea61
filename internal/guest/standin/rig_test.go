package standin

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/guest/nbd/nbdtest"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == Command {
		if err := Main(); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	os.Setenv("GORACE", "atexit_sleep_ms=0 halt_on_error=1") // for the stand-ins
	goleak.VerifyTestMain(m)
}

const (
	mib      = 1 << 20
	diskSize = 8 * mib
	patience = 30 * time.Second

	busy = "overlay_mib = 3\ndirty_mib_s = 40\nrewrite_percent = 10\ndisk_write_kib_s = 4000\ndisk_read_kib_s = 2000"
)

// A testDisk counts requests, and can hold them.
type testDisk struct {
	*nbdtest.Disk
	hold     sync.RWMutex
	requests chan struct{} // gets a token, if it has room, as each arrives
	count    atomic.Int64
}

func (d *testDisk) admit() func() {
	d.count.Add(1)
	select {
	case d.requests <- struct{}{}:
	default:
	}
	d.hold.RLock()
	return d.hold.RUnlock
}

func (d *testDisk) ReadAt(ctx context.Context, p []byte, off int64) error {
	defer d.admit()()
	return d.Disk.ReadAt(ctx, p, off)
}

func (d *testDisk) WriteAt(ctx context.Context, p []byte, off int64) error {
	defer d.admit()()
	return d.Disk.WriteAt(ctx, p, off)
}

// A rig is a node's part, and an observer's, for one desktop.
type rig struct {
	testing.TB
	*Driver
	observer *probe.Observer
	config   guest.Config
	disks    sync.Map // of *testDisk, by guest ID
	events   sync.Map // of chan probe.Event, by guest ID
	servers  sync.WaitGroup
}

func newRig(t testing.TB, tracker string, memoryBytes int64, args string) *rig {
	dir := filepath.Join(t.TempDir(), strings.Repeat("longer-than-a-socket-address-", 5))
	require.NoError(t, os.Mkdir(dir, 0o700))
	r := &rig{TB: t, config: guest.Config{Desktop: "d", MemoryBytes: memoryBytes, Args: args}}
	r.Driver = NewDriver(Options{Dir: filepath.Join(dir, "guests"), DiskSocket: filepath.Join(dir, "nbd"), Tracker: tracker})
	t.Cleanup(r.servers.Wait)
	listener, err := socket.Listen(r.options.DiskSocket)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	r.servers.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			r.servers.Go(func() {
				_ = nbd.Serve(t.Context(), conn, func(id string) (nbd.Device, error) { return r.disk(id), nil })
			})
		}
	})
	return r
}

// observed returns a rig whose desktop takes its profile from an observer.
func observed(t testing.TB, tracker string, memoryBytes int64, text string) *rig {
	r := newRig(t, tracker, memoryBytes, "")
	var err error
	r.observer, err = probe.Listen(r.options.Dir+".probe", func(p probe.Process, e probe.Event) { r.heard(p.Guest) <- e })
	require.NoError(t, err)
	r.servers.Go(func() { _ = r.observer.Run(t.Context()) })
	for _, pair := range r.observer.Env("north/1") {
		name, value, _ := strings.Cut(pair, "=")
		t.Setenv(name, value)
	}
	profile, err := workload.Parse(text, memoryBytes, diskSize)
	require.NoError(t, err)
	require.NoError(t, r.observer.Expect("d", probe.Setup{Profile: profile, Key: workload.NewKey("test"), Seed: 1}))
	return r
}

func (r *rig) disk(id string) *testDisk {
	d, _ := r.disks.LoadOrStore(id, &testDisk{Disk: nbdtest.NewDisk(diskSize), requests: make(chan struct{}, 1)})
	return d.(*testDisk)
}

func (r *rig) heard(id string) chan probe.Event {
	events, ok := r.events.Load(id)
	if !ok {
		events, _ = r.events.LoadOrStore(id, make(chan probe.Event, 20_000))
	}
	return events.(chan probe.Event)
}

// create returns a new guest, which is killed at the end of the test.
func (r *rig) create(id string) guest.Guest {
	c := r.config
	c.ID = id
	g, err := r.Create(r.Context(), c)
	if r.options.Tracker == process.TrackKernel && err != nil && strings.Contains(err.Error(), "cannot track") {
		r.Skip(err)
	}
	require.NoError(r, err)
	r.Cleanup(func() {
		g.Kill()
		require.NoError(r, g.Close())
	})
	return g
}

// readopt is a daemon's restart, with one guest.
func (r *rig) readopt() guest.Guest {
	guests, err := NewDriver(r.options).Adopt(r.Context())
	require.NoError(r, err)
	require.Len(r, guests, 1)
	r.Cleanup(func() {
		guests[0].Kill()
		require.NoError(r, guests[0].Close())
	})
	return guests[0]
}

func run(g guest.Guest, epoch cluster.Epoch) {
	g.SetEpoch(epoch)
	g.Lease(clock.Now().Add(time.Hour))
	g.Resume()
}

func (r *rig) pause(g guest.Guest) {
	g.Pause()
	require.NoError(r, g.Still(r.Context()))
}

// until returns a guest's next events, up to the next of the given kind.
func (r *rig) until(g guest.Guest, kind probe.Kind) (events []probe.Event) {
	timeout := time.After(patience)
	for {
		select {
		case e := <-r.heard(g.Config().ID):
			if events = append(events, e); e.Kind == kind {
				return events
			}
		case <-timeout:
			r.Fatalf("guest %s sent no event of kind %d", g.Config().ID, kind)
		}
	}
}

func (r *rig) next(g guest.Guest, kind probe.Kind) probe.Event {
	events := r.until(g, kind)
	return events[len(events)-1]
}

// round copies the pages that from has written, and returns how many there were.
func (r *rig) round(from, to guest.Guest) int {
	written, err := from.Tracker().Scan()
	require.NoError(r, err)
	content := make([]byte, page.Size)
	for _, n := range written {
		require.NoError(r, from.Tracker().Visit(n, 1, func(p []byte) { copy(content, p) }))
		require.NoError(r, to.Memory().Write(n, content))
		to.Tracker().Wrote(n, content)
	}
	return len(written)
}

func (r *rig) copyDisk(from, to guest.Guest) {
	require.NoError(r, r.disk(to.Config().ID).Disk.WriteAt(r.Context(), r.disk(from.Config().ID).Bytes(), 0))
}

func (r *rig) memoryOf(g guest.Guest) []byte {
	content := make([]byte, g.Memory().Pages()*page.Size)
	require.NoError(r, g.Memory().Read(0, content))
	return content
}
