package calendar

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

const (
	// firstDay is the earliest whose shift, or the evening after it, can reach into day 0.
	firstDay = -2

	secondOfficeShare = 1.0 / 3

	// Bookings and first visitors' desktops are made at this time of the day before.
	eveningBefore = 20*time.Hour - scenario.Day

	// A first visitor's desktop is deleted at this time of the night after, and no sooner than so long after they leave.
	nightAfter, leftFor = scenario.Day + 3*time.Hour, 6 * time.Hour

	earlyFrom, earlyUntil = 90 * time.Minute, 60 * time.Minute // before arriving
	eveningUse            = time.Hour

	// A desktop with no habit is in use between these times, on so many days of the week.
	residentsBegin, residentsEnd, residentsDays = 8 * time.Hour, 17 * time.Hour, 5
)

var eveningAfter = scenario.Span{2 * time.Hour, 4 * time.Hour} // leaving

// A Person is the user of one desktop.
type Person struct {
	*scenario.Desktop
	Index      int // in Timeline.People
	FirstVisit bool

	// Start is where the desktop is made: at home, unless the calendar begins while its user is at an office.
	Start cluster.Site

	// Standby is where the set-up leaves it a fresh standby, if anywhere.
	Standby cluster.Site

	// Sheet is all that nodes may be told of the person. It is nil for a first visitor.
	Sheet *Row

	// Habit is for the lab alone.
	Habit Habit
}

// A Row is what the operator's sheet says of a person.
type Row struct {
	Home, Office cluster.Site // the same, if they have no habit
	Usual        *Usual       // nil if the sheet does not give it
}

// Usual is when a person usually is at the office.
type Usual struct {
	Days          [7]bool       // Monday first
	Arrive, Leave time.Duration // true times since midnight; Leave may pass 24 hours
}

// A Habit is what has been drawn once for a person.
type Habit struct {
	Usual
	Office, SecondOffice cluster.Site // the second may be empty
	Books, Early         bool
	Travel, BreakLength  time.Duration // true times
}

// A use is a stretch in which a user is connected. Its times are true ones, from the calendar's beginning.
type use struct {
	from, until time.Duration
	day         int
	office      cluster.Site // empty at home
	shift       bool
}

func chance(rng *rand.Rand, percent float64) bool { return rng.Float64()*100 < percent }

func (t *Timeline) addPerson(d *scenario.Desktop) *Person {
	p := &Person{Desktop: d, Index: len(t.People), Start: d.Home}
	t.People = append(t.People, p)
	return p
}

// drawHabit makes every draw whatever the others give, so that changing one key leaves the rest alone.
func (t *Timeline) drawHabit(d *scenario.Desktop) (h Habit, inSheet bool) {
	of, rng := d.Group.Habit, t.Rand("habit", d.Name)
	h.Office = d.Destination(of.Office, of.SiteZipf, rng.Float64())
	if u, has := rng.Float64(), chance(rng, of.SecondPercent); has {
		h.SecondOffice = d.Destination(of.SecondOffice, 0, u)
	}
	for i, percent := range of.AttendPercent {
		h.Days[i] = chance(rng, percent)
	}
	h.Arrive = of.Arrive.At(rng.Float64())
	h.Leave = scenario.Span{max(of.Leave[0], h.Arrive), of.Leave[1]}.At(rng.Float64())
	h.Books, h.Early = chance(rng, of.BooksPercent), chance(rng, of.EarlyPercent)
	inSheet = chance(rng, of.SheetPercent)
	h.Travel, h.BreakLength = of.Travel.At(rng.Float64()), of.BreakLength.At(rng.Float64())
	return h, inSheet
}

// shift returns a person's working hours on a day.
func (t *Timeline) shift(p *Person, day int, rng *rand.Rand) use {
	jitter := scenario.Span{-p.Group.Habit.Jitter, p.Group.Habit.Jitter}.At(rng.Float64())
	return use{from: t.Calendar.Since(day, p.Habit.Arrive+jitter), until: t.Calendar.Since(day, p.Habit.Leave+jitter), day: day, shift: true}
}

// drawRegular adds a person and all their days, and counts their arrivals at an office by day.
func (t *Timeline) drawRegular(d *scenario.Desktop, arrivals map[int]int) {
	p := t.addPerson(d)
	if p.Sheet = (&Row{Home: d.Home, Office: d.Home}); d.Group.Habit == nil {
		t.addUses(p, t.residentsUses(p))
		return
	}
	var inSheet bool
	if p.Habit, inSheet = t.drawHabit(d); inSheet {
		p.Sheet.Usual = &p.Habit.Usual
	}
	p.Sheet.Office = p.Habit.Office
	var uses []use
	for day := firstDay; day <= t.Calendar.LastDay()+1; day++ {
		if d.Group.Habit.AttendPercent[t.Weekday(day)] == 0 {
			continue
		}
		early, shift, evening := t.drawDay(p, day)
		setsOut := shift.from
		if shift.office != "" {
			arrivals[day]++
			setsOut -= p.Habit.Travel
		}
		// Where days run into each other, a shift cuts short what came before it, and other uses wait their turn.
		uses = p.follow(cut(p.follow(uses, early), setsOut), shift)
		uses = p.follow(uses, evening)
	}
	t.addUses(p, uses)
	if other := map[bool]cluster.Site{true: p.Habit.Office, false: p.Home}[p.Start == p.Home]; t.Calendar.Standbys && other != p.Start {
		p.Standby = other
	}
}

// drawDay adds a working day's booking, and returns its uses. Those that do not happen are empty.
func (t *Timeline) drawDay(p *Person, day int) (early, shift, evening use) {
	of, rng, weekday := p.Group.Habit, t.Rand("day", p.Name, day), t.Weekday(day)
	comes, office := chance(rng, of.AttendPercent[weekday]), p.Habit.Office
	if chance(rng, of.UsualPercent) {
		comes = p.Habit.Days[weekday]
	}
	if rng.Float64() < secondOfficeShare && p.Habit.SecondOffice != "" {
		office = p.Habit.SecondOffice
	}
	if shift = t.shift(p, day, rng); comes {
		shift.office = office
	}
	if wrong := chance(rng, of.WrongBookingPercent); p.Habit.Books && shift.from >= 0 {
		booking := Step{Action: Book, Day: day, Person: p}
		if comes != wrong {
			booking.Site = office
		}
		t.add(min(t.Calendar.Since(day, eveningBefore), shift.from), booking)
	}
	if p.Habit.Early {
		early = use{from: shift.from - earlyFrom, until: shift.from - earlyUntil, day: day}
	}
	if from := shift.until + eveningAfter.At(rng.Float64()); chance(rng, of.EveningPercent) {
		if comes {
			from = max(from, shift.until+p.Habit.Travel)
		}
		evening = use{from: from, until: from + eveningUse, day: day}
	}
	return early, shift, evening
}

// follow appends what is left of a use once the others have ended, and the user is home from them.
func (p *Person) follow(uses []use, u use) []use {
	if n := len(uses); n > 0 {
		u.from = max(u.from, p.homeFrom(uses[n-1]))
	}
	if u.from >= u.until || u.until <= 0 {
		return uses
	}
	return append(uses, u)
}

func (p *Person) homeFrom(u use) time.Duration {
	if u.office == "" {
		return u.until
	}
	return u.until + p.Habit.Travel
}

// cut ends all uses by a time.
func cut(uses []use, at time.Duration) []use {
	for n := len(uses); n > 0 && uses[n-1].until > at; n = len(uses) {
		if uses[n-1].until = at; uses[n-1].from >= at || at <= 0 {
			uses = uses[:n-1]
		}
	}
	return uses
}

func (t *Timeline) residentsUses(p *Person) (uses []use) {
	for day := range t.Calendar.LastDay() + 1 {
		if t.Weekday(day) < residentsDays {
			uses = p.follow(uses, use{from: t.Calendar.Since(day, residentsBegin), until: t.Calendar.Since(day, residentsEnd), day: day})
		}
	}
	return uses
}

func (t *Timeline) addUses(p *Person, uses []use) {
	for _, u := range uses {
		begin := Step{Action: Sit, Day: u.day, Person: p, Site: p.Home}
		switch {
		case u.office == "":
		case u.from < 0: // they are there already
			p.Start, begin.Site = u.office, u.office
		default:
			begin.Action, begin.Site = Arrive, u.office
		}
		from := u.from
		for _, pause := range t.drawBreaks(p, u) {
			if pause[0] > 0 {
				t.add(from, begin)
				t.add(pause[0], Step{Action: Rest, Day: u.day, Person: p, Site: begin.Site})
			}
			from, begin.Action = pause[1], Sit
		}
		t.add(from, begin)
		if t.add(u.until, Step{Action: Rest, Day: u.day, Person: p, Site: begin.Site}); u.office != "" {
			t.add(p.homeFrom(u), Step{Action: Return, Day: u.day, Person: p, Site: p.Home})
		}
	}
}

// drawBreaks spreads a shift's at random, in order and apart. One that is too short for them all has as many as fit.
func (t *Timeline) drawBreaks(p *Person, u use) (breaks []scenario.Span) {
	length := p.Habit.BreakLength
	if !u.shift || p.Group.Habit.Breaks == 0 || length == 0 {
		return nil
	}
	rng, worked := t.Rand("breaks", p.Name, u.day), make([]time.Duration, min(p.Group.Habit.Breaks, int((u.until-u.from-1)/length)))
	for i := range worked {
		worked[i] = scenario.Span{0, u.until - u.from - time.Duration(len(worked))*length}.At(rng.Float64())
	}
	slices.Sort(worked)
	for i, before := range worked {
		from := u.from + before + time.Duration(i)*length
		breaks = append(breaks, scenario.Span{from, from + length})
	}
	return breaks
}

// drawVisitors adds a share of each day's arrivals, rounded up or down at random.
func (t *Timeline) drawVisitors(g *scenario.Group, arrivals map[int]int) {
	for day := 0; g.Habit != nil && day <= t.Calendar.LastDay()+1; day++ {
		rng := t.Rand("visitors", g.Name, day)
		for i := range int(float64(arrivals[day])*g.Habit.FirstVisitPercent/100 + rng.Float64()) {
			p := Person{Desktop: t.NewDesktop(g, fmt.Sprintf("%s-v%d.%d", g.Name, day, i+1), g.Sites[rng.IntN(len(g.Sites))])}
			drawn, _ := t.drawHabit(p.Desktop)
			p.Habit = Habit{Office: drawn.Office, Usual: Usual{Arrive: drawn.Arrive, Leave: drawn.Leave}, Travel: drawn.Travel, BreakLength: drawn.BreakLength}
			visit := t.shift(&p, day, rng)
			if visit.office = p.Habit.Office; visit.from < 0 || visit.from >= t.Calendar.Length {
				continue
			}
			visitor := t.addPerson(p.Desktop)
			visitor.FirstVisit, visitor.Habit = true, p.Habit
			t.add(min(t.Calendar.Since(day, eveningBefore), visit.from), Step{Action: Create, Day: day, Person: visitor, Site: visitor.Home})
			t.addUses(visitor, []use{visit})
			t.add(max(t.Calendar.Since(day, nightAfter), p.homeFrom(visit)+leftFor), Step{Action: Delete, Day: day, Person: visitor})
		}
	}
}
