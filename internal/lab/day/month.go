package day

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/travel"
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
	day     int
	users   []*user // by their person's index; nil while there is no desktop
	runs    [][]calendar.Run
	moves   [][]report.Move
	waiting atomic.Int64 // users whose desktop is not running where they are
	causes  sync.Map     // a cause for each tripKey
	census  census
	outages outages
	fetches []*fetch
	layers  map[layerAt]bool
}

func newMonth(s *scenario.Scenario, size float64, o Options, result *report.Report) *month {
	t := calendar.Draw(s)
	m := &month{
		world: worldOf(s, startOf(s)), timeline: t, options: o, size: size, report: result,
		users: make([]*user, len(t.People)), runs: make([][]calendar.Run, len(t.People)), moves: make([][]report.Move, len(t.People)),
		layers: map[layerAt]bool{},
	}
	m.began, m.outages = m.now, newOutages(m)
	var step time.Duration
	if step, m.terse = o.pace(t); step > 0 {
		useHugePages(len(t.People) * bytesAPerson)
		m.stepper = newStepper(m.world, t, step)
	}
	for _, site := range m.inOrder {
		site.up.schedule.Terse, site.down.schedule.Terse = m.terse, m.terse
	}
	for _, site := range s.Sites {
		m.setRates(site, unimpaired, true)
		m.sites[site.Name].nodeMemory = o.NodeGiB[string(site.Name)] << 30
	}
	m.replanHourly()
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

// wallAt returns a time of the timeline as nodes' clocks have it.
func (m *month) wallAt(at time.Duration) time.Time { return m.wall().Add(at - m.elapsed()) }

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
		m.day = day
		for midnight := t.Midnight(day + 1); m.elapsed() < midnight && !over(); {
			if err := context.Cause(ctx); err != nil {
				return fmt.Errorf("stopped on day %d: %w", day, err)
			}
			if m.takeCensus(); m.options.Progress != nil {
				m.options.Progress(m.elapsed(), t.Length)
			}
			next := min(midnight, m.elapsed()+m.scale.Clock(policy.Minute))
			if m.elapsed() < t.Length {
				next = min(next, t.Length)
			}
			if len(steps) > 0 {
				next = min(next, steps[0].At)
			}
			for m.advance(m.began.Add(next)); len(steps) > 0 && steps[0].At <= m.elapsed(); steps = steps[1:] {
				m.hand(&steps[0])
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
	m.report.CopyAges = m.census.ages()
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

// hand leaves a step to its user's shard if it concerns nobody else, since a large calendar has too many to take between steps.
// Past the calendar's end the run may be over before that shard plays again.
func (m *month) hand(s *calendar.Step) {
	private := []calendar.Action{calendar.Arrive, calendar.Sit, calendar.Rest, calendar.Return, calendar.Book}
	if m.stepper != nil && slices.Contains(private, s.Action) && m.elapsed() < m.timeline.Length {
		m.worldOf(s.Person).after(0, func() { m.take(s) })
	} else {
		m.take(s)
	}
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
	case calendar.Arrive, calendar.Sit, calendar.Return:
		u.goTo(s)
	case calendar.Rest:
		u.seated = false
		u.listen()
	case calendar.Patch:
		u.wake()
		u.update(s.Event.Rollout, func(at *site) bool { return m.layers[layerAt{s.Event, at}] })
		u.booted()
	case calendar.Fail:
		m.outages.begin(s.Event)
	case calendar.Recover:
		m.outages.end(s.Event)
	case calendar.Book:
		u.book(travel.BookingOf(s.Site, m.wallAt(m.timeline.Midnight(s.Day)), m.wallAt(m.timeline.Midnight(s.Day+1))))
	case calendar.Publish:
		m.publish(s.Event)
		for _, w := range m.timeline.Windows(s.Event) {
			u := m.users[w.Person.Index]
			u.routine.Reboot = travel.Reboot{From: m.wallAt(w.From), Until: m.wallAt(w.Until)}
			u.aim()
			u.keepVigil()
		}
	}
}

// neighboursAt counts them as a new desktop is made. A node counts again at each review.
func (m *month) neighboursAt(s *site) policy.Neighbours {
	if s.counted != m.now {
		s.counted, s.neighbours = m.now, policy.NeighboursOf(s.name, func(yield func(policy.Commute) bool) {
			for _, u := range m.users {
				if u != nil && u.site == s && !yield(u.routine.Commute) {
					return
				}
			}
		})
	}
	return s.neighbours
}

// commuteOf returns what nodes take from a row of the sheet.
func commuteOf(row *calendar.Row) policy.Commute {
	c := policy.Commute{Home: row.Home, Work: row.Office}
	if usual := row.Usual; usual != nil {
		ofDay := func(at time.Duration) policy.DayTime { return cmp.Or(policy.DayTime(at)%policy.Day, policy.Day) }
		c.LeavesHome, c.LeavesWork = ofDay(usual.Arrive), ofDay(usual.Leave)
		var days []time.Weekday
		for i, goes := range usual.Days {
			if goes {
				days = append(days, (time.Monday+time.Weekday(i)+time.Weekday(usual.Arrive/scenario.Day))%7)
			}
		}
		c.Days = travel.WeekdaysOf(days...)
	}
	return c
}
