//go:build external

package audit

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/cli"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

var (
	seed   = flag.Uint64("seed", 1, "decides every draw")
	length = flag.Duration("for", 150*time.Second, "how long faults go on")
	only   = flag.String("only", "", "kinds of fault, with commas between; empty for all")
	keep   = flag.String("keep", "", "a folder in which the logs and the record stay")
)

const (
	patience      = time.Minute
	failoverAfter = 3 * time.Second
	smallMemory   = 8 << 20
	largeMemory   = 512 << 20 // the least that is loaded ahead
	hotPages      = 64

	// profile touches only the hot set, and fills the rest with content that tells one boot from another.
	profile = "hot_mib = 0.25\nhot_percent = 100\n"
	dense   = profile + "memory_mix = { zero = 50, text = 45, random = 5 }\n"
	quiet   = dense + "dirty_mib_s = 1\ndisk_off = true\n"
	working = "dirty_mib_s = 16\noverlay_mib = 1\ndisk_write_kib_s = 128\n"
	busy    = dense + working
	large   = profile + "memory_mix = { zero = 95, base = 2, text = 3 }\n" + working
)

var sites = []string{"north", "south", "west"}

// TestMain is also the driftdesk command.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
		os.Exit(cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

type audit struct {
	*record
	*testbed.Cluster
	links    *network.Network
	admin    config.Client
	apis     map[string]cluster.Node // by address
	desktops map[string]*desktop
	frozen   atomic.Value // the node that is paused
	streams  uint64

	faultsMu sync.Mutex
	faults   []fault
}

type desktop struct {
	*audit
	life
	name, site, profile string
	memory              int64
	chores              chan func() // done in order, so that the sampler never waits for one

	requests []*request // its user's own, until they are judged
}

func pick[T any](draw *rand.Rand, from []T) T { return from[draw.IntN(len(from))] }

func upTo(draw *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(draw.Int64N(int64(most)))
}

func (a *audit) newDraw() *rand.Rand {
	a.streams++
	return rand.New(rand.NewPCG(*seed, a.streams))
}

type baseSource struct{}

func (baseSource) Size() int64 { return diskBytes }

func (baseSource) Extents() iter.Seq2[image.Extent, error] {
	const size = 1 << 20
	return func(yield func(image.Extent, error) bool) {
		for at := int64(0); at < diskBytes && yield(image.Extent{Offset: at, Data: baseImage()[at:][:size]}, nil); {
			at += size
		}
	}
}

func start(t *testing.T) *audit {
	dir := cmp.Or(*keep, t.TempDir())
	require.NoError(t, os.MkdirAll(dir, 0o700))
	out, err := os.OpenFile(filepath.Join(dir, "record"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	require.NoError(t, err)
	buffer := bufio.NewWriterSize(out, 32<<20) // so that no sample waits for a disk
	t.Cleanup(func() { assert.NoError(t, errors.Join(buffer.Flush(), out.Close())) })
	a := &audit{record: &record{t: t, out: buffer, counts: map[string]int{}}, apis: map[string]cluster.Node{}, desktops: map[string]*desktop{}}
	options := testbed.Options{Dir: dir, FailoverAfter: failoverAfter, Seed: *seed, OwnDisks: true, Env: []string{"GOMAXPROCS=2"}}
	options.OnExit = func(_ cluster.Node, err error) { a.broken("daemons last", "%v", err) }
	add := func(name, site, profile string, memory int64) {
		d := &desktop{audit: a, name: name, site: site, profile: profile, memory: memory, chores: make(chan func(), 1000)}
		a.desktops[name], options.Roamers = d, append(options.Roamers, d.laptop())
	}
	add("large", sites[0], large, largeMemory)
	for i, site := range sites {
		link := network.Conditions{Mbit: 100, Queue: 50 * time.Millisecond, Delay: time.Duration(i+1) * 5 * time.Millisecond, LossPercent: 0.1}
		options.Sites = append(options.Sites, testbed.Site{Name: cluster.Site(site), Nodes: 3, Link: link})
		add(fmt.Sprint("quiet", i), site, quiet, smallMemory)
		add(fmt.Sprint("busy", i), site, busy, smallMemory)
	}
	a.Cluster, err = testbed.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, a.Close()) })
	a.links, err = a.Network()
	require.NoError(t, err)
	state := filepath.Join(dir, "lab-cluster")
	a.admin, err = config.LoadClient(config.LocalClientPath(state))
	require.NoError(t, err)
	for _, node := range a.Nodes("") {
		settings, err := config.Load(config.LocalNodePath(state, node))
		require.NoError(t, err)
		a.apis[settings.APIListen] = node
	}
	return a
}

// connect returns a patient client that calls any of a site's nodes.
func (a *audit) connect(site string) *client.Client {
	settings := a.admin
	settings.API = slices.DeleteFunc(slices.Sorted(maps.Keys(a.apis)), func(address string) bool { return string(a.apis[address].Site()) != site })
	c := client.New(settings, client.WithDialer(func(ctx context.Context, protocol, address string) (net.Conn, error) {
		return a.links.Dial(ctx, a.apis[address], protocol, address)
	}))
	a.t.Cleanup(c.Close)
	return c
}

// create boots a desktop, and returns its disk if the guest leaves that alone.
func (d *desktop) create(ctx context.Context) *disk {
	c := d.connect(d.site)
	_, err := c.Import(ctx, d.name, "", baseSource{})
	require.NoError(d.t, err)
	_, err = c.CreateDesktop(ctx, &apiv1.CreateDesktopRequest{RequestId: d.name, Name: d.name, Image: d.name, User: d.name, MemoryBytes: uint64(d.memory), GuestArgs: d.profile})
	require.NoError(d.t, err)
	if d.profile != quiet {
		return nil
	}
	device, err := c.Disk(ctx, d.name)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { device.Close() })
	return &disk{d.record, device, newCells(d.name), newStretch(d.name)}
}

func TestThePromisesHoldUnderRandomFaults(t *testing.T) {
	a, ctx := start(t), t.Context()
	var watchers, load sync.WaitGroup
	watching, stopWatching := context.WithCancel(ctx)
	defer watchers.Wait()
	defer stopWatching()
	watchers.Go(func() { a.discover(watching) })
	watchers.Go(func() { a.watch(watching) })
	for _, d := range a.desktops {
		watchers.Go(func() {
			for chore := range d.chores {
				chore()
			}
		})
	}

	var disks []*disk
	var users []*user
	for _, name := range slices.Sorted(maps.Keys(a.desktops)) {
		users = append(users, &user{desktop: a.desktops[name], draw: a.newDraw(), stalls: map[time.Time]*apiv1.Stall{}})
		if d := a.desktops[name].create(ctx); d != nil {
			disks = append(disks, d)
		}
	}
	require.NoError(t, eventually(ctx, a.whole))

	var visitors []*visitor
	for _, u := range users {
		visitors = append(visitors, u.visit(ctx))
	}

	loading, stopLoading := context.WithCancel(ctx)
	repeat := func(step func()) {
		load.Go(func() {
			for rest(loading, 40*time.Millisecond) {
				step()
			}
		})
	}
	for _, u := range users {
		repeat(func() { u.act(ctx) })
	}
	for _, d := range disks {
		for writer := range writers {
			writes, reads := a.newDraw(), a.newDraw()
			repeat(func() { d.write(ctx, d.pick(writes, writer)) })
			repeat(func() { d.read(ctx, d.pick(reads, writer)) })
		}
	}
	faults := a.newDraw()
	for _, d := range disks {
		draw := a.newDraw()
		repeat(func() {
			d.writeMany(ctx, draw)
			rest(loading, upTo(draw, 3*time.Second))
		})
	}
	for _, v := range visitors {
		places, chunks := a.newDraw(), a.newDraw()
		repeat(func() { v.roam(loading, places) })
		repeat(func() { v.use(ctx, "kv", func(conn net.Conn) error { return v.count(loading, conn) }) })
		repeat(func() { v.use(ctx, "echo", func(conn net.Conn) error { return v.echo(loading, chunks, conn) }) })
		if v.profile != quiet {
			repeat(func() { v.use(ctx, "web", func(conn net.Conn) error { return v.write(loading, conn) }) })
		}
	}
	for range 2 {
		draw := a.newDraw()
		repeat(func() { pick(draw, visitors).lend(ctx, draw) })
	}
	assert.NoError(t, a.inject(ctx, faults, time.Now().Add(*length)))
	stopLoading()
	load.Wait()

	for _, u := range users {
		u.follow(ctx, u.requests[len(u.requests)-1])
	}
	assert.NoError(t, eventually(ctx, a.whole))
	for _, d := range disks {
		assert.NoError(t, eventually(ctx, d.sweep))
	}
	stopWatching()
	watchers.Wait()
	for _, u := range users {
		u.show(ctx)
		u.judgeMoves()
		u.judgeStops()
	}
	for _, v := range visitors {
		v.judge()
		if v.profile != quiet {
			v.reread(ctx, loading)
		}
		assert.NoError(t, v.session.Close())
	}
	for _, kind := range slices.Sorted(maps.Keys(a.counts)) {
		t.Logf("%7d %s", a.counts[kind], kind)
	}
	for _, kind := range []string{
		"write", "read", "large write", "freeze compared", "memory compared", "checksums match", cancelled.String(),
		"loaded ahead", "increment", "echo", "notes survived", "token cut off",
	} {
		assert.Positive(t, a.counts[kind], kind)
	}
}
