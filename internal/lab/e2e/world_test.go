package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const (
	north, south, west cluster.Site = "north", "south", "west"

	// desk is the node at which the operator sits.
	desk cluster.Node = "west/1"

	// patience bounds every wait, so that a broken test fails and does not hang.
	patience = time.Minute
	poll     = 10 * time.Millisecond
)

// A world is a stage as one test uses it. Its methods fail that test on any error.
type world struct {
	*stage
	t *testing.T
}

// A stage is a cluster, and all that watches it.
type stage struct {
	*testbed.Cluster
	dir      string
	nodes    map[cluster.Node]config.Node
	admin    config.Client
	api      *client.Client // at the desk
	observer *probe.Observer
	env      []string // is added to that of each shell's commands

	mu       sync.Mutex // guards what follows
	desktops map[string]*desktop
	faults   []check.Fault
	exits    map[cluster.Node]error // of daemons that ended by themselves
	leftDown []cluster.Node         // whose faults only the end of a test has undone
}

func threeSites() []testbed.Site {
	return []testbed.Site{{Name: north, Nodes: 3}, {Name: south, Nodes: 3}, {Name: west, Nodes: 3}}
}

func onLoopback(t *testing.T) *world {
	return newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true})
}

// emptyWorld has a folder, and no cluster.
func emptyWorld(t *testing.T) *world {
	return &world{&stage{dir: t.TempDir(), nodes: map[cluster.Node]config.Node{}, desktops: map[string]*desktop{}, exits: map[cluster.Node]error{}}, t}
}

// newWorld starts a cluster that has the image "base" at north.
func newWorld(t *testing.T, options testbed.Options) *world {
	takeTurn(t)
	w := emptyWorld(t)
	w.raise(options)
	w.importBase(north)
	return w
}

// raise gives an empty world a cluster.
func (w *world) raise(options testbed.Options) {
	t := w.t
	if holdToDeadlines {
		w.keepInMemory()
	}
	options.Dir, options.Env = w.dir, append(w.watch(), options.Env...)
	options.OnExit = func(node cluster.Node, err error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		// A test's end undoes its faults, and so starts the nodes that it has declared lost, or whose site it has.
		why := fmt.Sprint(err)
		lost := strings.Contains(why, "declared this node's site lost") || strings.Contains(why, "declared this node lost") && slices.Contains(w.leftDown, node)
		if t.Context().Err() == nil || !lost {
			w.exits[node] = err
		}
	}
	var err error
	w.Cluster, err = testbed.Start(w.soon(), options)
	require.NoError(t, err)
	t.Cleanup(w.close)
	state := filepath.Join(w.dir, "lab-cluster")
	for _, node := range w.Nodes("") {
		w.nodes[node], err = config.Load(config.LocalNodePath(state, node))
		require.NoError(t, err)
	}
	w.admin, err = config.LoadClient(config.LocalClientPath(state))
	require.NoError(t, err)
	w.api = w.at(desk)
}

func (w *world) importBase(site cluster.Site) {
	w.must("image", "import", w.write("base.raw", baseImage(baseKey)), "--name", "base", "--site", string(site))
}

// watch listens to desktops and to the steps of cutovers, and returns the environment that leads daemons there.
func (w *world) watch() (env []string) {
	events, steps := filepath.Join(w.dir, "probe"), w.stepsPath()
	listener, err := socket.Listen(steps)
	require.NoError(w.t, err)
	w.observer, err = probe.Listen(events, func(p probe.Process, e probe.Event) { w.desktop(p.Desktop).hear(p, e) })
	require.NoError(w.t, err)
	var watchers sync.WaitGroup
	watchers.Go(func() { assert.NoError(w.t, w.observer.Run(w.t.Context())) })
	watchers.Go(func() { serveSteps(listener, func(s step) order { return w.desktop(s.Desktop).decide(s) }) })
	w.t.Cleanup(func() {
		listener.Close()
		watchers.Wait()
	})
	return []string{probe.SocketVariable + "=" + events, stepsVariable + "=" + steps}
}

// close fails the test if a daemon ended by itself or met a race.
func (w *world) close() {
	assert.NoError(w.t, w.Close())
	assert.Empty(w.t, w.exits)
	for _, node := range w.Nodes("") {
		_, race, _ := strings.Cut(w.log(node), "DATA RACE")
		assert.Empty(w.t, race)
	}
	w.explain()
}

func (w *world) log(node cluster.Node) string { return string(w.read(w.LogPath(node))) }

// explain gives a test that has failed the end of the nodes' logs, in order of time.
func (w *world) explain() {
	if !w.t.Failed() {
		return
	}
	var lines []string
	for _, node := range w.Nodes("") {
		for line := range strings.Lines(w.log(node)) {
			when, what, _ := strings.Cut(line, " ")
			lines = append(lines, fmt.Sprint(when, " ", node, " ", what))
		}
	}
	slices.Sort(lines)
	w.t.Log("the nodes' logs end with:\n" + strings.Join(lines[max(len(lines)-50, 0):], ""))
}

// each runs a subtest on the same cluster. It starts once the cluster is whole, and has no desktop.
func (w *world) each(name string, test func(*world)) {
	w.t.Run(name, func(t *testing.T) {
		sub := &world{w.stage, t}
		t.Cleanup(sub.explain)
		sub.whole()
		left, err := w.api.ListDesktops(sub.soon(), &apiv1.ListDesktopsRequest{WithDeleted: true})
		require.NoError(t, err)
		require.Empty(t, left.GetUnreachableSites())
		for _, d := range left.GetDesktops() {
			_, err := w.api.DeleteDesktop(sub.soon(), &apiv1.DeleteDesktopRequest{Name: d.GetName(), Keep: durationpb.New(0)})
			require.NoError(t, err)
		}
		test(sub)
	})
}

// whole waits until every node sees its site with no alarm.
func (w *world) whole() {
	w.t.Helper()
	for _, node := range w.Nodes("") {
		w.eventually(func(c *assert.CollectT) {
			status, err := w.Client(node).Status(w.t.Context(), &apiv1.StatusRequest{Site: string(node.Site())})
			require.NoError(c, err)
			require.NotEmpty(c, status.GetSites()[0].GetLeader())
			require.Empty(c, status.GetSites()[0].GetAlarms())
		})
	}
}

// soon returns a context for one wait.
func (w *world) soon() context.Context {
	ctx, cancel := context.WithTimeout(w.t.Context(), patience)
	w.t.Cleanup(cancel)
	return ctx
}

// eventually repeats assertions until they all hold.
func (w *world) eventually(assertions func(*assert.CollectT)) {
	w.t.Helper()
	require.EventuallyWithT(w.t, assertions, patience, 5*poll)
}

// at returns a patient client that calls only one node, from that node's own machine.
func (w *world) at(node cluster.Node) *client.Client {
	settings := w.admin
	settings.API = []string{w.nodes[node].APIListen}
	dial := new(net.Dialer).DialContext
	if links, err := w.Network(); err == nil {
		dial = func(ctx context.Context, protocol, address string) (net.Conn, error) {
			return links.Dial(ctx, node, protocol, address)
		}
	}
	c := client.New(settings, client.WithDialer(dial), client.WithPatience(patience))
	w.t.Cleanup(c.Close)
	return c
}

// write makes a file in the world's folder, and returns its path.
func (w *world) write(name string, content []byte) string {
	path := filepath.Join(w.dir, name)
	require.NoError(w.t, os.WriteFile(path, content, 0o600))
	return path
}

func (w *world) read(path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(w.t, err)
	return content
}

// flip changes one bit of a file in place.
func (w *world) flip(path string, offset int) {
	w.t.Helper()
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(w.t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte{w.read(path)[offset] ^ 1}, int64(offset))
	require.NoError(w.t, err)
}
