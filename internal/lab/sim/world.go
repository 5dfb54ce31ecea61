// Package sim runs whole clusters of the real control plane in one goroutine, on a virtual
// clock, with a faulty network and disks that lose what was not synced.
//
// Agents, Raft, ledgers, replicas, stores and the handoff are the product's own. Desktops'
// processes and the bulk transfer are small models that drive the product's interfaces.
// Claims C1 to C5 of docs/dev/ownership.md are judged from what those processes saw.
//
// All choices come from one seed, so a run that fails does so again, with a trace if asked.
package sim

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
)

// config describes a cluster. Its sites are a, b, c, ... and their nodes a/1, a/2, ...
type config struct {
	sites         []int // the number of nodes in each
	failoverAfter time.Duration
	siteLease     time.Duration // zero for the default
	offsiteLease  time.Duration // zero lets scripts have off-site copies under a lease that they can wait out
	snapshotEvery uint64
	spillLimit    int           // bytes for one desktop; zero for the default
	slowSyncs     float64       // the share of disk jobs that may take up to maxSync
	think         time.Duration // the longest that a guest waits between disk requests; zero for guests that make none
	room          int           // the desktops that a node has memory for; zero for ample
	keepStandbys  bool          // rather than discard those that nobody feeds
	metered       bool          // keep each node's usage
	detours       bool          // nodes look for ways round cut paths
	encode        bool          // pass messages through their wire format
	schedule      snapshots.Schedule
	scrubEvery    time.Duration
	version       int // of the protocol that nodes speak at first; zero for the newest
}

type world struct {
	remaining   func(name string) (bytes int64, session int, ok bool) // what each move says that it has yet to send; may be nil
	unchecked   bool                                                  // no pause has room to read all of the memory, and an operator allows that
	warmsUp     bool                                                  // a guest that arrives has to get going
	longestSave time.Duration                                         // for which a move has stopped its guest before the pause

	// check says how long a pause's check of the memory takes, and whether the tracker has missed a write. Nil is at once, and no.
	check func() (takes time.Duration, missed bool)

	passed func() int64 // how much of its memory each process has had read; may be nil

	// patient has every pause last as long as its check, as a rescue's may.
	patient bool

	config
	rand   *rand.Rand
	trace  io.Writer // may be nil
	now    time.Duration
	events eventQueue
	serial uint64

	roster *cluster.Roster
	nodes  []*node
	byName map[cluster.Node]*node
	net    network

	desktops []*desktop
	byID     map[string]*desktop
	holders  map[string]*desktop // the last to be granted each name
	orders   []*order
	listings map[cluster.Site]listing

	// stormy means that faults may overlap, so that no stop has a bound.
	stormy bool

	// doubtful means that a script has given nodes cause to keep copies aside.
	doubtful bool

	// sleepy means that chaos has desktops sleep. savesAtRisk means that both copies of a save may have been lost.
	sleepy, savesAtRisk bool
	saved               bool // some node has begun to write one

	loss loss

	// awaited is a node that an operator means to go on without. If it is back just then, a ledger that was forced meanwhile may have to give way.
	awaited *node

	faults  []*fault
	spoiled map[cluster.Site]*node // whose disk has lost something that is not yet repaired
}

// A violation is the panic that ends a run in which a check has failed.
type violation struct{ error }

var errPanic = errors.New("panic")

// simulate runs a script in a world that has no nodes yet, and returns the first violation or panic.
func simulate(seed uint64, trace io.Writer, script func(*world)) (err error) {
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), trace: trace,
		byName: map[cluster.Node]*node{}, byID: map[string]*desktop{}, holders: map[string]*desktop{},
		spoiled: map[cluster.Site]*node{}, listings: map[cluster.Site]listing{},
	}
	w.net.w = w
	defer func() {
		switch v := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d at %.3f s: %w", seed, w.now.Seconds(), v.error)
		default:
			err = fmt.Errorf("seed %d at %.3f s: %w: %v\n%s", seed, w.now.Seconds(), errPanic, v, debug.Stack())
		}
	}()
	script(w)
	return nil
}

// build makes the nodes and switches them on.
func (w *world) build(cfg config) {
	w.config = cfg
	w.logf("world", "%+v", cfg)
	var contacts []cluster.Contact
	for i, size := range cfg.sites {
		for j := range size {
			n := newNode(w, cluster.Node(fmt.Sprintf("%s/%d", siteName(i), j+1)))
			w.nodes, w.byName[n.name] = append(w.nodes, n), n
			contacts = append(contacts, cluster.Contact{Node: n.name})
		}
	}
	var err error
	w.roster, err = cluster.NewRoster(contacts)
	w.must(err)
	for _, n := range w.nodes {
		w.after(w.between(0, 100*time.Millisecond), n.powerOn)
	}
}

func siteName(i int) string {
	const letters = 26
	if i < letters {
		return string(rune('a' + i))
	}
	return siteName(i/letters-1) + siteName(i%letters)
}

func (w *world) site(site cluster.Site) []*node {
	var nodes []*node
	for _, name := range w.roster.Nodes(site) {
		nodes = append(nodes, w.byName[name])
	}
	return nodes
}

func (w *world) failf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	w.logf("FAILED", "%v", err)
	panic(violation{err})
}

func (w *world) must(err error) {
	if err != nil {
		w.failf("%w", err)
	}
}

func (w *world) logf(who any, format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.4f %-6v %s\n", w.now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rand.Int64N(int64(high-low)+1))
}

func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }

// next returns a number that it has not returned before, and never zero.
func (w *world) next() uint64 {
	w.serial++
	return w.serial
}

func (w *world) after(d time.Duration, f func()) {
	heap.Push(&w.events, &event{w.now + d, w.next(), f})
}

// run lets time pass.
func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		w.step()
	}
	w.now = end
}

// until runs to the first event after which the condition holds, and fails if none comes within the limit.
func (w *world) until(what string, limit time.Duration, holds func() bool) {
	for end := w.now + limit; !holds(); w.step() {
		if len(w.events) == 0 || w.events[0].at > end {
			w.failf("not within %v: %s", limit, what)
		}
	}
}

func (w *world) step() {
	e := heap.Pop(&w.events).(*event)
	w.now = e.at
	e.run()
}

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

// An eventQueue is a heap. Events of one instant run in the order in which they were made.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *eventQueue) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return e
}
