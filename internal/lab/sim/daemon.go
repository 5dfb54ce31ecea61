package sim

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/settings"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/control/sitelease"
	"github.com/driftdesk/driftdesk/internal/guest"
)

const (
	maxSync   = 50 * time.Millisecond
	timerSlop = 200 * time.Microsecond // so timers of one instant fire in any order, as real ones do

	// defaultSiteLease is short enough for a script to wait out. The product's is a week.
	defaultSiteLease = time.Minute
	day, week        = 24 * time.Hour, 7 * 24 * time.Hour

	// A daemon that is called more often than this within a millisecond is spinning.
	maxCalls = 20_000
)

// A daemon is one run of a node's control plane, and the loop.Loop that it runs on.
type daemon struct {
	*node
	self   cluster.Member
	agent  *site.Agent
	dead   bool
	served bool // it has had a lease
	known  *cluster.Roster

	stopped  bool
	timers   []func() // that fell due while it did not run
	messages []func()
	jobs     []*func() // given to Go, and not yet begun
	syncs    int

	calls      int
	callsSince time.Duration

	connections map[route]*connection
	ways        map[*node]*way
	senders     map[string]*sender
	receivers   map[string]*receiver
	saving      map[string]int // copies that are being made, by desktop ID

	covering map[aheadTo]func() // what the next try at copying ahead does, while a checkpoint waits for witnesses
}

func openDaemon(n *node) (*daemon, error) {
	w := n.w
	d := &daemon{
		node: n, self: cluster.Member{Node: n.name, Incarnation: n.incarnation}, known: cmp.Or(n.roster, w.roster),
		connections: map[route]*connection{}, ways: map[*node]*way{}, senders: map[string]*sender{}, receivers: map[string]*receiver{}, saving: map[string]int{},
	}
	var adopted []guest.Control
	for _, p := range n.guests {
		adopted = append(adopted, p)
	}
	disk := vfs.AroundSyncs(n.fs, func(sync func() error) error {
		d.syncs++
		return sync()
	})
	own := n.ownSettings()
	var err error
	d.agent, err = site.Open(site.Config{
		Self: d.self, Roster: d.known, Memory: int64(cmp.Or(w.room, ampleRoom)) * desktopMemory, SnapshotEvery: w.snapshotEvery,
		Settings: own.Agreed, Stated: settings.Stated(own), LeaseMemento: sitelease.Memento{Longest: n.longestLease, Save: func(longest time.Duration) { n.longestLease = longest }},
		Loop: d, Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)), Log: n.logger(), FS: disk, LedgerFS: disk, Dir: dataDir,
		SpillFS: n.ram, SpillDir: "spills", MarkDir: "marks", LeaseFile: leaseFile, SpillLimit: w.spillLimit,
		Remaining: d.remaining, Stays: d.stays, Schedule: w.scheduleFor, ScrubEvery: w.scrubEvery, Speaks: w.speaks, OffsiteLease: w.offsiteLease,
		Intact: n.witness, Adopted: adopted, Stragglers: n.stragglers,
		Send: d.send, Boot: d.boot, Saves: saveStore{d}, Changed: d.changed, Failed: d.failed, Erase: d.erase,
		PutBack: func() bool { return n.loaded == n.incarnation },
		Served:  n.hasServed, Admitted: func() { n.witness, n.hasServed = true, true },
	})
	if err == nil && n.speaks != 0 {
		d.agent.State().Speak(n.speaks)
	}
	return d, err
}

func (w *world) speaks(name cluster.Node) int {
	if n := w.byName[name]; n != nil {
		return n.speaks
	}
	return 0
}

func (d *daemon) remaining(name string) (bytes int64, session int, ok bool) {
	if d.w.remaining == nil {
		return 0, 0, false
	}
	return d.w.remaining(name)
}

func (d *daemon) Now() clock.Time { return d.clock() }
func (d *daemon) Wall() time.Time { return wall(d.w.now + d.skew) }

func wall(t time.Duration) time.Time { return time.Unix(1_800_000_000, 0).Add(t).UTC() }

func (d *daemon) After(wait time.Duration, f func()) {
	w := d.w
	due := max(d.instant(d.clock().Add(wait)), w.now)
	w.after(due-w.now+w.between(0, timerSlop), func() { d.call(f, &d.timers) })
}

func (d *daemon) Go(work, done func()) {
	w := d.w
	length := w.between(100*time.Microsecond, 3*time.Millisecond)
	if w.chance(w.slowSyncs) {
		length = pick(w, maxSync, w.between(0, maxSync))
	}
	d.served = d.served || d.agent.Current()
	job, first := &work, w.between(0, length)
	d.jobs = append(d.jobs, job)
	d.later(first, func() {
		d.jobs = slices.DeleteFunc(d.jobs, func(j *func()) bool { return j == job })
		before := d.syncs
		if work(); d.syncs > before && d.diskDelay > 0 {
			d.later(length-first, func() { d.awaitDisk(done) })
		} else {
			d.later(length-first, done)
		}
	})
}

// awaitDisk calls done after the disk's delay, or once that has ended.
// A restart, and a disk's recovery from an error, both last until a sync has, so they go on afflicting the node.
func (d *daemon) awaitDisk(done func()) {
	const step = 10 * time.Millisecond
	began, end := d.w.now, func() {}
	if !d.served || d.agent.DiskError() != nil {
		end = d.afflict()
	}
	var wait func()
	wait = func() {
		if left := began + d.diskDelay - d.w.now; left > 0 {
			d.w.after(min(left, step), wait)
			return
		}
		end()
		d.call(done, &d.timers)
	}
	wait()
}

// later is After by the world's clock.
func (d *daemon) later(wait time.Duration, f func()) {
	d.w.after(wait, func() { d.call(f, &d.timers) })
}

// post calls f on the loop, after all that was posted or received before.
func (d *daemon) post(f func()) {
	d.w.after(0, func() { d.call(f, &d.messages) })
}

func (d *daemon) call(f func(), backlog *[]func()) {
	switch {
	case d.dead:
	case d.stopped || d.frozen:
		*backlog = append(*backlog, f)
	default:
		if d.w.now-d.callsSince > time.Millisecond {
			d.calls, d.callsSince = 0, d.w.now
		}
		if d.calls++; d.calls > maxCalls {
			d.w.failf("the daemon of %s is spinning", d.name)
		}
		d.meter(f)
	}
}

// catchUp runs what fell due during a pause: the timers first, or the messages.
func (d *daemon) catchUp() {
	backlogs := []*[]func(){&d.timers, &d.messages}
	if d.w.chance(0.5) {
		slices.Reverse(backlogs)
	}
	for _, backlog := range backlogs {
		due := *backlog
		*backlog = nil
		for _, f := range due {
			d.call(f, backlog)
		}
	}
}

var errKilled = errors.New("killed")

// die ends the daemon, part of the way through each of its jobs.
func (d *daemon) die() {
	d.dead = true
	for _, job := range d.jobs {
		d.cutShort(*job, d.w.rand.IntN(6))
	}
	d.fs.SetHook(d.diskFault)
}

func (d *daemon) cutShort(job func(), operations int) {
	d.fs.SetHook(func(op memfs.Op, path string) error {
		if operations--; operations < 0 {
			panic(errKilled)
		}
		if d.diskFault != nil {
			return d.diskFault(op, path)
		}
		return nil
	})
	defer func() {
		if v := recover(); v != nil && v != any(errKilled) {
			panic(v)
		}
	}()
	job()
}

func (d *daemon) boot(rec *ledger.Desktop, done func(guest.Control, error)) {
	d.later(d.w.between(5*time.Millisecond, 300*time.Millisecond), func() {
		switch {
		case d.bootsHang:
			d.boot(rec, done)
		case d.cramped && len(rec.Spec.Layers) > 0:
			d.agent.Propose(ledger.SetUnstored{Layers: rec.Spec.Layers}, nil)
			done(nil, errors.New("no room for a layer"))
		case d.bootless, d.w.stormy && d.w.chance(0.05):
			done(nil, errors.New("out of memory"))
		default:
			done(d.load(rec))
		}
	})
}

func (d *daemon) changed(rec *ledger.Desktop) {
	if !d.trouble.forked {
		d.w.observe(d, rec)
	}
	d.follow(rec)
}

// failed ends the daemon, which only an operator's verdict may bring about.
func (d *daemon) failed(err error) {
	if late := d.w.awaited; errors.Is(err, directory.ErrOutlived) && late != nil && late.on && late != d.node {
		d.w.after(time.Second, func() { d.crashOnto(memfs.New()).heal() }) // as the error says
	} else if site.Reincarnates(err) && d.trouble.ahead {
		d.w.after(0, func() { d.crash().heal() }) // for a new incarnation
	} else if !d.trouble.declaredLost {
		d.w.failf("the daemon of %s gave up: %w", d.name, err)
	}
	d.w.logf(d.node, "the daemon gives up: %v", err)
	d.dead = true
}

func (d *daemon) receive(from cluster.Member, msg any) {
	if msg, ok := msg.(transferMessage); ok {
		msg.arrive(d, from.Node)
		return
	}
	if d.knows(from.Node) {
		d.agent.Receive(from, msg)
	}
}

// knows reports whether the daemon has the keys to talk to a node.
func (d *daemon) knows(n cluster.Node) bool {
	if d.known == d.w.roster {
		return true
	}
	_, ok := d.known.Contact(n)
	return ok
}
