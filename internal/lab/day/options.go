package day

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// MostDays is the longest that may be simulated.
const MostDays = 366

// DefaultStep is that of a calendar with over mostUnstepped commuters. journal/month-simulator.md compares others.
const DefaultStep, mostUnstepped = 1500 * time.Millisecond, 2000

const shortestStep, longestStep = 10 * time.Millisecond, 10 * time.Second

const mostNodeGiB = 1 << 20

// Options change a scenario before it is played. Their zero value changes nothing.
type Options struct {
	// Days above 1 plays the phases after the set-up once a day, each at its time whether or not moves are still under way.
	// Only the last day is measured. A desktop that the set-up does not move is a new one each day, so its first visit stays one.
	Days int

	// TrueSize multiplies sizes and times by the scenario's time_scale, which leaves the links' load as it is.
	// Churn then comes evenly through its phase, and not at its start.
	TrueSize bool

	Commuters, Churn float64 // factors for each group's count, and for the churn

	// Those that are not zero replace the scenario's own keys. Recurring churn is only in phases without moves.
	RecurringPercent, WrongHints, ScreenKbitS float64

	// NoMovingAhead leaves each desktop where it is until it is asked for, as a site's setting can.
	// It is off because sites move desktops ahead by default. Turn it on to see what moving ahead gains. See journal/moving-ahead.md.
	NoMovingAhead bool

	// NoGuessing gives a new desktop no standby where its neighbours work, so that a first visit is wholly unforeseen.
	// It is off because nodes always guess. Turn it on to see what they gain by that. See journal/first-visits.md.
	NoGuessing bool

	// NoOffsiteCopies leaves those out, which frees the links for trips. It is off because no real cluster can.
	// Turn it on to see what they cost. See journal/off-site-schedule.md.
	NoOffsiteCopies bool

	// NodeGiB is the memory of each node at some of a calendar's sites. The others have all that they want.
	NodeGiB map[string]int64

	// Step, unless it is nil, says how often a calendar's schedulers plan. At zero they hear every demand and plan at each, as for phases.
	Step *time.Duration

	// Progress, unless it is nil, is called at least once for each minute of a calendar. The last moves may take a run past its length.
	Progress func(played, length time.Duration)
}

func (o Options) check(s *scenario.Scenario) error {
	for name, value := range map[string][2]float64{
		"days": {float64(o.Days), MostDays}, "commuters": {o.Commuters, 100}, "churn": {o.Churn, 100},
		"recurring percent": {o.RecurringPercent, 100}, "wrong hints": {o.WrongHints, 100}, "screen": {o.ScreenKbitS, 1e6},
	} {
		if !(value[0] >= 0 && value[0] <= value[1]) {
			return fmt.Errorf("%s is %v, and must be from 0 to %v", name, value[0], value[1])
		}
	}
	if o.WrongHints > 0 && len(s.Sites) < 3 {
		return errors.New("wrong hints need a third site")
	}
	for _, g := range s.Groups {
		if g.Trace() != "" && g.Count > 0 {
			return fmt.Errorf("group %s replays a trace, which cannot be simulated", g.Name)
		}
	}
	if s.Calendar != nil && (o.Days > 1 || o.RecurringPercent > 0 || o.WrongHints > 0) {
		return errors.New("days, recurring churn and wrong hints are for phases, and this scenario has a calendar")
	}
	if step := o.Step; step != nil && *step != 0 && (s.Calendar == nil || *step < shortestStep || *step > longestStep) {
		return fmt.Errorf("a step must be 0, or for a calendar from %v to %v", shortestStep, longestStep)
	}
	for name, gib := range o.NodeGiB {
		switch {
		case s.Calendar == nil || o.Step != nil && *o.Step != 0:
			return errors.New("nodes' memory can be limited only in a calendar that is played without steps")
		case !slices.ContainsFunc(s.Sites, func(site scenario.Site) bool { return string(site.Name) == name }):
			return fmt.Errorf("the scenario has no site %q", name)
		case gib < 1 || gib > mostNodeGiB:
			return fmt.Errorf("a node of %s has %d GiB, and must have from 1 to %d", name, gib, mostNodeGiB)
		}
	}
	var length time.Duration
	for _, phase := range s.Phases {
		length += phase.Length * time.Duration(phase.Repeat)
		for _, f := range phase.Faults {
			if f.NeedsMove() || f.Every > 0 || !slices.Contains(simulated, f.Kind) {
				return fmt.Errorf("phase %s: only the faults %v can be simulated, each once, at a time and on a named target", phase.Name, simulated)
			}
		}
	}
	if o.Days > 1 && length > s.LabTime(24*time.Hour) {
		return fmt.Errorf("the phases take %v of true time, so they cannot be played once a day", time.Duration(float64(length)*s.TimeScale))
	}
	return nil
}

// pace returns a calendar's step, and whether its flows are terse. One that is sped up is short, and needs finer time than either gives.
func (o Options) pace(t *calendar.Timeline) (step time.Duration, terse bool) {
	if o.Step != nil {
		return *o.Step, *o.Step > 0
	}
	if t.TimeScale > 1 {
		return 0, false
	}
	var commuters int
	for _, g := range t.Groups {
		if g.Habit != nil {
			commuters += g.Count
		}
	}
	if commuters > mostUnstepped && len(o.NodeGiB) == 0 {
		return DefaultStep, true
	}
	return 0, true
}

// apply changes the scenario, and returns the factor for desktops' sizes.
func (o Options) apply(s *scenario.Scenario) (size float64) {
	if size = 1; o.TrueSize {
		size, s.TimeScale = s.TimeScale, 1
	}
	stretch := func(times ...*time.Duration) {
		for _, t := range times {
			*t = time.Duration(float64(*t) * size)
		}
	}
	for _, g := range s.Groups {
		g.Count = int(math.Round(float64(g.Count) * cmp.Or(o.Commuters, 1)))
	}
	for _, phase := range s.Phases {
		stretch(&phase.Length, &phase.Deadline)
		for i := range phase.Churns {
			c := &phase.Churns[i]
			stretch(&c.Over)
			c.MemoryPercent, c.OverlayPercent = min(c.MemoryPercent*cmp.Or(o.Churn, 1), 100), min(c.OverlayPercent*cmp.Or(o.Churn, 1), 100)
			recurs := o.RecurringPercent > 0 && len(phase.Moves) == 0
			if recurs {
				c.RecurringPercent = o.RecurringPercent
			}
			if c.Over == 0 && (o.TrueSize || recurs) {
				c.Over = phase.Length
			}
		}
		for _, m := range phase.Moves {
			if stretch(&m.At, &m.Over, &m.Notice); phase.Shaped {
				m.WrongHints = cmp.Or(o.WrongHints, m.WrongHints)
			}
		}
		for _, f := range phase.Faults {
			stretch(&f.At, &f.For)
		}
	}
	return size
}
