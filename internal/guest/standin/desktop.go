package standin

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/nonblock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

const (
	// forever is the wait of a desktop that has nothing to do until something happens.
	forever = time.Duration(1 << 62)

	// longestRun is how long a busy loop may keep other goroutines waiting, since nothing preempts it.
	longestRun = time.Millisecond

	// retryDelay is how long the disk is left alone after a request has failed.
	retryDelay = 50 * time.Millisecond
)

// A desktop is the inside of a stand-in. One goroutine, the loop, owns its state and touches
// its memory. Others wait for the daemon, the observer, the disk and users, and tell the loop.
type desktop struct {
	config   guest.Config
	control  process.Control
	region   *memory.Region
	memory   workload.Memory
	disk     *disk
	users    users
	observer *probe.Conn // nil without an observer
	workers  sync.WaitGroup

	alarm    *nonblock.Alarm // rung after each change of the control page, each packet, and all news of the disk and the observer
	ordered  chan probe.Orders
	answered chan error // the outcome of batch

	orders  probe.Orders
	obeyed  bool               // work has the behaviour that orders ask for
	work    *workload.Workload // nil until the desktop first runs here
	epoch   cluster.Epoch      // of the last start
	running bool
	ready   bool // the end of the boot has been reported
	pulse   pulse
	batch   *workload.Batch // in flight
	retryAt clock.Time
	arrival *audit // nil unless the desktop arrived here and is observed
}

func newDesktop(s spec, shell *process.Shell, alarm *nonblock.Alarm) *desktop {
	d := &desktop{
		config: s.Config, control: shell.Control, region: shell.Region, disk: newDisk(s.DiskSocket, s.Config.ID),
		users: users{port: shell.Port, site: s.Site},
		alarm: alarm, ordered: make(chan probe.Orders, 1), answered: make(chan error, 1),
	}
	d.memory = workload.Memory{Bytes: shell.Mapping.Bytes, BeforeWrite: func(n page.Number) {
		if d.arrival != nil {
			d.arrival.memory.preserve(int(n), 1)
		}
	}}
	return d
}

// live runs the desktop until it is retired, and returns once its goroutines have ended.
func (d *desktop) live(ctx context.Context) error {
	defer d.workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d.workers.Go(func() { d.control.Watch(ctx, d.alarm.Ring) })
	defer d.users.port.Close()
	d.workers.Go(func() { d.users.inbox.Fill(d.users.port, d.alarm.Ring) })
	if d.observer != nil {
		defer d.observer.Close()
		d.workers.Go(func() { d.listenToObserver(ctx) })
	}
	if !d.orders.Profile.DiskOff {
		d.workers.Go(func() { d.disk.keepOpen(ctx, d.alarm.Ring) })
	}
	return d.loop(ctx)
}

// listenToObserver ends with the connection. The desktop then carries on under its last orders.
func (d *desktop) listenToObserver(ctx context.Context) {
	for {
		orders, err := d.observer.Next()
		if err != nil {
			return
		}
		select {
		case d.ordered <- orders:
			d.alarm.Ring()
		case <-ctx.Done():
			return
		}
	}
}

func (d *desktop) loop(ctx context.Context) error {
	defer context.AfterFunc(ctx, d.alarm.Ring)()
	var worked time.Duration // in its turns, since it may share its process
	for rested := clock.Now(); ; {
		if err := d.takeNews(ctx); err != nil {
			return err
		}
		_ = d.control.Attend(process.Answer, func() error { return nil })
		p := d.control.Permit()
		wait, err := d.turn(ctx, p)
		if err != nil {
			return err
		}
		if d.control.Beat(p); p.MayRun() {
			wait, worked = min(wait, process.BeatWithin), worked+clock.Now().Sub(p.Now)
			d.control.SetWorked(worked)
		}
		switch {
		case p.Retired && (d.batch == nil || d.observer == nil):
			return d.depart(ctx)
		case wait > 0:
			if err := d.alarm.Wait(p.Now.Add(wait)); err != nil {
				return err
			}
			rested = clock.Now()
		case p.Now.Sub(rested) >= longestRun:
			runtime.Gosched()
			rested = p.Now
		}
	}
}

// takeNews takes all that other goroutines have left for the loop.
func (d *desktop) takeNews(ctx context.Context) error {
	for {
		select {
		case d.orders = <-d.ordered:
			d.obeyed = false
		case outcome := <-d.answered:
			if err := d.endBatch(outcome); err != nil {
				return err
			}
		default:
			return context.Cause(ctx)
		}
	}
}

// turn does what p allows, and returns how long to wait for the next turn.
func (d *desktop) turn(ctx context.Context, p process.Permit) (time.Duration, error) {
	if !p.MayRun() {
		if d.running {
			d.stop(p)
		}
		return forever, d.settle(p)
	}
	if d.work == nil {
		return d.load(ctx, p.Epoch)
	}
	if !d.running {
		d.start(p)
	}
	if d.observer != nil && !d.obeyed {
		d.work.Behave(d.orders.Profile)
		d.obeyed = true
	}
	elapsed := p.Now.Sub(d.pulse.last)
	d.beat(p.Now)
	d.serveUsers(elapsed)
	d.work.Take(d.orders.Job)
	d.work.Spread(d.orders.Spreads)
	busy, err := d.work.Step()
	if err != nil {
		return 0, err
	}
	if d.batch == nil && p.Now >= d.retryAt {
		d.startBatch(ctx)
	}
	d.reportMilestones()
	return d.planBeat(p, busy), nil
}

// load takes up what memory holds, or boots. The desktop starts in a later turn, on a fresh permit.
func (d *desktop) load(ctx context.Context, epoch cluster.Epoch) (wait time.Duration, err error) {
	d.epoch = epoch
	if !workload.Saved(d.memory) {
		if !d.orders.Profile.DiskOff && !d.disk.connected() {
			return forever, nil
		}
		return 0, d.boot()
	}
	if d.work, err = workload.Continue(d.memory); err != nil {
		return 0, err
	}
	d.ready = d.work.Ready()
	if d.observer != nil {
		d.arrival = d.startAudit(ctx, probe.Arrived)
	}
	return 0, nil
}

func (d *desktop) boot() (err error) {
	setup, diskBytes := d.orders.Setup, int64(0)
	if !setup.Profile.DiskOff {
		diskBytes = d.disk.client.Size()
		if d.observer == nil {
			if setup, err = setupFrom(d.config, diskBytes); err != nil {
				return err
			}
		}
	}
	d.work = workload.Boot(d.memory, diskBytes, setup.Profile, setup.Key, setup.Seed, d.epoch)
	return d.work.Save()
}

// settle answers a pause once no disk request is in flight.
func (d *desktop) settle(p process.Permit) error {
	if d.batch != nil || !d.control.OwesStill(p) {
		return nil
	}
	if d.work != nil {
		if err := d.work.Save(); err != nil {
			return err
		}
	}
	d.control.Still(p)
	return nil
}

func (d *desktop) endBatch(outcome error) error {
	batch := d.batch
	d.batch = nil
	if outcome == nil {
		return batch.Commit()
	}
	if !errors.Is(outcome, errHeld) {
		d.retryAt = clock.Now().Add(retryDelay)
	}
	return nil
}
