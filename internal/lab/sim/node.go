package sim

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	dataDir   = "data"
	leaseFile = "leases"

	// Two clocks' rates differ by less than the 5% that the lease's margin allows.
	maxDrift = 0.023
)

// A node is a machine: its clock, its disk, its daemon and its desktops' processes.
type node struct {
	w    *world
	name cluster.Node
	site cluster.Site
	fs   *memfs.FS
	ram  *memfs.FS // files that die with the machine

	oldRAM  *memfs.FS      // as of the last backups
	orphans []*store.Store // whose files have been put back while they were open

	roster *cluster.Roster // that its next daemon reads; nil for the whole world's
	speaks int             // the protocol version of its next daemon; zero for the newest

	rate   float64 // of its clock
	origin clock.Time

	on          bool
	incarnation cluster.Incarnation
	witness     bool                // a daemon of this incarnation has been admitted (X2)
	loaded      cluster.Incarnation // in which its hypervisor says that it was loaded from a snapshot
	hasServed   bool                // as has one of any
	daemon      *daemon             // nil while none runs
	guests      []*process
	bootless    bool     // it can start no process
	bootsHang   bool     // as on a layer that its disk does not give
	stragglers  []string // desktops whose guests do not answer its next daemon
	frozen      bool     // with all its processes

	diskFault  memfs.Hook    // may be nil
	diskDelay  time.Duration // added to every job that syncs
	portDelay  time.Duration // added to what it sends inside its site
	cramped    bool          // its disk has no room for any layer
	rolledBack bool          // to a disk that may hold what it had erased
	skew       time.Duration // of its date
	trouble    trouble
	usage      usage

	etc
}

func newNode(w *world, name cluster.Node) *node {
	n := &node{w: w, name: name, site: name.Site(), fs: memfs.New(), ram: memfs.New(), speaks: w.version}
	n.rate = 1 + maxDrift*pick(w, -1, 1, 2*w.rand.Float64()-1)
	return n
}

func (n *node) String() string { return string(n.name) }

// clock returns what the node's clock shows now.
func (n *node) clock() clock.Time { return n.clockAt(n.w.now) }

func (n *node) clockAt(t time.Duration) clock.Time { return n.origin + clock.Time(float64(t)*n.rate) }

// instant returns when the node's clock reaches t.
func (n *node) instant(t clock.Time) time.Duration {
	at := time.Duration(float64(t-n.origin) / n.rate)
	for n.clockAt(at) < t {
		at++
	}
	return at
}

// powerOn boots a machine that is off. Its clock starts again.
func (n *node) powerOn() {
	if !n.on {
		n.on, n.origin = true, 0
		n.origin = clock.Time(n.w.between(5*time.Second, time.Minute)) - n.clock()
		n.startDaemon()
	}
}

// powerOff ends every process, and loses part of what was not synced.
func (n *node) powerOff() {
	n.killDaemon()
	for _, p := range slices.Clone(n.guests) {
		p.crash()
	}
	n.fs.Crash(n.w.rand)
	n.ram = memfs.New()
	n.on, n.witness, n.frozen = false, false, false
}

func (n *node) startDaemon() {
	if !n.on || n.daemon != nil {
		return
	}
	if !n.witness {
		n.incarnation = cluster.Incarnation(n.w.next())
	}
	n.fs.SetHook(n.diskFault)
	d, err := openDaemon(n)
	if err != nil {
		n.w.logf(n, "the daemon cannot start: %v", err)
		n.w.after(250*time.Millisecond, n.startDaemon)
		return
	}
	n.w.logf(n, "daemon starts in incarnation %d, intact %t", n.incarnation, n.witness)
	n.daemon = d
	d.post(d.agent.Start)
	for _, p := range n.guests {
		p.reconnect()
	}
}

func (n *node) killDaemon() {
	if n.daemon != nil {
		n.daemon.die()
		n.daemon = nil
	}
}

// freeze stops or continues the whole machine. Its clock goes on.
func (n *node) freeze(frozen bool) {
	n.frozen = frozen && n.on
	for _, p := range n.guests {
		p.update()
	}
	if n.daemon != nil {
		n.daemon.catchUp()
	}
}

// checkMemory fails if the node runs more desktops than it has room for.
func (n *node) checkMemory() {
	if room := n.w.room; room > 0 && len(slices.DeleteFunc(slices.Clone(n.guests), func(p *process) bool { return !p.running })) > room {
		n.w.failf("%s runs more than the %d desktops that it has memory for", n, room)
	}
}

// awake reports whether the node has a daemon that runs.
func (n *node) awake() bool {
	return n.daemon != nil && !n.daemon.dead && !n.daemon.stopped && !n.frozen
}

// serving reports whether the node's daemon runs and is up to date.
func (n *node) serving() bool { return n.awake() && n.daemon.agent.Current() }
