package day

import (
	"context"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// sunday is when a run begins: the evening before a working week.
var sunday = time.Date(2027, 1, 3, 21, 0, 0, 0, time.UTC)

// A run plays a scenario's phases.
type run struct {
	world    *world
	plan     *scenario.Plan
	options  Options
	standIns map[*scenario.Desktop]*standIn
	report   *report.Report
	census   census
	pending  int // requests
	day      int // from 0
}

// Run plays a scenario, which it changes as the options say. The same scenario and options give the same report.
func Run(ctx context.Context, s *scenario.Scenario, o Options) (*report.Report, error) {
	if err := o.check(s); err != nil {
		return nil, err
	}
	size := o.apply(s)
	result := &report.Report{Scenario: s.Name, Seed: s.Seed, TimeScale: s.TimeScale, Simulated: true, Valid: true, Shaper: "simulated", DataFS: "simulated"}
	if s.Calendar != nil {
		return result, newMonth(s, size, o, result).play(ctx)
	}
	r := &run{world: worldOf(s, sunday), plan: s.Plan(), options: o, standIns: map[*scenario.Desktop]*standIn{}, report: result}
	for i, d := range r.plan.Desktops {
		standIn := newStandIn(r.world, i, d, size, o.ScreenKbitS)
		if r.standIns[d] = standIn; !o.NoOffsiteCopies {
			standIn.protect(d.Name)
			standIn.aim()
		}
	}
	return r.report, r.play(ctx)
}

// worldOf returns a world with a scenario's sites.
func worldOf(s *scenario.Scenario, start time.Time) *world {
	scale := policy.Scale(s.TimeScale)
	w := newWorld(start, scale, scale.Clock(policy.OnTime))
	for _, site := range s.Sites {
		w.addSite(site.Name, site.Nodes, site.Delay)
	}
	return w
}

func (r *run) play(ctx context.Context) error {
	w, phases := r.world, r.plan.Phases
	for ; len(phases) > 0 && !phases[0].Shaped; phases = phases[1:] {
		r.playPhase(phases[0])
	}
	visitors := slices.DeleteFunc(slices.Clone(r.plan.Desktops), func(d *scenario.Desktop) bool { return len(r.standIns[d].routine.Trips) > 0 })
	r.takeCensuses()
	for began := w.wall(); r.day < max(r.options.Days, 1); r.day++ {
		// What the phases leave of a day is skipped, so that it gives the links no more time than the scenario does.
		w.zero = w.zero.Add(began.Add(w.scale.Clock(policy.Day * policy.DayTime(r.day))).Sub(w.wall()))
		for _, d := range visitors {
			r.standIns[d].renew()
		}
		for _, phase := range phases {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			r.playPhase(phase)
		}
	}
	w.runUntil(w.now, func() bool { return r.pending == 0 })
	r.report.CopyAges = r.census.ages()
	return nil
}

func (r *run) playPhase(phase *scenario.Phase) {
	w := r.world
	for repeat := range phase.Repeat {
		began := w.now
		r.prepare(phase)
		for _, f := range phase.Faults {
			w.after(f.At, func() { r.inject(phase, f) })
		}
		for _, request := range r.plan.Requests(phase, r.day*phase.Repeat+repeat) {
			r.schedule(phase, request)
		}
		w.runUntil(began.Add(phase.Length), func() bool { return r.pending == 0 || r.options.Days > 1 && phase.Shaped })
		entry := report.Phase{Name: phase.Name, Length: report.Millis(w.now.Sub(began)), Links: traffic(w)}
		if r.lastDay() || !phase.Shaped {
			r.report.Phases = append(r.report.Phases, entry)
		}
	}
}

func (r *run) lastDay() bool { return r.day+1 >= r.options.Days }

// prepare does all that comes before a phase's clock starts.
func (r *run) prepare(phase *scenario.Phase) {
	for _, site := range r.plan.Sites {
		r.world.setRates(site, unimpaired, phase.Shaped)
	}
	switches := r.plan.Switches(phase)
	for _, d := range r.plan.Desktops {
		if profile, ok := switches[d]; ok {
			r.standIns[d].behave(profile)
		}
	}
	for i := range phase.Churns {
		for _, d := range r.plan.Members(phase.Churns[i].Group) {
			r.standIns[d].churn(&phase.Churns[i], r.plan.RecurEvery())
		}
	}
}

// schedule makes a request and its hints when they are due. In a phase that is not shaped, a move takes no time.
func (r *run) schedule(phase *scenario.Phase, q scenario.Request) {
	w, d := r.world, r.standIns[q.Desktop]
	destination := func() *site {
		if q.To == scenario.Previous {
			return d.previous
		}
		return w.sites[q.To]
	}
	for _, h := range r.plan.Hints(q) {
		w.after(h.At, func() { d.hint(w.sites[r.plan.HintedSite(q, h, d.site.name, destination().name)], h.Wrong > 0) })
	}
	entry := report.Move{
		Desktop: q.Desktop.Name, Group: q.Desktop.Group.Name, Phase: phase.Name, Measured: phase.Measured && r.lastDay(),
		Expect: q.Expect, At: report.Millis(q.At), SpeedPercent: 100,
	}
	if r.options.Days > 1 && phase.Shaped {
		entry.Day = r.day + 1
	}
	r.pending++
	w.after(q.At, func() {
		move := &request{to: destination()}
		entry.From, entry.To = string(d.site.name), string(move.to.name)
		move.ended = func(outcome report.Outcome, reason string) {
			r.report.Moves, r.pending = append(r.report.Moves, move.describe(entry, w.now, outcome, reason)), r.pending-1
		}
		limit := phase.Deadline
		if r.options.Days > 1 { // nobody cancels a real commuter's move
			limit = 0
		}
		if d.ask(move, limit); !phase.Shaped && d.pending == move {
			d.arrive(move.to, move.asked, 0)
		}
	})
}
