package lab

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// longestVigil outlasts anything that the lab keeps a desktop awake for.
const longestVigil = 7 * scenario.Day

// A bedside is the cluster's word that a sleeper is at a site. It is the one thing that the lab believes, since a sleeper says nothing.
type bedside struct {
	site cluster.Site
	at   clock.Time
}

// letSleep gives a desktop its group's setting.
func (r *run) letSleep(ctx context.Context, d *desktop) error {
	if d.Group.SleepAfter == 0 {
		return nil
	}
	_, err := ask(ctx, r, d.where, api.SetSleepAfter, &apiv1.SetSleepAfterRequest{Name: d.ID, After: durationpb.New(d.Group.SleepAfter)})
	return err
}

// keepAwake wakes a desktop and keeps it so, or lets it sleep again.
func (r *run) keepAwake(ctx context.Context, d *desktop, on bool) error {
	if d.Group.SleepAfter == 0 {
		return nil
	}
	length := map[bool]time.Duration{true: longestVigil}[on]
	_, err := ask(ctx, r, d.where, api.StayAwake, &apiv1.StayAwakeRequest{Name: d.ID, Length: durationpb.New(length)})
	return err
}

// sitUp keeps a desktop awake until seated ends. If that fails, its trip is late.
func (r *run) sitUp(ctx, seated context.Context, d *desktop) {
	_ = r.keepAwake(seated, d, true)
	<-seated.Done()
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	_ = r.keepAwake(ctx, d, false)
}

// mayBeAsleep reports whether the desktop may have moved without its telling. Its lock is held.
func (d *desktop) mayBeAsleep() bool { return d.Group.SleepAfter > 0 && d.paused != 0 }

// asleepFor returns the length of the sleep that an event ends, if it ends one. was is the event before.
func (d *desktop) asleepFor(was, e probe.Event) time.Duration {
	if e.Kind != probe.Started || !d.history.JustWoke() {
		return 0
	}
	return e.At.Sub(was.At)
}

// catchUp has a desktop that wakes from a long sleep write its churn for that. Its lock is held.
func (r *run) catchUp(d *desktop, e probe.Event) {
	if r.trueTime(d.asleepFor(d.latest, e)) <= scenario.LongSleep || d.waking == (scenario.HourlyChurn{}) {
		return
	}
	churn := workload.Spread{MemoryPercent: d.waking.MemoryPercent, OverlayPercent: d.waking.OverlayPercent, Over: r.plan.LabTime(scenario.WakingFor)}
	if err := r.observer.Spread(d.ID, churn); err != nil {
		r.say("%s did not catch up after its sleep: %v", d.Name, err)
	}
}

// foundAsleep takes the cluster's word, which has just come, that a desktop which nobody wakes is where it was asked for. Its lock is held.
func (m *move) foundAsleep(heard clock.Time) bool {
	d := m.desktop
	if m.asleep = !d.seated && d.mayBeAsleep() && d.paused < heard && !d.history.InCutover(); m.asleep {
		d.beds = append(d.beds, bedside{m.to, heard})
		if d.site != m.to {
			d.previous, d.site = d.site, m.to
		}
	}
	return m.asleep
}

// usualWaking returns the median of those that users waited for.
func (r *run) usualWaking() time.Duration {
	var all []time.Duration
	for _, d := range r.desktops {
		all = append(all, d.history.Wakings()...)
	}
	if slices.Sort(all); len(all) == 0 {
		return 0
	}
	return all[len(all)/2]
}

// withBeds adds an instant's run for each time that a trip home found the desktop there, and asleep.
func (d *desktop) withBeds(runs []calendar.Run, start clock.Time, waking time.Duration) []calendar.Run {
	for _, b := range d.beds {
		at := b.at.Sub(start)
		runs = append(runs, calendar.Run{Site: b.site, From: at, Until: at + 1, Asked: true, Waking: waking})
	}
	slices.SortStableFunc(runs, func(a, b calendar.Run) int { return cmp.Compare(a.From, b.From) })
	return runs
}
