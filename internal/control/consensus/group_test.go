package consensus

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
)

// A group is members on one simulated clock, for orders of events that random faults seldom reach.
type group struct {
	t      *testing.T
	site   Site
	now    clock.Time
	events []event // in the order of their times
	nodes  map[cluster.Node]*testNode
	newest map[cluster.Node]int // the version of each node's machine
	lose   func(from, to cluster.Node, msg *pb.Message) bool
}

type event struct {
	at clock.Time
	do func()
}

// A testNode is one run of a daemon: a member, with its loop and its machine.
type testNode struct {
	*Member
	g        *group
	name     cluster.Node
	fs       *memfs.FS
	stopped  bool
	diskTime time.Duration

	entries []string
	leases  [][]string // the entries at each
}

// newGroup returns a site whose nodes have all been admitted, and that has no leader yet.
func newGroup(t *testing.T, site Site) *group {
	g := &group{t: t, site: site, now: clock.Time(time.Hour), nodes: map[cluster.Node]*testNode{}}
	for _, name := range site.Nodes {
		g.start(name, memfs.New())
	}
	g.run(patience / 2)
	return g
}

func founded(nodes ...cluster.Node) Site { return Site{Nodes: nodes, Founders: nodes} }

func (g *group) start(name cluster.Node, fs *memfs.FS) *testNode {
	n := &testNode{g: g, name: name, fs: fs, diskTime: time.Millisecond}
	var err error
	n.Member, err = Open(Config{
		Self: name, Site: g.site, Loop: n, Rand: rand.New(rand.NewPCG(raftID(name), uint64(g.now))), Log: slog.New(slog.DiscardHandler),
		Send: func(to cluster.Node, msg any) { g.send(name, to, msg) },
		FS:   fs, Path: "ledger", MarkFS: fs, MarkPath: "mark", Machine: n, Scratch: func() Machine { return new(testNode) }, Intact: true,
		Admitted: func() {}, Elected: func() {},
		Leased: func(clock.Time) { n.leases = append(n.leases, slices.Clone(n.entries)) },
		Failed: func(err error) { require.NoError(g.t, err) },
	})
	require.NoError(g.t, err)
	g.nodes[name] = n
	n.Start()
	return n
}

func (n *testNode) Ancestry() lineage.Log { return lineage.Log{} }

// restart replaces a daemon with one that has its file, less the writes that were still waiting.
func (n *testNode) restart() *testNode {
	n.stopped = true
	n.g.run(tick) // for the answers to what it last sent
	return n.g.start(n.cfg.Self, n.fs)
}

func (n *testNode) fillDisk() {
	n.fs.SetHook(func(memfs.Op, string) error { return syscall.ENOSPC })
}

// stand has the node stand for election before any other would.
func (n *testNode) stand() {
	require.NoError(n.g.t, n.raft.Campaign())
	n.handleReady()
	n.g.run(tick)
}

func (g *group) send(from, to cluster.Node, msg any) {
	if raw, ok := msg.(Raft); ok && g.lose != nil {
		decoded := new(pb.Message)
		require.NoError(g.t, proto.Unmarshal(raw.Data, decoded))
		if g.lose(from, to, decoded) {
			return
		}
	}
	n := g.nodes[to]
	if n != nil {
		n.After(time.Millisecond, func() { n.Receive(from, msg) })
	}
}

func (g *group) run(d time.Duration) {
	end := g.now.Add(d)
	for len(g.events) > 0 && g.events[0].at <= end {
		e := g.events[0]
		g.now, g.events = e.at, g.events[1:]
		e.do()
	}
	g.now = end
}

func (n *testNode) Now() clock.Time { return n.g.now }
func (n *testNode) Wall() time.Time { return time.Time{} }

func (n *testNode) After(d time.Duration, f func()) {
	g, at := n.g, n.g.now.Add(max(d, 0))
	i := len(g.events)
	for i > 0 && g.events[i-1].at > at {
		i--
	}
	g.events = slices.Insert(g.events, i, event{at, func() {
		if !n.stopped {
			f()
		}
	}})
}

func (n *testNode) Go(work, done func()) { n.After(n.diskTime, func() { work(); done() }) }

func (n *testNode) Apply(_, _ uint64, entry []byte) error {
	n.entries = append(n.entries, string(entry))
	return nil
}

// Versions counts the entries that say "upgrade".
func (n *testNode) Versions() (present, newest int) {
	return strings.Count(strings.Join(n.entries, " "), "upgrade"), n.g.newest[n.name]
}

func (n *testNode) Snapshot() func() []byte {
	state := strings.Join(n.entries, " ")
	return func() []byte { return []byte(state) }
}

func (n *testNode) Restore(snapshot []byte) error {
	n.entries = strings.Fields(string(snapshot))
	return nil
}
