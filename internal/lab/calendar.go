package lab

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

const (
	calendarPhase = "calendar" // the one that its report has
	aheadPhase    = "ahead"    // marks the moves that nobody asked for

	// The sheet names times of day, so the beginning is chosen before it is given. It is given this long.
	sheetTime, sheetTimeEach = time.Second, 5 * time.Millisecond

	// Only a move that has not ended so long after the calendar has is cancelled, in true time and at the least.
	overtime, leastOvertime = scenario.Day, 5 * time.Minute
)

// A stage is a calendar that is being played.
type stage struct{ stretch }

// playCalendar plays the timeline on one unbroken clock.
func (r *run) playCalendar(ctx context.Context) error {
	people := make([]*person, len(r.desktops))
	for i, d := range r.desktops {
		people[i] = &person{desktop: d, Person: r.timeline.People[i]}
	}
	for _, step := range r.timeline.Steps {
		if step.Person != nil {
			people[step.Person.Index].steps = append(people[step.Person.Index].steps, step)
		}
	}
	s := &stage{stretch{run: r, name: calendarPhase}}
	if err := s.setUp(ctx, people); err != nil {
		return err
	}
	return r.record(calendarPhase, s.start, func() error { return s.play(ctx, people) })
}

func (s *stage) setUp(ctx context.Context, people []*person) error {
	regulars := s.existing()
	for _, job := range []func() error{
		func() error { return s.each(ctx, "signing users in", regulars, s.signIn) },
		func() error { return s.leaveStandbys(ctx, people) },
		func() error { return s.snapshotForEvents() },
		func() error { return s.bed.setShaped(true) },
	} {
		if err := job(); err != nil {
			return err
		}
	}
	s.start = s.now().Add(sheetTime + time.Duration(len(regulars))*sheetTimeEach)
	if err := s.together(ctx, "giving the sheet", regulars, func(ctx context.Context, d *desktop) error {
		return cmp.Or(s.giveRow(ctx, people[slices.Index(s.desktops, d)]), s.letSleep(ctx, d))
	}); err != nil {
		return err
	}
	return cmp.Or(s.setUplinks(ctx, true, true), s.sleepUntil(ctx, s.start))
}

// play returns once the calendar is over and no desktop is on its way. That ends the faults that are still in force.
func (s *stage) play(ctx context.Context, people []*person) error {
	defer s.showProgress(s.progress)()
	all, ctx := errgroup.WithContext(ctx)
	over := make(chan struct{})
	for _, e := range s.timeline.Events {
		if e.Rollout == nil {
			all.Go(func() error { return s.playFailure(ctx, e, over) })
		}
	}
	for _, step := range s.timeline.Steps {
		if step.Action == calendar.Publish {
			all.Go(func() error { return s.publish(ctx, step) })
		}
	}
	var playing atomic.Int64
	playing.Store(int64(len(people)))
	for _, p := range people {
		all.Go(func() error {
			err := s.playPerson(ctx, p)
			if playing.Add(-1) == 0 {
				close(over)
			}
			if err != nil {
				return fmt.Errorf("%s (%s): %w", p.desktop.Name, p.desktop.ID, err)
			}
			return nil
		})
	}
	return all.Wait()
}

func (s *stage) progress() string {
	var waiting int
	for _, d := range s.desktops {
		d.locked(func() { waiting += min(len(d.open), 1) })
	}
	since := s.trueTime(s.now().Sub(s.start) - s.timeline.Midnight(0))
	return fmt.Sprintf("day %d, %s: %d desktops on their way", since/scenario.Day, time.Time{}.Add(since).Format("15:04"), waiting)
}

func (r *run) trueTime(d time.Duration) time.Duration {
	return time.Duration(float64(d) * r.plan.TimeScale)
}

// score gives a report its trips, from where the desktops themselves said that they ran.
func (r *run) score(result *report.Report) {
	start, movedAway := r.starts[0], 0
	runs := make([][]calendar.Run, len(r.desktops))
	for i, d := range r.desktops {
		for _, ran := range d.history.Runs() {
			run := calendar.Run{Site: ran.Node.Site(), From: ran.From.Sub(start), Until: ran.Until.Sub(start)}
			if !ran.Ended {
				run.Until = calendar.Forever
			}
			// A desktop that moves while it is stopped first runs after its move has ended.
			run.Asked = slices.ContainsFunc(d.moves, func(m *move) bool {
				return m.entry.Phase != aheadPhase && m.to == run.Site && m.due <= ran.From && ran.From <= m.ended.Add(time.Second)
			})
			if n := len(runs[i]); n > 0 && !run.Asked && !ran.Woke && runs[i][n-1].Site != run.Site {
				r.addMoveAhead(d, runs[i][n-1], run)
				if at := d.user.enteredAt(start.Add(runs[i][n-1].Until)); at != "" && at != run.Site {
					movedAway++
				}
			}
			runs[i] = append(runs[i], run)
		}
	}
	result.Waking = report.Millis(r.usualWaking())
	for i, d := range r.desktops {
		runs[i] = d.withBeds(runs[i], start, time.Duration(result.Waking))
	}
	r.timeline.Score(result, runs)
	result.MovedWhileConnected = &movedAway // by when clients were really in, and not by when the timeline sent them
}

// addMoveAhead gives the report a move that nobody asked for, so that its freeze counts. The lab knows of it only from its pause on.
func (r *run) addMoveAhead(d *desktop, before, after calendar.Run) {
	paused, landed := r.starts[0].Add(before.Until), r.starts[0].Add(after.From)
	m := &move{desktop: d, to: after.Site, due: paused, landed: landed, ended: landed, entry: report.Move{
		Desktop: d.Name, Group: d.Group.Name, Phase: aheadPhase, Measured: before.Until >= r.timeline.MeasuredAfter, From: string(before.Site), To: string(after.Site),
		Expect: "arrive", At: report.Millis(before.Until), Outcome: report.Arrived, Took: report.Millis(landed.Sub(paused)), SpeedPercent: 100,
	}}
	r.moves, d.moves = append(r.moves, m), append(d.moves, m)
	slices.SortStableFunc(d.moves, func(a, b *move) int { return cmp.Compare(a.due, b.due) })
}
