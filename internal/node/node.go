// Package node wires a daemon together.
package node

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/api"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/base/release"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/inventory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/settings"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/guest/standin"
	"github.com/driftdesk/driftdesk/internal/host/depot"
	"github.com/driftdesk/driftdesk/internal/host/gateway"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/host/presence"
	"github.com/driftdesk/driftdesk/internal/host/save"
	"github.com/driftdesk/driftdesk/internal/host/sleep"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/move/dryrun"
	"github.com/driftdesk/driftdesk/internal/move/ferry"
	"github.com/driftdesk/driftdesk/internal/move/receive"
	"github.com/driftdesk/driftdesk/internal/move/send"
	"github.com/driftdesk/driftdesk/internal/move/session"
	"github.com/driftdesk/driftdesk/internal/move/standby"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/net/wan"
	"github.com/driftdesk/driftdesk/internal/node/metrics"
	"github.com/driftdesk/driftdesk/internal/policy"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/reserve"
)

const diskSocketName = "disks" // in run_dir

type node struct {
	cfg      config.Node
	log      *slog.Logger
	hook     Hook
	book     *roster.Book
	roster   *cluster.Roster // the book's
	identity *pki.Identity
	witness  *witness
	keys     keys
	drivers  map[string]guest.Driver
	fail     context.CancelCauseFunc
	started  time.Time
	disk     *metrics.Disk
	boots    *pace.Boots
	cohort   *pace.Cohort
	reserve  *reserve.Reserve
	start    headStart

	served     clock.Time // when the last daemon left the adopted desktops, until that is recorded
	mail       *mail
	depot      *depot.Depot
	stock      *depot.Stock
	maintainer *depot.Maintainer
	shelf      *standby.Shelf
	sleepers   *sleep.Sleepers
	disks      *machine.Disks
	machines   *machine.Pool
	site       *site.Handle
	mover      *send.Mover
	ferry      *ferry.Ferry
	presence   *presence.Tracker
	serving    atomic.Pointer[site.Handle] // site, once it has started
}

// Run runs a daemon until ctx ends or it fails. Its desktops outlive it, and stop when their leases end.
// The hook may be nil.
func Run(ctx context.Context, cfg config.Node, log *slog.Logger, hook Hook) error {
	coarsenTimers()
	return runFrom(ctx, cfg, log, hook, headStart{})
}

func runFrom(ctx context.Context, cfg config.Node, log *slog.Logger, hook Hook, start headStart) error {
	// Desktops get none of the unit's rights. A build with cgo cannot do this, and the package is none.
	_, _, _ = syscall.AllThreadsSyscall6(unix.SYS_PRCTL, unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0, 0)
	for ; ; start = (headStart{started: start.started}) {
		err := runOnce(ctx, cfg, log, hook, start)
		if !errors.Is(err, errFolderReplaced) && !site.Reincarnates(err) {
			return err
		}
		log.Error("the daemon starts again, in a new incarnation", "error", err)
	}
}

func runOnce(ctx context.Context, cfg config.Node, log *slog.Logger, hook Hook, start headStart) (err error) {
	n := &node{cfg: cfg, log: log, hook: hook, start: start, started: time.Now(), cohort: pace.NewCohort(string(cfg.Name)), disk: metrics.NewDisk(vfs.OS)}
	n.boots = pace.NewBoots(pace.Bursts, n.cohort)
	defer func() { n.endGuestsIfOut(err) }()
	if err := n.loadIdentity(); err != nil {
		return err
	}
	unclaim, err := n.claimFolders()
	if err != nil {
		return err
	}
	defer unclaim()
	if err := auth.ForgetAnswers(cfg.RunDir); err != nil {
		return err
	}
	if n.witness, err = openWitness(cfg.DataDir, cfg.RunDir); err != nil {
		return err
	}
	n.checkKeys()
	defer n.witness.close()
	if _, err := generations(); err != nil {
		log.Warn("this node cannot ask its hypervisor whether it has been loaded from a snapshot: let the daemon read the device", "error", err)
	}
	if err := n.loadAddresses(ctx); err != nil {
		return err
	}
	n.reserve = reserve.New(inventory.Reserve.In(cfg.DataDir))

	running, fail := context.WithCancelCause(context.WithoutCancel(ctx)) //nolint:forbidigo // this is the daemon's own, and outlasts its cutovers
	defer fail(nil)
	defer context.AfterFunc(ctx, func() { n.finishCutovers(running); fail(nil) })()
	n.fail = fail
	err = n.run(running)
	if site.Reincarnates(context.Cause(running)) {
		if err := n.witness.retract(); err != nil {
			return err
		}
	}
	if ctx.Err() == nil {
		return errors.Join(err, ignoreCancel(context.Cause(running)))
	}
	return nil
}

func ignoreCancel(err error) error {
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (n *node) run(ctx context.Context) error {
	diskSocket := filepath.Join(n.cfg.RunDir, diskSocketName)
	guests, err := socket.Keep(diskSocket)
	if err != nil {
		return err
	}
	defer guests.Close()
	outwardSocket := filepath.Join(n.cfg.RunDir, "outward")
	outward, err := socket.Keep(outwardSocket)
	if err != nil {
		return err
	}
	defer outward.Close()
	clients, err := net.Listen("tcp", n.cfg.APIListen)
	if err != nil {
		return err
	}
	defer clients.Close()
	users, err := gateway.Listen(n.cfg.APIListen)
	if err != nil {
		return err
	}
	defer users.Close()

	n.drivers = map[string]guest.Driver{
		standin.Command: standin.NewDriver(standin.Options{
			Dir: filepath.Join(n.cfg.RunDir, standinFolder), DiskSocket: diskSocket, Site: n.cfg.Name.Site(), Tracker: n.cfg.Tracker, Log: n.log,
		}),
		qemu.Command: qemu.NewDriver(qemu.Options{
			Dir: filepath.Join(n.cfg.RunDir, qemuFolder), DiskSocket: diskSocket, OutwardSocket: outwardSocket, Node: n.cfg.Name,
			Program: n.cfg.QEMU, Accelerator: n.cfg.QEMUAccel, Tracker: n.cfg.Tracker, Log: n.log,
		}),
	}
	n.presence = presence.NewTracker(policy.Scale(n.cfg.TimeScale).Clock(policy.UseGap), policy.Scale(n.cfg.TimeScale).Clock(policy.SilentFor))
	opened := make(chan struct{})
	n.machines = machine.NewPool(n.drivers, n.log, func(name string) {
		if <-opened; n.site != nil {
			n.site.Do(func() { n.site.Agent.Poke(name) })
		}
	}, func(g guest.Guest) {
		if <-opened; n.site != nil {
			n.mail.gateway.Carry(g)
		}
	})
	defer n.machines.Close()
	n.machines.Seals = func() bool { return n.site.Agent.State().Version >= ledger.Version6 } // from when no node can go back
	if err = n.open(ctx); err == nil {
		n.mail.exchange = n.newExchange(outwardSocket)
		n.mail.gateway = n.newGateway(users)
	}
	close(opened)
	if err != nil {
		return err
	}

	transfers := move.Config{
		Self: n.cfg.Name, Roster: n.roster, Site: n.site, Transport: n.mail.transport, Depot: n.depot, Machines: n.machines, Presence: n.presence, Sleepers: n.sleepers, Log: n.log,
		Link: n.mail.link, Shelf: n.shelf, Express: n.mail.express, Checking: n.hook.checking, Scale: policy.Scale(n.cfg.TimeScale), Catalog: n.newCatalog(),
		Verifying: n.hook.verifying, MayMoveUnverified: n.cfg.MoveUnverified,
	}
	streams := session.NewStreams(transfers)
	defer streams.Close()
	n.ferry = ferry.Listen(transfers)
	defer n.ferry.Close()
	n.mover = send.NewMover(transfers, streams)
	n.mail.receiver = receive.Listen(transfers, n.mover.Arrived)
	defer n.shelf.Close()
	n.disks = machine.NewDisks(n.machines, n.site, n.depot)
	n.mover.ResumeAudits()
	n.site.Do(n.site.Agent.Start)
	n.serving.Store(n.site)

	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return n.mail.transport.Run(ctx) })
	g.Go(func() error { return n.mail.members.Run(ctx) })
	g.Go(func() error { return n.mover.Run(ctx) })
	g.Go(func() error { return n.followRoster(ctx) })
	g.Go(func() error { return n.keepAddresses(ctx) })
	g.Go(func() error { return n.watchSpace(ctx) })
	g.Go(n.tidyDataFolder)
	g.Go(func() error { return n.keepRunFolder(ctx) })
	g.Go(func() error { return n.tendKeys(ctx) })
	g.Go(func() error { return n.watchGuests(ctx) })
	g.Go(func() error { return n.watchLayers(ctx) })
	g.Go(func() error { return n.watchDetours(ctx) })
	g.Go(func() error { return n.awaitStragglers(ctx) })
	g.Go(func() error { return n.recordTraffic(ctx) })
	g.Go(func() error { return parallel.Cores.Run(ctx, transfers.Scale.Clock(policy.Day)) })
	g.Go(func() error { return n.mail.link.Run(ctx) })
	g.Go(func() error { return n.mail.gateway.Run(ctx) })
	g.Go(func() error { return n.stock.Run(ctx) })
	g.Go(func() error { return n.maintainer.Run(ctx) })
	g.Go(func() error { return transfers.Catalog.Run(ctx) })
	g.Go(func() error { return n.noteAbsences(ctx) })
	g.Go(func() error { return n.dropPrereads(ctx) })
	g.Go(func() error { return n.shelf.Run(ctx) })
	g.Go(func() error { return n.sleepers.Run(ctx) })
	g.Go(func() error { return n.sleepers.GiveWay(ctx) })
	g.Go(func() error { return pace.Narrow(ctx) })
	g.Go(func() error {
		return trimMemory(ctx, func() bool { return n.mover.Moving() || n.mail.receiver.Receiving() })
	})
	if !n.cfg.NoPreload {
		g.Go(func() error { return n.mail.receiver.Preload(ctx) })
	}
	g.Go(func() error { return serveProfiles(ctx, filepath.Join(n.cfg.RunDir, "debug")) })
	monitor := func(alarms func(context.Context) []alarm.Alarm) http.Handler {
		handler := n.monitor(alarms)
		if n.cfg.MetricsListen != "" {
			g.Go(func() error { return n.serveMonitor(ctx, handler) })
		}
		return handler
	}
	g.Go(func() error { return n.disks.Serve(ctx, guests) })
	g.Go(func() error { return n.mail.exchange.Run(ctx) })
	g.Go(func() error { return n.serveOutward(ctx, outward) })
	g.Go(func() error {
		return api.Serve(ctx, clients, api.Config{
			Notes: n.notes(), RunDir: n.cfg.RunDir, KeysDoubted: n.keys.doubted, Speaks: n.mail.transport.Speaks,
			Gateway: n.mail.gateway, Page: n.cfg.Page,
			Site: n.site.At(loop.Low), Roster: n.roster, Members: n.mail.members, Identity: n.identity, Depot: n.depot, Guests: n.drivers, Log: n.log,
			Progress: n.mover.Progress, FullHash: n.mover.FullHash, DryRun: dryrun.Forecaster{Config: transfers, Streams: streams, Read: n.mover.Read, FlowTo: n.mover.FlowTo}.Run, AttachDisk: n.disks.Attach, Uplink: n.mail.link.Settings,
			Maintainer: n.maintainer, Monitor: monitor, DueWithin: n.dueWithin, Scale: transfers.Scale,
			Immobile: n.immobile, Exchange: n.mail.exchange, Lags: n.mover.Lags, Usage: n.mover.Usage, Advance: n.mover.Advance, Holding: n.mail.receiver.Holding, UnsafeCopies: n.shelf.Unsafe, Load: n.mail.link.Load, Dial: n.mail.transport.DialAPI,
		})
	})
	if _, err := daemon.SdNotify(true, daemon.SdNotifyReady); err != nil {
		n.log.Warn("cannot tell systemd that the node has started", "error", err)
	}
	if n.start.started != nil {
		n.start.started()
	}
	<-ctx.Done()
	n.mover.Close()
	n.fail(nil)
	return errors.Join(n.site.Close(), g.Wait())
}

// open opens the node's files and its port for other nodes.
func (n *node) open(ctx context.Context) error {
	if err := n.witness.outwaitLostGuests(ctx); err != nil {
		return err
	}
	adopted, err := n.machines.Adopt(ctx)
	if err != nil {
		return err
	}
	if !n.witness.intact {
		for _, m := range adopted {
			m.Kill()
		}
		adopted = nil
	}
	n.served = lastServed(adopted)
	library, err := image.OpenLibrary(n.cfg.LayersDir(), n.cfg.SharedLayers...)
	if err != nil {
		return err
	}
	if library.Limit(n.hasLayerRoom); n.start.layers != nil {
		library.Inherit(n.start.layers)
	}
	self := cluster.Member{Node: n.cfg.Name, Incarnation: n.witness.incarnation}
	n.mail = &mail{self: self, log: n.log, hook: n.hook}
	saves, err := n.openSleepers(ctx)
	if err != nil {
		return err
	}
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	handle, err := site.OpenHandle(site.Config{
		Self: self, Roster: n.roster, Cluster: n.identity.Trust().Fingerprint().String(), Release: release.Name(), Memory: process.Capacity(int64(n.cfg.Memory), n.cfg.Tracker),
		Settings: n.cfg.Agreed, Stated: settings.Stated(n.cfg), LeaseMemento: n.leaseMemento(), Rand: rand.New(rand.NewChaCha8(seed)), Log: n.log, FS: n.disk, LedgerFS: n.reserve.FS(n.disk), Dir: n.cfg.DataDir,
		SpillFS: vfs.Unsynced, SpillDir: filepath.Join(n.cfg.RunDir, "spills"), MarkDir: filepath.Join(n.cfg.RunDir, "marks"), LeaseFile: filepath.Join(n.cfg.RunDir, "leases"),
		Intact: n.witness.intact, Adopted: adopted, Prereads: n.start.stores, Stragglers: n.machines.Stragglers(), Send: n.mail.send, Changed: n.changed, Failed: n.fail, Saves: n.sleepers,
		Boot:    func(d *ledger.Desktop, done func(guest.Control, error)) { n.boot(ctx, d, done) },
		Storing: n.cohort.Store,
		PutBack: n.witness.putBack, Served: n.hasServed(), Admitted: n.admitted, Rest: pace.RestAfter, Remaining: n.remaining, Stuck: n.stuck, Lull: n.cfg.Lull(), Schedule: n.schedule, Ship: n.ship, Measure: vfs.Space, ScrubEvery: time.Duration(n.cfg.ScrubEvery),
		Erase:     func(e ledger.Erasure) error { return n.erase(ctx, e) },
		Stays:     func(d *ledger.Desktop) error { return n.mover.ErrIfStays(d) },
		Speaks:    func(node cluster.Node) int { return n.mail.transport.Speaks(node) },
		HasLayers: func(layers []page.Hash) bool { return n.maintainer.Holds(layers) },

		OffsiteLease: policy.OffsiteLease,
	})
	if err != nil {
		return err
	}
	n.sleepers.Join(handle)
	n.mail.site, n.mail.link = handle, uplink.New(uplink.Config{Self: n.cfg.Name, Send: n.mail.schedule, Afar: n.afar, Site: n.uplink})
	if n.shelf, err = standby.OpenShelf(standby.Config{
		Self: n.cfg.Name, Dir: inventory.Memories.In(n.cfg.DataDir), Quota: int64(n.cfg.StandbyQuota), Site: handle, Log: n.log,
		FS: vfs.ForCache(handle.SlowDisk),
		Dial: func(ctx context.Context, to cluster.Node) (net.Conn, error) {
			return n.mail.transport.Dial(ctx, to, standby.Service)
		},
		WantLayers: func(layers []page.Hash) { n.stock.Want(layers) },
	}); err != nil {
		return errors.Join(err, handle.Close())
	}
	n.mail.transport, err = wan.Listen(wan.Config{
		Identity: n.identity, Roster: n.roster, Listen: n.cfg.Listen, Receive: n.mail.receive, Farewell: n.mail.farewell, Log: n.log,
	})
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	n.mail.transport.Handle(standby.Service, func(ctx context.Context, from cluster.Node, conn *wan.Conn) { n.shelf.Serve(ctx, from, conn) })
	n.mail.transport.Handle(save.Service, func(ctx context.Context, from cluster.Node, conn *wan.Conn) { saves.Serve(ctx, from, conn) })
	n.mail.members = roster.NewKeeper(roster.Config{
		Book: n.book, Identity: n.identity, Authority: n.cfg.Authority, Transport: n.mail.transport, Send: n.mail.gossip, Log: n.log,
	})
	n.site, n.depot = handle, depot.New(library, n.cfg.Name, n.roster, n.mail.transport, n.mail.link)
	n.stock = depot.NewStock(n.depot, handle.Read, n.log)
	n.maintainer = depot.NewMaintainer(n.depot, depot.Care{
		Read: handle.Read, Aside: n.unlistedLayers,
		ScrubEvery: time.Duration(n.cfg.ScrubEvery), CollectAfter: time.Duration(n.cfg.CollectAfter), Log: n.log,
	})
	return nil
}

func (n *node) admitted() {
	var err error
	n.site.Go(n.markServed, func() {})
	n.site.Go(func() { err = n.witness.attest(n.reserve.FS(vfs.OS)) }, func() {
		if err != nil {
			n.log.Error("if this daemon is restarted, its desktops will be too", "error", err)
		}
	})
}

func (n *node) changed(d *ledger.Desktop) {
	if d.Presence == ledger.Resident && slices.Contains(d.Copies(), n.cfg.Name) {
		n.stock.Want(d.Spec.Layers)
	}
	n.mail.gateway.Leaving(d.Name, heir(d, n.cfg.Name))
	n.mail.gateway.Troubled(d.Name, trouble(d))
	n.mail.gateway.Arriving(d.Name, predecessor(d, n.cfg.Name))
	n.mail.link.SetSlowPort(n.site.Agent.State().SlowPort(n.cfg.Name))
	n.mail.gateway.Sleeping(d.Name, n.sleepers.Changed(d))
	n.noteBoot(d)
	n.mover.Changed(d)
	n.shelf.Changed(n.site.Agent.State(), d)
}

func (n *node) remaining(name string) (bytes int64, session int, ok bool) {
	p, ok := n.mover.Progress(name)
	return p.BytesLeft, p.Session, ok && p.BytesSent > 0
}

func (n *node) stuck(name string) bool {
	p, _ := n.mover.Progress(name)
	return p.Stuck
}

func (n *node) uplink() (scheduler cluster.Node, _ policy.Uplink) {
	set := n.site.Agent.Uplink()
	return n.site.Agent.Leader(), policy.Uplink{
		Rate: int64(cmp.Or(set.Mbit, float64(n.cfg.UplinkMbit)) * policy.Mbit), CopyAhead: !set.NoCopyAhead,
		DownRate: int64(cmp.Or(set.DownMbit, set.Mbit, float64(n.cfg.DownlinkMbit)) * policy.Mbit),
		OnTime:   n.dueWithin(), Scale: policy.Scale(n.cfg.TimeScale),
	}
}
