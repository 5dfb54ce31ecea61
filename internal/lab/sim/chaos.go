package sim

import (
	"io"
	"reflect"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

// Run simulates the cluster, the orders and the faults that the seed chooses, and returns the first
// broken promise. It writes every event of note to trace, unless that is nil.
func Run(seed uint64, trace io.Writer) error { return simulate(seed, trace, chaos) }

// chaos is made of rounds, between which the world comes to rest.
// A round has one fault aimed at a cutover, under all the limits, or one that lasts while moves must arrive, or is a storm.
func chaos(w *world) {
	cfg := config{
		failoverAfter: w.between(2*time.Second, 6*time.Second),
		snapshotEvery: pick[uint64](w, 0, 8, 32),
		slowSyncs:     pick(w, 0, 0.02, 0.3),
		think:         pick(w, 40*time.Millisecond, 150*time.Millisecond, 400*time.Millisecond),
		encode:        w.chance(0.2),
		detours:       w.chance(0.7), // without them, cuts act as those do that spare knocks
	}
	cfg.siteLease = pick(w, defaultSiteLease, week)
	for range pick(w, 2, 2, 3, 3, 4) {
		cfg.sites = append(cfg.sites, pick(w, 3, 3, 3, 4, 5))
	}
	fair := weather{nearest: pick(w, time.Millisecond, 60*time.Millisecond, maxRoundTrip), wanLoss: pick(w, 0, 0.02), repeats: pick(w, 0, 0.05)}
	w.net.weather = fair
	w.build(cfg)
	for _, name := range names[:1+w.rand.IntN(2)] {
		w.create(name, w.anySite())
	}
	for range 2 {
		if w.rest(); w.sleepy {
			w.fallAsleep()
		}
		pick(w, w.impairedRound, w.aimedRound, w.aimedRound, w.storm, w.storm, w.storm)()
		w.net.weather = fair
	}
	if w.chance(0.15) {
		w.rest()
		w.mixUpFolders(w.anySite())
	}
	w.finish()
	if w.chance(0.25) {
		w.calamity()
		w.finish()
	}
}

var names = []string{"ann", "bob", "cy"}

func (w *world) anySite() cluster.Site { return pick(w, w.roster.Sites()...) }

// anywhere returns a site, or less often a node, which may be in the desktop's own site.
func (d *desktop) anywhere() string {
	w := d.w
	switch w.rand.IntN(5) {
	case 0:
		return pick(w, w.site(d.record.Site)...).String()
	case 1:
		return pick(w, w.nodes...).String()
	}
	for {
		if site := w.anySite(); site != d.record.Site {
			return string(site)
		}
	}
}

// steps are the messages at which a fault may be aimed.
var steps = []any{
	round{}, handoff.Prepare{}, handoff.Prepared{}, handoff.Seal{}, handoff.Sealed{}, handoff.Ready{},
	handoff.Release{}, handoff.Open{}, handoff.Opened{}, handoff.Verdict{},
}

// repairSteps are those of failovers, settlements and rejoins, at which a storm aims as well.
var repairSteps = []any{site.Read{}, site.Reading{}, handoff.Poll{}, handoff.Vote{}, replica.Probed{}, consensus.Standing{}}

// when calls f, outside any daemon's callback, just after a message like the given one is next sent.
func (w *world) when(like any, f func(packet)) (cancel func()) {
	cancel = w.net.listen(func(p packet) bool {
		if reflect.TypeOf(p.msg) == reflect.TypeOf(like) {
			cancel()
			w.after(0, func() { f(p) })
		}
		return false
	})
	return cancel
}

// aim strikes at or soon after one of the steps: at one of the step's two nodes, or at another of their sites.
func (w *world) aim(steps []any, strike func(*node)) (cancel func()) {
	return w.when(pick(w, steps...), func(p packet) {
		n := pick(w, w.byName[p.from.Node], p.to)
		if w.chance(0.4) {
			n = pick(w, w.site(n.site)...)
		}
		w.after(pick(w, 0, w.between(0, 2*time.Millisecond), w.between(0, maxRoundTrip)), func() { strike(n) })
	})
}

func (w *world) aimedRound() {
	d := w.named(pick(w, names[:2]...))
	if d == nil {
		d = w.named(names[0])
	}
	if d == nil {
		return
	}
	length := pick(w, w.between(0, time.Second), w.between(0, 3*time.Second), w.failoverAfter+failoverWithin+time.Second)
	backups := w.backups()
	cancel := w.aim(steps, func(n *node) {
		if f := w.strike(n, backups); f != nil {
			w.after(length, f.heal)
		}
	})
	d.move(d.anywhere())
	w.run(1500 * time.Millisecond)
	cancel()
	w.run(maxRoundTrip)
	w.until("the fault ends", time.Minute, func() bool { return len(w.faults) == 0 })
}

// storm lets faults overlap, while operators give orders and the network is at its worst.
func (w *world) storm() {
	w.logf("world", "a storm begins")
	w.stormy = true
	w.net.wanLoss, w.net.lanLoss = pick(w, 0, 0.02, 0.25), pick(w, 0, 0.02, 0.1)
	w.net.straggles, w.net.breaks = pick(w, 0, 0.05), pick(w, 0, 0.002, 0.02)
	backups, over := w.backups(), false
	strike := func(n *node) {
		if over {
			return
		}
		if f := w.strike(n, backups); f != nil {
			w.after(w.between(0, pick(w, 200*time.Millisecond, 2*time.Second, 2*w.failoverAfter)), f.heal)
		}
	}
	gap := pick(w, 500*time.Millisecond, 1500*time.Millisecond, 3*time.Second)
	for end := w.now + w.between(3*time.Second, 15*time.Second); w.now < end; w.run(w.between(0, gap)) {
		if w.sleepy && w.chance(0.5) {
			w.anySleep()
		} else if w.chance(0.7) {
			w.anyOrder()
		}
		switch d := w.named(pick(w, names...)); {
		case w.chance(0.4):
			defer w.aim(pick(w, steps, repairSteps), strike)()
		case w.chance(0.05):
			for _, n := range w.site(w.anySite()) {
				w.after(w.between(0, 2*time.Second), n.crash().heal)
			}
		case d != nil && w.chance(0.7):
			strike(w.byName[pick(w, d.record.Copies()...)])
		default:
			strike(pick(w, w.nodes...))
		}
		w.noteRepairs()
		w.checkErasures()
	}
	over = true
}

func (w *world) anyOrder() {
	name := pick(w, names...)
	d := w.named(name)
	if d == nil && w.chance(0.7) {
		d = w.named(names[0])
	}
	switch n := w.rand.IntN(22); {
	case d == nil || n == 0:
		for range 1 + w.rand.IntN(2) {
			w.create(name, w.anySite())
		}
	case n == 1:
		d.remove()
	case n == 2:
		d.cancel()
	case n >= 20:
		d.trash(pick(w, w.between(0, 3*time.Second), time.Hour))
	case d.record.Deletion != nil && n < 12:
		pick(w, d.restore, d.restore, d.restore, d.erase)()
	case n == 3 || d.record.Stopped && n < 12:
		d.power(d.record.Stopped)
	default:
		d.move(d.anywhere())
	}
}

func (w *world) backups() map[*node]*memfs.FS {
	backups := map[*node]*memfs.FS{}
	for _, n := range w.nodes {
		backups[n], n.oldRAM = n.backup(), n.ram.Clone()
	}
	return backups
}

// strike brings any one fault upon the node or its site. It returns nil for a fault that has no end.
func (w *world) strike(n *node, backups map[*node]*memfs.FS) *fault {
	way := pick(w, bothWays, bothWays, outward, inward)
	if w.chance(0.25) && w.spoiled[n.site] == nil {
		return w.spoil(n, backups[n].Clone())
	}
	return pick(w,
		n.crash, n.crash, n.crashDaemon, n.crashDaemon, n.pause, n.pauseDaemon, n.fillDisk,
		func() *fault { return n.loseLane(pick(w, datagram, control, bulk)) },
		func() *fault { return n.slowDisk(300 * time.Millisecond) },
		func() *fault { return n.slowDisk(5 * time.Second) },
		func() *fault { return n.failSyncs(pick(w, 0.3, 1)) },
		n.hangDisk, n.repair,
		func() *fault { return n.shutDown(pick(w, n.crash, n.crashDaemon)) },
		func() *fault { return n.loseWAN(way, n) },
		func() *fault {
			other := n.anyNeighbour()
			return n.loseNeighbour(other, way, n, other)
		},
		func() *fault { return w.cut(n.String(), "", way) },
		func() *fault { return w.cut(n.String(), pick(w, w.site(n.site)...).String(), way) },
		func() *fault { return w.cut(string(n.site), string(w.anySite()), way) },
		func() *fault { return w.cut(string(n.site), "", way) },
		func() *fault { return w.partSites(n.site, w.anySite(), way) },
		func() *fault {
			if len(n.guests) > 0 {
				p := pick(w, n.guests...)
				w.begin("a process crashes: "+p.String(), p.crash, n).heal()
			}
			return nil
		},
	)()
}

// spoil loses some of what the node has synced, as C3 allows on one disk of a site at a time.
func (w *world) spoil(n *node, old *memfs.FS) *fault {
	d := pick(w, w.desktops...)
	return pick(w,
		n.damageLedger,
		func() *fault { return n.crashOnto(old) },
		func() *fault { return n.crashOnto(memfs.New()) },
		func() *fault { return n.damageStore(d) },
		func() *fault { return n.putBack(old, pick(w, dataDir, desktopsDir, ledgerFile)) },
		func() *fault { return n.putBackWithMarks(old, n.oldRAM) },
		func() *fault { return n.putBackLive(pick(w, old, memfs.New())) },
		func() *fault { return n.loseSectors(d) },
		n.loseSpills,
		func() *fault {
			if n.rot(d, w.rand.IntN(len(blocks))) {
				w.begin("rot is met like any other fault", func() {}, n).heal()
			}
			return nil
		},
	)()
}

// noteRepairs lets a site lose another disk once it has made good the last.
func (w *world) noteRepairs() {
	for _, site := range w.roster.Sites() {
		if n := w.spoiled[site]; n != nil && n.repaired() {
			delete(w.spoiled, site)
		}
	}
}

func (n *node) repaired() bool {
	if !n.serving() {
		return false
	}
	agent := n.daemon.agent
	for _, name := range agent.State().Names() {
		rec := agent.State().Desktop(name)
		if rec.Attempt != nil || rec.Presence == ledger.Resident && (n.w.unreplicated(rec) != nil || n.w.unbedded(rec) != nil) {
			return false
		}
		r := agent.Replica(name)
		if r == nil && slices.Contains(rec.Copies(), n.name) || n.orphaned(name) {
			return false // a loss that the ledger, or the node itself, has yet to hear of
		}
		if r != nil {
			if _, err := r.Store().Get(blocks); err != nil {
				return false
			}
		}
	}
	return true
}
