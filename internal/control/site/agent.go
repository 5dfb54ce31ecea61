// Package site is a node's control plane. An Agent follows its site's ledger and makes the node
// do what the ledger says: hold replicas, run desktops under the lease, take its part in attempts,
// and while it leads, judge the other nodes and settle what they left open.
//
// It decides from present state rather than from events, so a missed message or a restart costs
// only time. It runs on a loop and reaches the world only through its Config. Labels such as
// D3 are the rules of docs/dev/ownership.md.
package site

import (
	"cmp"
	"errors"
	"maps"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/logbook"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/saves"
	"github.com/driftdesk/driftdesk/internal/control/settings"
	"github.com/driftdesk/driftdesk/internal/control/sitelease"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/control/vouch"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// ErrLost is why the daemon of a node that has been declared lost stops.
var ErrLost = errors.New("an operator has declared this node lost")

// Reincarnates reports whether a daemon that has failed with err should start again in a new incarnation.
func Reincarnates(err error) bool {
	return errors.Is(err, consensus.ErrAhead) || errors.Is(err, ErrPutBack)
}

// An Agent is a node's control plane. Its methods are called on its loop.
type Agent struct {
	cfg     Config
	node    *port.Node
	guard   *access.Guard
	voucher *vouch.Voucher
	folders *copies.Folders
	logbook *logbook.Book
	shelf   *snapshots.Shelf
	saves   *saves.Keeper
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
	balancer         *balancer
	met              map[cluster.Node]cluster.Member // the site's nodes that spoke before this one had joined
	newcomers        map[cluster.Node]newcomer
	starters         map[cluster.Node]starter
	outvoted         bool       // most voters were newcomers at the last renewal of the lease
	unbackedUntil    clock.Time // when the last lease ends that a leader may have granted before its join
	inherits         bool       // it is joining after a daemon of this incarnation that kept marks
	vitals           *vitals
	chimes           chimes
	space            ledger.Space // as last measured
	standing         *directory.Standing
	siteLeases       *sitelease.Holder
	grantor          *sitelease.Grantor
	steadiness       steadiness
	precedence       precedence
	mismatches       *mismatches
	matches          *matches
	outbox           *outbox.Outbox
	settings         *settings.Keeper
	survey           *survey // nil unless one is under way

	stalls  stallQueue
	holdups holdups
	uplink  atomic.Pointer[ledger.Uplink]
}

// Open reads the node's ledger. It blocks, so it is called before the loop runs anything else.
func Open(cfg Config) (*Agent, error) {
	a := &Agent{
		cfg: cfg, desktops: map[string]*desktop{}, failing: map[string]error{},
		newcomers: map[cluster.Node]newcomer{}, starters: map[cluster.Node]starter{}, met: map[cluster.Node]cluster.Member{}, tasks: map[string]*task{},
	}
	a.node = &port.Node{Membership: a, Self: cfg.Self, Roster: cfg.Roster, Loop: cfg.Loop, Rand: cfg.Rand, Log: cfg.Log}
	a.outbox = outbox.New(a.node)
	a.settings = newSettingsKeeper(a)
	a.mismatches = &mismatches{node: a.node, sites: a.outbox, own: outbox.NewOwn(a.node)}
	a.matches = &matches{node: a.node, auditing: map[string]int{}, owed: map[string]bool{}}
	a.uplink.Store(new(ledger.Uplink))
	a.copying, a.tidying = replica.Throttle{Loop: cfg.Loop, Rest: cfg.Rest, Cutover: a.anyCutover}, replica.Throttle{Loop: cfg.Loop, Rest: cfg.Rest}
	a.failureDetector.a = a
	a.siteLeases = sitelease.NewHolder(a.node, siteLeasePort{a}, max(time.Duration(cfg.Settings.SiteLease), cfg.LeaseMemento.Longest), sitelease.File{FS: cfg.SpillFS, Path: cfg.LeaseFile})
	a.grantor = sitelease.NewGrantor(a.siteLeases, cfg.LeaseMemento)
	a.orderRunner, a.balancer = newOrderRunner(a), newBalancer(a)
	a.voucher = vouch.New(a.node, a.Votes, a.refresh)
	a.guard, a.chimes = access.New(a.node, guardPort{a}, access.Config{Outbox: a.outbox, FS: cfg.SpillFS, AgesPath: path.Join(cfg.MarkDir, "ages")}), chimes{}
	if a.stopped = lastStopped(cfg); a.stopped.After(cfg.Loop.Wall()) { // after a quick restart
		a.stopped = cfg.Loop.Wall()
	}
	a.ledger = ledger.New(ledger.Config{
		Self: cfg.Self, Daemon: cfg.Rand.Uint64() | 1, Release: cfg.Release, Memory: cfg.Memory, Stopped: a.stopped, Sites: cfg.Roster.Sites(), Loop: cfg.Loop,
		Submit:   func(entry []byte) { a.member.Submit(entry) },
		Changed:  a.changed,
		Alike:    func() bool { return a.member.Alike() },
		Restored: func() bool { return a.member.Restored() }, Announced: func() bool { return a.folders.Announced() },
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
	a.directory = directory.New(a.node, directoryPort{guardPort{a}}, a.standing, a.guard)
	a.folders, err = copies.Open(a.node, foldersPort{a}, copies.Config{
		Outbox: a.outbox, FS: cfg.FS, Dir: cfg.Dir, SpillFS: cfg.SpillFS, SpillDir: cfg.SpillDir, MarkDir: cfg.MarkDir, Intact: cfg.Intact, Erase: cfg.Erase, HasLayers: cfg.HasLayers,
	})
	if err != nil {
		return nil, err
	}
	if a.shelf, err = snapshots.Open(a.node, shelfPort{a}, snapshots.Config{FS: cfg.FS, ReserveFS: cfg.LedgerFS, Dir: cfg.Dir, Folders: a.folders, Schedule: a.schedule(), Ship: cfg.Ship, Measure: cfg.Measure, ScrubEvery: cfg.ScrubEvery, Speaks: cfg.Speaks}); err != nil {
		return nil, err
	}
	a.saves = saves.Open(a.node, cfg.Saves, cfg.ScrubEvery)
	a.ran, a.logbook = lastRan(cfg), logbook.Open(a.node, cfg.LedgerFS, cfg.Dir, logbook.Host{Steady: a.steadyTime, Filled: a.filled, Reminded: a.reminded})
	a.member, err = consensus.Open(consensus.Config{
		Self: cfg.Self.Node, Cluster: cfg.Cluster, Site: a.group(), Loop: cmp.Or(cfg.LeaseLoop, cfg.Loop), Rand: cfg.Rand, Log: cfg.Log, Send: a.Send,
		FS: cfg.LedgerFS, Path: LedgerPath(cfg.Dir), Machine: a.ledger, Scratch: func() consensus.Machine { return a.scratch() }, Intact: cfg.Intact, SnapshotEvery: cfg.SnapshotEvery,
		MarkFS: cfg.SpillFS, MarkPath: path.Join(cfg.MarkDir, ledgerMark), DiskWorks: func() bool { return diskWorks(cfg) },
		Served: cfg.Served || a.folders.Found(), Restored: a.folders.Restored(), Admitted: cfg.Admitted, Leased: a.leased, Elected: a.elected, Failed: cfg.Failed,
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
	a.siteLeases.Start()
	if len(a.cfg.Adopted) > 0 { // it gets no lease from nodes that are too old to talk to
		a.cfg.Loop.After(consensus.Lease, func() { a.refusesToStart() })
	}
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

// Snapshots returns the node's part in desktops' snapshots.
func (a *Agent) Snapshots() *snapshots.Shelf { return a.shelf }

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
	case joined == 0 || a.standing.Retired() || a.ledger.Outdated():
		return
	case a.joined == 0:
		a.joined = joined
		a.member.Joined()
		a.cfg.Log.Info("joined the site", "incarnation", a.cfg.Self.Incarnation, "adopted", len(a.cfg.Adopted))
		a.settings.Follow()
		a.openHostedFirst()
		a.adopt()
		a.folders.Start()
		a.shelf.Start()
		a.saves.Start()
		a.guard.Start()
		names = slices.Concat(a.ledger.Names(), slices.Sorted(maps.Keys(a.ledger.Claims)))
		defer a.leased(a.lease)
	default:
		a.settings.Follow()
	}
	if a.grantor.NoteLosses(); a.ledger.Version >= ledger.Version6 || !a.member.Restored() {
		a.member.ForgetRestores()
	}
	for _, name := range names {
		record := a.ledger.Desktop(name)
		if d := a.desktops[name]; d != nil {
			a.reportEviction(d.record, record)
		}
		if a.desktops[name] != nil || slices.Contains(record.Copies(), a.cfg.Self.Node) {
			a.desktop(name).reconcile()
		}
		a.runTask(name)
		a.outbox.Post("desktop "+name, func() []outbox.Letter { return lettersOf(a.ledger.Desktop(name)) })
		a.outbox.Post("matches of "+name, func() []outbox.Letter { return a.matches.letters(name) })
		a.guard.FollowDesktop(record)
		a.shelf.FollowDesktop(record)
		a.saves.Follow(record)
		a.balancer.note(record)
		a.cfg.Changed(record)
	}
	a.inherits = false
	a.directory.Follow()
	a.outbox.Post("relapse", a.directory.Relapses)
	a.orderRunner.follow()
	a.balancer.follow()
	a.mismatches.follow()
	a.folders.Follow()
	a.logbook.Follow()
	a.shelf.Follow()
	a.guard.Follow()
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
