package lab

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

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
	before, err := r.bed.stats()
	if err != nil {
		return err
	}

	start := r.now()
	between := ctx
	group, ctx := errgroup.WithContext(ctx)
	s := r.newSchedule(phase, repeat, start)
	if err := r.setUplinks(ctx, phase.Shaped, phase.Shaped); err != nil {
		return err
	}
	if err := r.spreadChurn(phase); err != nil {
		return err
	}
	var used map[string]report.Usage
	group.Go(func() (err error) {
		used, err = r.meter(s.over)
		return err
	})
	group.Go(func() error { return s.play(ctx) })
	group.Go(func() error { return r.giveHints(ctx, start, requests) })
	group.Go(func() error {
		defer close(s.over)
		r.playMoves(ctx, phase, start, requests)
		close(s.moved)
		return r.sleepUntil(ctx, start.Add(phase.Length))
	})
	if err := group.Wait(); err != nil {
		return err
	}

	if err := r.setUplinks(between, phase.Shaped, false); err != nil {
		return err
	}

	entry := report.Phase{Name: phase.Name, Length: report.Millis(r.now().Sub(start)), Links: map[string]report.Traffic{}, Nodes: used}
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
