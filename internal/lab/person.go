package lab

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// A user whose move has failed or been refused asks again after this long, in true time and at the least.
const askAgain, leastAskAgain = time.Minute, time.Second

// A person is the user of one of a calendar's desktops. It belongs to the goroutine that plays their steps.
type person struct {
	*calendar.Person
	desktop *desktop
	steps   []calendar.Step

	upkeep sync.Mutex // held while the desktop is patched and rebooted
}

// playPerson takes a person's steps when they are due, and returns once their desktop is on its way nowhere.
func (s *stage) playPerson(ctx context.Context, p *person) error {
	var trips sync.WaitGroup
	chores, ctx := errgroup.WithContext(ctx)
	chores.Go(func() error { return s.churn(ctx, p) })
	chores.Go(func() error {
		defer trips.Wait()
		hangUp, giveUp := func() {}, func() {}
		defer func() { hangUp() }()
		for _, step := range p.steps {
			if step.At >= s.timeline.Length { // a deletion, which the run's end makes anyway
				break
			}
			if err := s.sleepUntil(ctx, s.start.Add(step.At)); err != nil {
				return err
			}
			switch step.Action {
			case calendar.Create:
				if err := s.visit(ctx, p.desktop); err != nil {
					return err
				}
			case calendar.Delete:
				hangUp()
				trips.Wait()
				return s.remove(ctx, p.desktop)
			case calendar.Patch:
				chores.Go(func() error { return s.patch(ctx, p, step.Event) })
			case calendar.Book:
				trips.Go(func() { s.book(ctx, p.desktop, step) })
			default:
				hangUp()
				seated, rise := context.WithCancel(ctx)
				sits := step.Action == calendar.Arrive || step.Action == calendar.Sit
				p.desktop.locked(func() { p.desktop.seated = sits }) // before the request, whose answer may come at once
				if step.Action.Asks() {
					giveUp()
					giveUp = s.askFor(ctx, seated, p.desktop, step, &trips)
				}
				if sits {
					leave := s.sitDown(ctx, p.desktop, step.Site)
					hangUp = func() { rise(); leave() }
				} else {
					rise()
				}
			}
		}
		return s.sleepUntil(ctx, s.start.Add(s.timeline.Length))
	})
	return chores.Wait()
}

// askFor asks for a desktop that is elsewhere or leaving, and again if that comes to nothing, until giveUp is called. That cancels no move.
// Until seated ends it also asks for one that goes away, as one can whose pause came just before its user did.
func (s *stage) askFor(ctx, seated context.Context, d *desktop, step calendar.Step, trips *sync.WaitGroup) (giveUp func()) {
	phase := &scenario.Phase{Name: calendarPhase, Measured: step.At >= s.timeline.MeasuredAfter}
	last := s.timeline.Length + max(s.plan.LabTime(overtime), leastOvertime)
	open := func(at time.Duration) *move {
		var there bool
		d.locked(func() { there = d.site == step.Site && len(d.open) == 0 && !d.mayBeAsleep() })
		if phase.Deadline = last - at; there || at >= last {
			return nil
		}
		m := s.open(phase, s.start, scenario.Request{Desktop: d.Desktop, At: at, To: step.Site, Expect: "arrive"})
		m.wanted = s.start.Add(step.At)
		return m
	}
	var turn sync.Mutex // keeps a repeat from following a later step's request
	wanted, stop := context.WithCancel(ctx)
	m := open(step.At)
	trips.Go(func() {
		for wanted.Err() == nil || m != nil {
			if m != nil {
				s.pursue(ctx, m)
			}
			if d.where() == step.Site {
				if d.await(seated, func() bool { return d.site != step.Site }) != nil {
					return
				}
			} else if s.now().Sub(s.start) >= last || m != nil && clock.Sleep(wanted, max(s.plan.LabTime(askAgain), leastAskAgain)) != nil {
				return
			}
			turn.Lock()
			if m = nil; wanted.Err() == nil {
				m = open(s.now().Sub(s.start))
			}
			turn.Unlock()
		}
	})
	return func() {
		turn.Lock()
		defer turn.Unlock()
		stop()
	}
}

// churn has the desktop rewrite its memory and overlay, at the rate of its use or of its rest.
func (s *stage) churn(ctx context.Context, p *person) error {
	var from time.Duration
	rate, exists, sleeps := p.Churn.Idle, !p.FirstVisit, p.Group.SleepAfter > 0
	for _, step := range slices.Concat(p.steps, []calendar.Step{{At: s.timeline.Length, Action: calendar.Delete}}) {
		next := rate
		switch step.Action {
		case calendar.Arrive, calendar.Sit:
			next = p.Churn.InUse
		case calendar.Rest:
			next = p.Churn.Idle
		case calendar.Create, calendar.Delete:
		default:
			continue
		}
		// One spread rewrites nothing twice, so none may have more than all.
		longest := s.plan.LabTime(time.Duration(float64(time.Hour) * min(24, 100/max(rate.MemoryPercent, rate.OverlayPercent))))
		for until := min(step.At, s.timeline.Length); exists && from < until && (rate != scenario.HourlyChurn{} || sleeps); from += longest {
			over := min(until-from, longest)
			hours := s.trueTime(over).Hours()
			if err := s.sleepUntil(ctx, s.start.Add(from)); err != nil {
				return err
			}
			spread := workload.Spread{MemoryPercent: min(rate.MemoryPercent*hours, 100), OverlayPercent: min(rate.OverlayPercent*hours, 100), Over: over, Rate: sleeps}
			if err := s.observer.Spread(p.desktop.ID, spread); err != nil {
				return err
			}
		}
		from, rate, exists = step.At, next, step.Action != calendar.Delete
	}
	return nil
}

// visit makes a first visitor's desktop.
func (s *stage) visit(ctx context.Context, d *desktop) error {
	return cmp.Or(s.boot(ctx, d), s.signIn(ctx, d), s.letSleep(ctx, d))
}

// remove ends a first visitor's history with a reading of all that it wrote, and erases the desktop.
func (s *stage) remove(ctx context.Context, d *desktop) error {
	_ = within(ctx, d.patience()+repairLimit, d, s.readBack) // which does not fail
	d.locked(func() { d.deaf, d.removed = true, s.now() })
	_, err := ask(ctx, s.run, d.where, api.DeleteDesktop, &apiv1.DeleteDesktopRequest{Name: d.ID, Keep: durationpb.New(0)})
	return err
}

// leaveStandbys has nodes copy ahead until each standby that the calendar begins with is fresh. A move there and back would pass for a habit.
func (s *stage) leaveStandbys(ctx context.Context, people []*person) error {
	sites := map[*desktop]cluster.Site{}
	var desktops []*desktop
	for _, p := range people {
		if p.Standby != "" {
			sites[p.desktop], desktops = p.Standby, append(desktops, p.desktop)
		}
	}
	if len(desktops) == 0 {
		return nil
	}
	if err := s.setUplinks(ctx, false, true); err != nil {
		return err
	}
	return s.each(ctx, "leaving standbys", desktops, func(ctx context.Context, d *desktop) error {
		const poll = 250 * time.Millisecond
		site := string(sites[d])
		fresh := func(standby *apiv1.Standby) bool {
			return standby.GetSite() == site && standby.GetCompared() != nil && float64(standby.GetBytesBehind()) <= d.unsettledBytes()
		}
		for {
			_, err := ask(ctx, s.run, d.where, api.PrepareMove, &apiv1.PrepareMoveRequest{Name: d.ID, Site: site, Passing: new(true)})
			if err != nil {
				return err
			}
			listed, err := ask(ctx, s.run, d.where, api.ListStandbys, &apiv1.ListStandbysRequest{Name: d.ID})
			if err != nil || slices.ContainsFunc(listed.GetStandbys(), fresh) {
				return err
			}
			if err := clock.Sleep(ctx, poll); err != nil {
				return err
			}
		}
	})
}

// unsettledBytes is the most that a fresh standby lacks: the hot set, and a few seconds of other writes.
func (d *desktop) unsettledBytes() float64 {
	const seconds = 5
	p := d.Profile
	return (1 + p.HotMiB + seconds*(p.DirtyMiBS*(100-p.HotPercent)/100+p.DiskWriteKiBS/1024)) * (1 << 20)
}
