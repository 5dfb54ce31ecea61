package lab

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

func (r *run) playPhases(ctx context.Context) error {
	for _, phase := range r.plan.Phases {
		for repeat := range phase.Repeat {
			if err := r.playPhase(ctx, phase, repeat); err != nil {
				return fmt.Errorf("phase %s: %w", phase.Name, err)
			}
		}
	}
	return nil
}

func (r *run) playPhase(ctx context.Context, phase *scenario.Phase, repeat int) error {
	requests := r.plan.Requests(phase, repeat)
	title := phase.Name
	if phase.Repeat > 1 {
		title = fmt.Sprintf("%s (%d of %d)", title, repeat+1, phase.Repeat)
	}
	r.say("phase %s: %d requests", title, len(requests))
	if err := r.prepare(ctx, phase); err != nil {
		return err
	}
	start := r.now()
	return r.record(phase.Name, start, func() error {
		s := r.newSchedule(phase, repeat, start)
		if err := cmp.Or(r.setUplinks(ctx, phase.Shaped, phase.Shaped), r.spreadChurn(phase)); err != nil {
			return err
		}
		group, playing := errgroup.WithContext(ctx)
		group.Go(func() error { return s.play(playing) })
		group.Go(func() error { return r.playEvents(playing, phase, repeat, start, s.over) })
		group.Go(func() error { return r.giveHints(playing, start, requests) })
		group.Go(func() error {
			defer close(s.over)
			r.playMoves(playing, phase, start, requests)
			close(s.moved)
			return r.sleepUntil(playing, start.Add(phase.Length))
		})
		if err := group.Wait(); err != nil {
			return err
		}
		return r.setUplinks(ctx, phase.Shaped, false)
	})
}

// record plays a stretch that began at start, and reports it as a phase, with what the links and the daemons did meanwhile.
func (r *run) record(name string, start clock.Time, play func() error) error {
	before, err := r.bed.stats()
	if err != nil {
		return err
	}
	entry := report.Phase{Name: name, Links: map[string]report.Traffic{}}
	var meter errgroup.Group
	over := make(chan struct{})
	meter.Go(func() (err error) {
		entry.Nodes, err = r.meter(over)
		return err
	})
	err = play()
	if close(over); cmp.Or(err, meter.Wait()) != nil {
		return cmp.Or(err, meter.Wait())
	}
	entry.Length = report.Millis(r.now().Sub(start))
	after, err := r.bed.stats()
	for _, site := range r.plan.Sites {
		was, is := before.Traffic[site.Name], after.Traffic[site.Name]
		entry.Links[string(site.Name)] = report.Traffic{UpBytes: is.Up - was.Up, DownBytes: is.Down - was.Down}
	}
	r.phases, r.starts = append(r.phases, entry), append(r.starts, start)
	return err
}

// prepare does all that comes before a phase's clock starts.
func (r *run) prepare(ctx context.Context, phase *scenario.Phase) error {
	if err := r.bed.setShaped(phase.Shaped); err != nil {
		return err
	}
	if err := r.snapshot(phase); err != nil {
		return err
	}
	for d, profile := range r.plan.Switches(phase) {
		if err := r.observer.SetProfile(d.ID, profile); err != nil {
			return err
		}
	}
	return r.churnAtOnce(ctx, phase)
}

// playMoves makes each request when it is due, whatever became of the others, and returns when all
// have ended.
func (r *run) playMoves(ctx context.Context, phase *scenario.Phase, start clock.Time, requests []scenario.Request) {
	var opened, ended atomic.Int64
	defer r.showProgress(func() string {
		return fmt.Sprintf("%s: %d of %d moves requested, %d ended", phase.Name, opened.Load(), len(requests), ended.Load())
	})()
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, request := range requests {
		if r.sleepUntil(ctx, start.Add(request.At)) != nil {
			return
		}
		m := r.open(phase, start, request)
		opened.Add(1)
		wg.Go(func() {
			defer ended.Add(1)
			r.pursue(ctx, m)
		})
	}
}
