// Package site is a node's control plane. An Agent follows its site's ledger and makes the node
// do what the ledger says: hold replicas, run desktops under the lease, take its part in attempts,
// and while it leads, judge the other nodes and settle what they left open.
//
// It decides from present state rather than from events, so a missed message or a restart costs
// only time. It runs on a loop and reaches the world only through its Config. Labels such as
// D3 are the rules of docs/ownership.md.
package site

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/health"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/vouch"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// ErrLost is why the daemon of a node that has been declared lost stops.
var ErrLost = errors.New("an operator has declared this node lost")

// Reincarnates reports whether a daemon that has failed with err should start again in a new incarnation.
func Reincarnates(err error) bool {
	return errors.Is(err, consensus.ErrAhead) || errors.Is(err, ErrPutBack)
}

// Config says what an Agent works with. Its functions are called on the loop, and must not block.
type Config struct {
	Self          cluster.Member
	Roster        *cluster.Roster
	Release       string
	Memory        int64 // for desktops
	FailoverAfter time.Duration
	SnapshotEvery uint64 // entries of the ledger; zero for the default

	// LeaseLoop, unless it is nil, is Loop at a higher priority, for the work that the node's lease waits for.
	LeaseLoop loop.Loop

	Loop loop.Loop
	Rand *rand.Rand
	Log  *slog.Logger
	FS   vfs.FS
	Dir  string

	// LedgerFS is FS with a claim on the last of its space.
	LedgerFS vfs.FS

	// SpillDir, on SpillFS, is in memory and outlives the daemon. It holds writes that this node's disk is slow to take.
	// MarkDir, beside it, says how far the ledger and each replica have come.
	SpillFS           vfs.FS
	SpillDir, MarkDir string
	SpillLimit        int // bytes for one desktop; zero for the default

	// Intact means that an earlier daemon ran in this incarnation, and left Adopted (X2).
	Intact  bool
	Adopted []guest.Control

	// Stragglers counts the processes that it also left, and that have yet to say which desktops they are. See AdoptLate.
	Stragglers int

	// Served means that Admitted has been called for this node before, whatever has become of Dir since.
	Served bool

	// Send carries one of Messages to another node, or loses it.
	Send func(to cluster.Node, msg any)

	// Boot creates a guest, paused, to boot the desktop in.
	Boot func(d *ledger.Desktop, done func(guest.Control, error))

	// Erase durably removes what the node holds of a deleted desktop besides its replica. It alone is called off the loop, and again after an error.
	Erase func(ledger.Erasure) error

	// HasLayers, unless it is nil, reports whether the node has all of an image's layers.
	HasLayers func([]page.Hash) bool

	// Rest, unless it is nil, returns how long to hold back after a piece of repair or compaction that took so long.
	Rest func(took time.Duration) time.Duration

	// Remaining, unless it is nil, returns the bytes that a desktop's move has yet to send, once it is under way.
	Remaining func(name string) (bytes int64, ok bool)

	// Stuck, unless it is nil, reports whether a desktop's move cannot send, for anything but its turn on a link.
	Stuck func(name string) bool

	// PutBack, unless it is nil, reports whether the machine is known to have been loaded from a snapshot in this incarnation.
	PutBack func() bool

	// Admitted is called once the data folder is fit to be trusted by a later daemon of this incarnation.
	Admitted func()

	// Changed is called when a record has changed, from the time that the agent has joined its site.
	Changed func(*ledger.Desktop)

	// Failed is called when the daemon cannot go on.
	Failed func(error)
}

// An Agent is a node's control plane. Its methods are called on its loop.
type Agent struct {
	cfg     Config
	node    *port.Node
	guard   *access.Guard
	voucher *vouch.Voucher
	folders *copies.Folders
	member  *consensus.Member
	ledger  *ledger.Ledger
	joined  uint64     // the index at which this daemon joined; it does nothing before
	lease   clock.Time // its end

	readers      []reader
	stopped, ran time.Time  // as the last daemon left them
	passed       clock.Time // the end of the lease that was last passed on to the desktops
	leasedSince  clock.Time // without a lapse
	reporting    bool       // the file system's space

	desktops         map[string]*desktop // that the node has any part in
	lessees          []*desktop          // all that are leasing, and some that were at the last renewal
	failing          map[string]error    // replicas that cannot be written
	tasks            map[string]*task
	copying, tidying replica.Throttle
	spills           replica.Spills
	diskRoom         store.Room
	failureDetector  failureDetector
	directory        *directory.Directory
	orderRunner      *orderRunner
	met              map[cluster.Node]cluster.Member // the site's nodes that spoke before this one had joined
	inherits         bool                            // it is joining after a daemon of this incarnation that kept marks
	vitals           *vitals
	chimes           chimes
	space            ledger.Space // as last measured
	standing         *directory.Standing
	steadiness       steadiness
	mismatches       *mismatches
	outbox           *outbox.Outbox
	survey           *survey // nil unless one is under way

	stalls  stallQueue
	holdups holdups
	uplink  atomic.Pointer[ledger.Uplink]
}

// Open reads the node's ledger. It blocks, so it is called before the loop runs anything else.
func Open(cfg Config) (*Agent, error) {
	a := &Agent{
		cfg: cfg, desktops: map[string]*desktop{}, failing: map[string]error{},
		met: map[cluster.Node]cluster.Member{}, tasks: map[string]*task{},
	}
	a.node = &port.Node{Membership: a, Self: cfg.Self, Roster: cfg.Roster, Loop: cfg.Loop, Rand: cfg.Rand, Log: cfg.Log}
	a.outbox = outbox.New(a.node)
	a.mismatches = &mismatches{node: a.node, sites: a.outbox, own: outbox.NewOwn(a.node)}
	a.uplink.Store(new(ledger.Uplink))
	a.copying, a.tidying = replica.Throttle{Loop: cfg.Loop, Rest: cfg.Rest, Cutover: a.anyCutover}, replica.Throttle{Loop: cfg.Loop, Rest: cfg.Rest}
	a.failureDetector.a = a
	a.orderRunner = newOrderRunner(a)
	a.voucher = vouch.New(a.node, a.refresh)
	a.guard, a.chimes = access.New(a.node, guardPort{a}, access.Config{Outbox: a.outbox, FS: cfg.SpillFS, AgesPath: path.Join(cfg.MarkDir, "ages")}), chimes{}
	a.stopped = lastStopped(cfg)
	a.ledger = ledger.New(ledger.Config{
		Self: cfg.Self, Daemon: cfg.Rand.Uint64() | 1, Release: cfg.Release, Memory: cfg.Memory, Stopped: a.stopped, Sites: cfg.Roster.Sites(), Loop: cfg.Loop,
		Submit:  func(entry []byte) { a.member.Submit(entry) },
		Changed: a.changed,
	})
	if a.spills.FS, a.spills.Limit = cfg.SpillFS, cfg.SpillLimit; !cfg.Intact {
		if err := cmp.Or(cfg.SpillFS.RemoveAll(cfg.SpillDir), cfg.SpillFS.RemoveAll(cfg.MarkDir)); err != nil {
			return nil, err
		}
	}
	var err error
	if a.standing, err = directory.OpenStanding(a.node, standingPort{a}, cfg.LedgerFS, cfg.Dir); err != nil {
		return nil, err
	}
	a.directory = directory.New(a.node, directoryPort{a}, a.standing, a.guard)
	a.folders, err = copies.Open(a.node, foldersPort{a}, copies.Config{
		Outbox: a.outbox, FS: cfg.FS, Dir: cfg.Dir, SpillFS: cfg.SpillFS, SpillDir: cfg.SpillDir, MarkDir: cfg.MarkDir, Intact: cfg.Intact, Erase: cfg.Erase, HasLayers: cfg.HasLayers,
	})
	if err != nil {
		return nil, err
	}
	a.ran = lastRan(cfg)
	a.member, err = consensus.Open(consensus.Config{
		Self: cfg.Self.Node, Site: a.group(), Loop: cmp.Or(cfg.LeaseLoop, cfg.Loop), Rand: cfg.Rand, Log: cfg.Log, Send: a.Send,
		FS: cfg.LedgerFS, Path: LedgerPath(cfg.Dir), Machine: a.ledger, Scratch: func() consensus.Machine { return a.scratch() }, Intact: cfg.Intact, SnapshotEvery: cfg.SnapshotEvery,
		MarkFS: cfg.SpillFS, MarkPath: path.Join(cfg.MarkDir, ledgerMark), DiskWorks: func() bool { return diskWorks(cfg) },
		Served: cfg.Served || a.folders.Found(), Admitted: cfg.Admitted, Leased: a.leased, Elected: a.elected, Failed: cfg.Failed,
	})
	return a, err
}

// LedgerPath returns the ledger's file in a data folder.
func LedgerPath(dir string) string { return path.Join(dir, "ledger") }

// LedgerLeavesOut reports whether a data folder has a sound ledger of a group that the node is not in. It blocks.
func LedgerLeavesOut(fs vfs.FS, dir string, node cluster.Node) bool {
	return consensus.LeavesOut(fs, LedgerPath(dir), node)
}

// Start begins to take part in the site.
func (a *Agent) Start() {
	a.vitals = startVitals(a)
	a.member.Start()
}

// Close closes the agent's files, once the loop has stopped. Desktops go on running while their leases last.
func (a *Agent) Close() error {
	errs := []error{a.member.Close()}
	for _, d := range a.desktops {
		if d.held.Replica() != nil {
			errs = append(errs, d.held.Replica().CloseFiles())
		}
	}
	return errors.Join(errs...)
}

// Self returns the node in its present incarnation.
func (a *Agent) Self() cluster.Member { return a.cfg.Self }

// State returns the node's copy of the ledger, which may lag. Its records may be kept and read from any goroutine.
func (a *Agent) State() *ledger.State { return a.ledger.State }

// Copies returns what the node stores of desktops' disks.
func (a *Agent) Copies() *copies.Folders { return a.folders }

// Access returns the node's judge of tokens.
func (a *Agent) Access() *access.Guard { return a.guard }

// Directory returns the node's way to find desktops.
func (a *Agent) Directory() *directory.Directory { return a.directory }

// Joined returns the index at which this daemon joined its site, or zero.
func (a *Agent) Joined() uint64 { return a.joined }

// Leading reports whether the node leads the ledger, as far as it knows.
func (a *Agent) Leading() bool {
	_, leading := a.member.Leading()
	return leading
}

// Current reports whether the node has joined and holds a lease, so that its State is at most a lease old.
func (a *Agent) Current() bool { return a.joined != 0 && a.now() < a.lease }

// Propose applies a command to the ledger once, however long that takes, and calls done unless it is nil.
func (a *Agent) Propose(c ledger.Command, done func(error)) { a.ledger.Propose(c, done) }

// Poke makes the agent look at a desktop again, as it must when the desktop's process has ended.
func (a *Agent) Poke(name string) {
	if d := a.desktops[name]; d != nil {
		d.reconcile()
	}
}

// Send sends a message to any node, this one included.
func (a *Agent) Send(to cluster.Node, msg any) {
	if to == a.cfg.Self.Node {
		a.cfg.Loop.After(0, func() { a.Receive(a.cfg.Self, msg) })
	} else {
		a.cfg.Send(to, msg)
	}
}

// Receive takes one of Messages.
func (a *Agent) Receive(from cluster.Member, msg any) {
	if a.putBack() {
		return
	}
	local := from.Node.Site() == a.site()
	if _, census := msg.(consensus.Census); !census && a.ledger.LockedOut(from.Node) && (!local || !a.givesWayTo(msg)) {
		_, raft := msg.(consensus.Raft)
		if _, lost := msg.(directory.Lost); raft || !local && !lost {
			a.Send(from.Node, directory.Lost{Proof: a.ledger.LossProofs[from.Node.Site()]})
		}
		return // but a census is answered, since that is how a lost node that restarts learns its fate
	}
	switch msg := msg.(type) {
	case directory.Lost:
		if !local {
			a.standing.Told(from.Node, msg)
		} else if a.joined != 0 {
			a.quit(ErrLost)
		}
	case consensus.Outlived:
		if local && a.member.Predates(msg) {
			a.standing.Outlived(from.Node)
		}
	case directory.NotLost:
		a.standing.Answered(msg)
	case consensus.Raft, consensus.Census, consensus.Standing, consensus.Reset, consensus.Leaving, consensus.Ticket:
		if local {
			a.survey.heard(from)
			if a.joined == 0 {
				a.met[from.Node] = from
			}
			a.member.Receive(from.Node, msg)
		}
	default:
		if a.joined != 0 {
			a.dispatch(from, local, msg)
		}
	}
}

func (a *Agent) dispatch(from cluster.Member, local bool, msg any) {
	switch msg := msg.(type) {
	case replica.Message:
		if d := a.desktops[msg.Disk()]; local && d != nil && d.held.Replica() != nil {
			d.held.Replica().Receive(from, msg)
		}
	case handoff.Inquiry:
		a.inquired(from.Node, msg)
	case handoff.Doubt:
		a.doubted(from.Node, msg)
	case handoff.Cede:
		a.ceded(from.Node, msg)
	case handoff.Verdict:
		a.judged(from.Node, msg)
	case handoff.Closed:
		a.confirmed(from.Node, msg)
	case Mismatch:
		a.mismatches.came(msg)
	case MismatchHeard:
		a.mismatches.heard(msg)
	case handoff.Vote:
		a.voted(from, msg)
	case handoff.Message:
		a.attempted(from, msg)
	case Heartbeat:
		a.failureDetector.heard(from.Node, msg)
	case health.Ping, health.Pong:
		if local {
			a.healthCame(from, msg)
		}
	case vouch.Ask, vouch.Answer:
		if local {
			a.voucher.Receive(from.Node, msg)
		}
	case Chime:
		if local {
			a.chimeCame(msg)
		}
	case Sound, Sounding, Sounded:
		if local {
			a.soundingCame(from.Node, msg)
		}
	case Read:
		a.read(from.Node, msg)
	case Reading:
		a.readingCame(from, msg)
	case Paused:
		a.orderRunner.paused(from.Node, msg)
	case PausedHeard:
		a.orderRunner.pausedHeard(from.Node, msg)
	default:
		a.folders.Receive(from.Node, msg)
		a.guard.Receive(from.Node, msg)
		a.directory.Receive(from.Node, msg)
	}
}

func (a *Agent) now() clock.Time    { return a.cfg.Loop.Now() }
func (a *Agent) site() cluster.Site { return a.cfg.Self.Node.Site() }

// changed follows the ledger.
func (a *Agent) changed(names []string) {
	a.uplink.Store(new(a.ledger.Uplink))
	switch joined := a.ledger.Joined(); {
	case a.ledger.Nodes[a.cfg.Self.Node].Health == ledger.Lost:
		a.quit(ErrLost)
		return
	case a.joined != 0 && joined != a.joined:
		a.quit(errors.New("another daemon has joined the site under this node's name"))
		return
	case joined == 0 || a.standing.Retired():
		return
	case a.joined == 0:
		a.joined = joined
		a.cfg.Log.Info("joined the site", "incarnation", a.cfg.Self.Incarnation, "adopted", len(a.cfg.Adopted))
		a.adopt()
		a.folders.Start()
		a.guard.Start()
		names = slices.Concat(a.ledger.Names(), slices.Sorted(maps.Keys(a.ledger.Claims)))
		defer a.leased(a.lease)
	}
	for _, name := range names {
		record := a.ledger.Desktop(name)
		if a.desktops[name] != nil || slices.Contains(record.Copies(), a.cfg.Self.Node) {
			a.desktop(name).reconcile()
		}
		a.runTask(name)
		a.outbox.Post("desktop "+name, func() []outbox.Letter { return lettersOf(a.ledger.Desktop(name)) })
		a.guard.FollowDesktop(record)
		a.cfg.Changed(record)
	}
	a.inherits = false
	a.directory.Follow()
	a.orderRunner.follow()
	a.mismatches.follow()
	a.folders.Follow()
	a.guard.Follow()
}

func (a *Agent) quit(err error) {
	a.halt()
	a.cfg.Failed(err)
}

// halt ends the node's desktops, and its part in its site.
func (a *Agent) halt() {
	a.joined = 0
	for _, m := range a.cfg.Adopted {
		m.Kill()
	}
	for _, d := range a.desktops {
		for _, m := range []guest.Control{d.machine, d.blank} {
			if m != nil {
				m.Kill()
			}
		}
	}
}

// leased passes the node's lease on to the desktops that the ledger lets it run (L1).
func (a *Agent) leased(until clock.Time) {
	if !a.standing.Allows(until) {
		return
	}
	a.lease = until
	if a.joined == 0 {
		a.inherits = a.cfg.Intact && a.ledger.Guarded()
		a.ledger.Join(slices.Collect(maps.Values(a.met))...)
		return
	}
	if until <= a.now() { // it has come too late to let anything run
		return
	}
	lapsed := a.now() >= a.passed
	if a.passed = until; lapsed {
		a.leasedSince = a.now()
	}
	for _, d := range a.lessees {
		d.renew(lapsed)
	}
	a.lessees = slices.DeleteFunc(a.lessees, func(d *desktop) bool {
		d.enlisted = d.leasing()
		return !d.enlisted
	})
	a.failureDetector.leased()
}

func (a *Agent) elected() {
	a.cfg.Loop.After(0, func() {
		a.ledger.Resubmit()
		a.outbox.Elected()
		a.directory.Elected()
		for _, name := range slices.Sorted(maps.Keys(a.tasks)) {
			a.runTask(name)
		}
	})
}
