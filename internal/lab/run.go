package lab

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

const (
	progressInterval = 5 * time.Second
	slotsPerCore     = 4
)

// A run is one playing of a plan.
type run struct {
	plan     *scenario.Plan
	timeline *calendar.Timeline // nil if the scenario has phases
	traces   recordings
	options  Options
	log      *slog.Logger
	now      func() clock.Time
	began    clock.Time
	wall     time.Time // at began

	images   *images
	bed      bed
	observer observer
	hush     time.Duration // see probe.Setup
	desktops []*desktop
	byID     map[string]*desktop

	slots  *semaphore.Weighted // bounds the work that is no part of a measurement
	asking *semaphore.Weighted // bounds the unary calls that are under way
	turn   atomic.Uint64       // chooses the node for the next call
	quick  *rate.Limiter       // of requests that get the fine heartbeat at once
	cues   chan cue
	faults faultLog
	saying sync.Mutex // guards options.Progress

	opening sync.Mutex // guards moves
	moves   []*move

	// These belong to the goroutine that plays.
	phases     []report.Phase
	starts     []clock.Time // of the phases
	violations []report.Violation
}

func newRun(plan *scenario.Plan, timeline *calendar.Timeline, traces recordings, options Options, log *slog.Logger, now func() clock.Time) *run {
	r := &run{
		plan: plan, timeline: timeline, traces: traces, options: options, log: log, now: now, began: now(), wall: time.Now(), byID: map[string]*desktop{},
		faults: faultLog{current: map[cluster.Node]bool{}}, cues: make(chan cue, 1024), quick: rate.NewLimiter(mostQuickMoves, mostQuickMoves),
	}
	r.slots = semaphore.NewWeighted(int64(max(slotsPerCore*runtime.GOMAXPROCS(0), mostSlots)))
	r.asking = semaphore.NewWeighted(math.MaxInt64)
	bySite := map[cluster.Site]scenario.Site{}
	for _, site := range plan.Sites {
		bySite[site.Name] = site
	}
	add := func(planned *scenario.Desktop, site cluster.Site, connected, later bool) {
		d := newDesktop(planned, traces.baseOf(plan, bySite[site], planned.Profile), site, connected)
		d.later, d.history.SleepAfter = later, plan.LabTime(planned.Group.SleepAfter)
		r.desktops, r.byID[d.ID] = append(r.desktops, d), d
	}
	if timeline == nil {
		for _, planned := range plan.Desktops {
			add(planned, planned.Home, planned.User, false)
		}
		return r
	}
	for _, p := range timeline.People {
		add(p.Desktop, p.Start, true, p.FirstVisit)
		r.byID[p.ID].waking = p.Churn.Waking
	}
	return r
}

// draw returns a scenario's plan, and its timeline if it has a calendar.
func draw(s *scenario.Scenario) (*scenario.Plan, *calendar.Timeline) {
	if s.Calendar == nil {
		return s.Plan(), nil
	}
	timeline := calendar.Draw(s)
	return timeline.Plan, timeline
}

// existing returns the desktops that are made with the world or have been since, less those that have been removed.
func (r *run) existing() []*desktop {
	return slices.DeleteFunc(slices.Clone(r.desktops), func(d *desktop) (gone bool) {
		d.locked(func() { gone = d.later || d.removed != 0 })
		return gone
	})
}

// play sets the world up, runs its phases, and has every desktop read back what it wrote.
func (r *run) play(ctx context.Context) error {
	if err := r.bed.setShaped(false); err != nil {
		return err
	}
	if err := r.setUplinks(ctx, false, false); err != nil {
		return err
	}
	if err := r.nameImages(ctx); err != nil {
		return err
	}
	if err := r.bootAll(ctx); err != nil {
		return err
	}
	play := r.playCalendar
	if r.timeline == nil {
		leave, err := r.seatUsers(ctx)
		defer leave()
		if play = r.playPhases; err != nil {
			return err
		}
	}
	if err := play(ctx); err != nil {
		return err
	}
	r.awaitRepair(ctx)
	// In the scenario's order, all that the whole cluster can take at once would fall on one site.
	mixed := slices.SortedFunc(slices.Values(r.existing()), func(a, b *desktop) int { return cmp.Compare(a.ID, b.ID) })
	return r.each(ctx, "reading back", mixed, r.readBack)
}

// bootAll creates every desktop at once, as an operator might. It is for the nodes to keep the running ones served meanwhile.
func (r *run) bootAll(ctx context.Context) error {
	var patience time.Duration
	for _, d := range r.desktops {
		patience += d.patience()
		setup := probe.Setup{Profile: d.Profile, Key: d.base.key, Seed: r.plan.Rand("workload", d.Name).Uint64(), Hush: r.hush}
		if t := d.base.recording; t != nil {
			setup.Tape = t.tape
		}
		if err := r.observer.Expect(d.ID, setup); err != nil {
			return err
		}
	}
	return r.together(ctx, "booting", r.existing(), func(ctx context.Context, d *desktop) error { return within(ctx, patience, d, r.boot) })
}

func (r *run) boot(ctx context.Context, d *desktop) error {
	d.locked(func() { d.later = false })
	if _, err := ask(ctx, r, d.where, api.CreateDesktop, &apiv1.CreateDesktopRequest{
		RequestId: rand.Text(), Name: d.ID, Site: string(d.where()), Image: d.base.name(), MemoryBytes: uint64(d.Profile.MemoryBytes()), User: d.userName(),
		Guest: standin.Command, NamesChecked: true,
	}); err != nil {
		return err
	}
	return d.await(ctx, func() bool { return d.ready })
}

// readBack does not fail the run for a desktop that never answers: the checker reports what it lacks.
func (r *run) readBack(ctx context.Context, d *desktop) error {
	d.locked(func() { d.waking = scenario.HourlyChurn{} }) // which would be written after the reading
	err := r.keepAwake(ctx, d, true)
	if err == nil {
		err = r.observer.ReadBack(ctx, d.ID)
	}
	if err == nil {
		err = d.await(ctx, func() bool { return !d.history.Hashing() })
	}
	if err != nil {
		r.say("%s did not finish reading back and hashing: %v", d.Name, err)
	}
	return nil
}

// A job is something that the lab does to one desktop.
type job func(context.Context, *desktop) error

// each does some of the lab's own work on many desktops, as many at once as the machine can take.
func (r *run) each(ctx context.Context, what string, desktops []*desktop, do job) error {
	return r.together(ctx, what, desktops, func(ctx context.Context, d *desktop) error {
		if err := r.slots.Acquire(ctx, d.slots()); err != nil {
			return err
		}
		defer r.slots.Release(d.slots())
		return within(ctx, d.patience(), d, do)
	})
}

func within(ctx context.Context, patience time.Duration, d *desktop, do job) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, fmt.Errorf("gave up after %v", patience))
	defer cancel()
	return do(ctx, d)
}

// together does a job on many desktops at once.
func (r *run) together(ctx context.Context, what string, desktops []*desktop, do job) error {
	var done atomic.Int64
	r.say("%s: %d desktops", what, len(desktops))
	defer r.showProgress(func() string { return fmt.Sprintf("%s: %d of %d done", what, done.Load(), len(desktops)) })()
	group, working := errgroup.WithContext(ctx)
	for _, d := range desktops {
		group.Go(func() error {
			defer done.Add(1)
			if err := do(working, d); err != nil {
				return fmt.Errorf("%s %s (%s): %w", what, d.Name, d.ID, err)
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

// say prints a line of progress, and logs it.
func (r *run) say(format string, args ...any) {
	line := fmt.Sprintf(format, args...)
	r.log.Info(line)
	r.saying.Lock()
	defer r.saying.Unlock()
	fmt.Fprintf(r.options.Progress, "%7.1fs  %s\n", r.now().Sub(r.began).Seconds(), line)
}

// showProgress says a line now and then, until stop is called.
func (r *run) showProgress(line func() string) (stop func()) {
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	wg.Go(func() {
		for clock.Sleep(ctx, progressInterval) == nil {
			r.say("  %s", line())
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}

func (r *run) sleepUntil(ctx context.Context, t clock.Time) error {
	return clock.Sleep(ctx, t.Sub(r.now()))
}
