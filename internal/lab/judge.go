package lab

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/report"
)

const mostUncomparedPercent = 5

// when gives an instant as the nodes' logs would.
func (r *run) when(t clock.Time) string { return r.wall.Add(t.Sub(r.began)).Format("15:04:05.000") }

// judge checks every desktop's history, and fills in the report. failure is why the run broke off, if it did.
func (r *run) judge(result *report.Report, end clock.Time, failure error) {
	r.say("checking the promises")
	if r.timeline != nil && len(r.starts) > 0 {
		r.score(result) // which adds the moves that nobody asked for
	}
	verdicts := make([]check.Verdict, len(r.desktops))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, d := range r.desktops {
		group.Go(func() error {
			if d.later {
				return nil
			}
			verdicts[i] = d.history.Check(check.World{Faults: r.faults.facts, End: cmp.Or(d.removed, end), When: r.when, BrokeOff: failure != nil, Hush: r.hush})
			d.assign(verdicts[i].Pauses)
			d.rateService(verdicts[i].Pauses)
			return nil
		})
	}
	_ = group.Wait() // nothing above fails

	result.Scenario, result.Seed, result.TimeScale = r.plan.Name, r.plan.Seed, r.plan.TimeScale
	result.Phases, result.Faults, result.Violations = r.phases, r.faults.entries, r.violations
	if failure != nil {
		result.Invalidate(fmt.Sprintf("it broke off: %v", failure))
	}
	var all served
	for _, m := range r.moves {
		if result.Moves = append(result.Moves, m.entry); m.entry.Measured && m.entry.Waiting != nil {
			all = served{all.waited + m.served.waited, all.bytes + m.served.bytes, append(all.trips, m.served.trips...)}
		}
	}
	result.Waiting = all.report()
	var uncompared int
	for _, v := range verdicts {
		result.Outages = append(result.Outages, v.Outages...)
		result.Violations = append(result.Violations, v.Violations...)
		result.Checked.Add(v.Checked)
		result.LongestDiskWait = max(result.LongestDiskWait, report.Millis(v.LongestWait))
		uncompared += v.Uncompared
		for _, doubt := range v.Doubts {
			result.Invalidate(doubt)
		}
	}
	if all := uncompared + result.Checked.CutoversCompared + result.Checked.WakingsCompared; uncompared*100 > all*mostUncomparedPercent {
		result.Invalidate(fmt.Sprintf("%d of %d cutovers were not compared, and no fault explains it", uncompared, all))
	}
}

// assign gives each pause to the move that arrived by it, or else to the oldest that was in
// flight, or else to the newest requested by then.
func (d *desktop) assign(pauses []check.Pause) {
	for _, p := range pauses {
		i := slices.IndexFunc(d.moves, func(m *move) bool { return m.landed == p.End() && m.entry.Outcome == report.Arrived })
		if i < 0 {
			i = slices.IndexFunc(d.moves, func(m *move) bool {
				return m.due <= p.At && p.At <= m.ended && (m.landed == 0 || p.At < m.landed)
			})
		}
		if i < 0 {
			i = len(d.moves) - 1
			for i > 0 && d.moves[i].due > p.At {
				i--
			}
		}
		if i >= 0 {
			e := &d.moves[i].entry
			e.Pauses, e.Outage = append(e.Pauses, report.Millis(p.Length)), max(e.Outage, report.Millis(p.Outage))
			if w := p.Wait; w != nil {
				e.UserWaits, e.UserWaitFault = append(e.UserWaits, report.Millis(w.Added)), cmp.Or(e.UserWaitFault, w.Fault)
			}
		}
	}
}

// served is what users got while they waited for their desktops.
type served struct {
	waited time.Duration
	bytes  int64
	trips  []time.Duration
}

func (s served) report() *report.Service { return report.NewService(s.waited, s.bytes, s.trips) }

func (d *desktop) rateService(pauses []check.Pause) {
	for _, m := range d.moves {
		if d.User && m.entry.From != m.entry.To {
			m.served.trips = d.history.User.RoundTrips(m.to, m.due, m.due.Add(m.served.waited), pauses)
			m.entry.Waiting = m.served.report()
		}
	}
}
