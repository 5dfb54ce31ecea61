package day

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// longestOverrun ends a calendar whose last moves never arrive, as when they are refused each time.
const longestOverrun = 7 * policy.Day

// A month plays a calendar, of any length.
type month struct {
	*world            // has the faults' events, and all others unless there are shards
	stepper  *stepper // or nil
	timeline *calendar.Timeline
	options  Options
	size     float64 // the factor for the profiles' sizes
	report   *report.Report

	began   clock.Time
	users   []*user // by their person's index; nil while there is no desktop
	runs    [][]calendar.Run
	moves   [][]report.Move
	waiting atomic.Int64 // users whose desktop is not running where they are
	causes  map[tripKey]cause
	outages outages
}

func newMonth(s *scenario.Scenario, size float64, o Options, result *report.Report) *month {
	t := calendar.Draw(s)
	m := &month{
		world: worldOf(s, startOf(s)), timeline: t, options: o, size: size, report: result,
		users: make([]*user, len(t.People)), runs: make([][]calendar.Run, len(t.People)), moves: make([][]report.Move, len(t.People)), causes: map[tripKey]cause{},
	}
	m.began, m.outages = m.now, newOutages(m)
	var step time.Duration
	if step, m.terse = o.pace(t); step > 0 {
		m.stepper = newStepper(m.world, t, step)
	}
	for _, site := range s.Sites {
		m.setRates(site, site.UplinkMbit, true)
	}
	for _, p := range t.People {
		if !p.FirstVisit {
			m.users[p.Index] = newUser(m, p)
		}
	}
	return m
}

// startOf returns a time that nodes take for the calendar's beginning. Their days are counted from the Unix epoch, which was a Thursday.
func startOf(s *scenario.Scenario) time.Time {
	const firstMonday = 4
	day := s.LabTime(scenario.Day)
	days := time.Duration(sunday.UnixNano())/day/7*7 + firstMonday + time.Duration(s.Calendar.Weekday)
	return time.Unix(0, int64(days*day+s.LabTime(s.Calendar.Begins))).UTC()
}

// elapsed returns the time on the timeline's clock.
func (m *month) elapsed() time.Duration { return m.now.Sub(m.began) }

func (m *month) play(ctx context.Context) error {
	t, steps, worlds := m.timeline, m.timeline.Steps, []*world{m.world}
	if m.stepper != nil {
		defer m.stepper.crew.start()()
		worlds = m.stepper.worlds()
	}
	last := t.Length + m.scale.Clock(longestOverrun)
	if len(steps) > 0 {
		last = max(last, steps[len(steps)-1].At+m.scale.Clock(longestOverrun))
	}
	over := func() bool { return m.elapsed() >= t.Length && m.waiting.Load() == 0 || m.elapsed() >= last }
	for day := 0; !over(); day++ {
		began := m.elapsed()
		for midnight := t.Midnight(day + 1); m.elapsed() < midnight && !over(); {
			if err := context.Cause(ctx); err != nil {
				return fmt.Errorf("stopped on day %d: %w", day, err)
			}
			next := min(midnight, m.elapsed()+m.scale.Clock(policy.Minute))
			if m.elapsed() < t.Length {
				next = min(next, t.Length)
			}
			if len(steps) > 0 {
				next = min(next, steps[0].At)
			}
			for m.advance(m.began.Add(next)); len(steps) > 0 && steps[0].At <= m.elapsed(); steps = steps[1:] {
				m.take(&steps[0])
			}
		}
		m.report.Phases = append(m.report.Phases, report.Phase{Name: fmt.Sprint("day-", day), Length: report.Millis(m.elapsed() - began), Links: traffic(worlds...)})
	}
	for _, u := range m.users {
		if u != nil {
			u.end(report.Late, "the run ended")
		}
	}
	m.report.Moves = slices.Concat(m.moves...)
	slices.SortStableFunc(m.report.Moves, func(a, b report.Move) int { return cmp.Compare(a.At, b.At) })
	t.Score(m.report, m.runs)
	m.explain()
	return nil
}

// advance plays up to a time, or to the end of the step in which that falls.
func (m *month) advance(end clock.Time) {
	done := func() bool { return true }
	if m.stepper == nil {
		m.runUntil(end, done)
	}
	for m.now < end {
		m.stepper.take()
		m.runUntil(m.now.Add(m.stepper.step), done)
	}
}

// worldOf returns the world that has a person's desktop.
func (m *month) worldOf(p *calendar.Person) *world {
	if m.stepper == nil {
		return m.world
	}
	return m.stepper.shards[p.Index%shards].world
}

func (m *month) take(s *calendar.Step) {
	var u *user
	if s.Person != nil {
		u = m.users[s.Person.Index]
	}
	switch s.Action {
	case calendar.Create:
		m.users[s.Person.Index] = newUser(m, s.Person)
	case calendar.Delete:
		u.leaving = true
		u.check()
	case calendar.Arrive, calendar.Sit:
		u.connect(true)
		u.goTo(s)
	case calendar.Rest:
		u.connect(false)
	case calendar.Return:
		u.goTo(s)
	case calendar.Patch:
		u.update(s.Event.Rollout.MiB)
	case calendar.Fail:
		m.outages.begin(s.Event)
	case calendar.Recover:
		m.outages.end(s.Event)
	case calendar.Book, calendar.Publish:
		// Nodes have no way to be told of either. So nobody is expected for a booking, and each standby is sent all of a patch.
	}
}

// commuteOf returns what nodes take from a row of the sheet, which has no column for usual days.
func commuteOf(row *calendar.Row) policy.Commute {
	c := policy.Commute{Home: row.Home, Work: row.Office}
	if usual := row.Usual; usual != nil {
		ofDay := func(at time.Duration) policy.DayTime { return cmp.Or(policy.DayTime(at)%policy.Day, policy.Day) }
		c.LeavesHome, c.LeavesWork = ofDay(usual.Arrive), ofDay(usual.Leave)
	}
	return c
}
