package scenario

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Day is the length of a calendar's day, in true time.
const Day = 24 * time.Hour

const (
	longestCalendar = 366 * Day
	mostDesktopDays = 20_000_000 // each takes a few steps of a timeline, which is held in memory
	mostBreaks      = 24
)

// A Calendar is an unbroken stretch of working life, which package calendar draws. All its times are true times.
type Calendar struct {
	Weekday       int           // of day 0, from 0 for Monday
	Begins        time.Duration // since the midnight that begins day 0
	Length        time.Duration
	MeasuredAfter time.Duration // from its beginning
	Standbys      bool          // the set-up leaves each regular a fresh standby at their office
	Events        []*Event
}

// Since returns how long after the calendar's beginning a time of a day comes.
func (c *Calendar) Since(day int, at time.Duration) time.Duration {
	return time.Duration(day)*Day + at - c.Begins
}

// LastDay returns the day on which the calendar ends.
func (c *Calendar) LastDay() int { return int((c.Begins + c.Length - 1) / Day) }

// A Span is the two ends of a uniform draw.
type Span [2]time.Duration

// At returns the time that lies a fraction of the way through.
func (s Span) At(u float64) time.Duration { return s[0] + time.Duration(u*float64(s[1]-s[0])) }

// A Habit says how a group's people come and go. docs/dev/calendars.md explains each field.
type Habit struct {
	Office        []cluster.Site // which may include Home
	SiteZipf      float64
	SecondOffice  []cluster.Site
	SecondPercent float64

	AttendPercent [7]float64 // Monday first
	UsualPercent  float64
	Arrive, Leave Span // since midnight
	Jitter        time.Duration

	Travel, BreakLength Span
	Breaks              int // in each shift

	SheetPercent, BooksPercent, WrongBookingPercent float64
	EarlyPercent, EveningPercent, FirstVisitPercent float64
}

// HourlyChurn is the shares of a desktop's pages and blocks that are rewritten, evenly, in a true hour.
type HourlyChurn struct{ MemoryPercent, OverlayPercent float64 }

// UseChurn is a desktop's churn while its user is connected, and otherwise.
type UseChurn struct {
	InUse, Idle HourlyChurn

	// Waking is not hourly. It is rewritten once, in the WakingFor after a sleep of over LongSleep.
	Waking HourlyChurn
}

// True times of a sleeper's catching up.
const (
	WakingFor = 10 * time.Minute
	LongSleep = time.Hour
)

var weekdays = []string{"monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"}

func readCalendar(t *table) *Calendar {
	begins := t.text("begins", "Mon 00:00")
	c := &Calendar{
		Length:        t.durationWithin("length", 0, time.Second, longestCalendar),
		MeasuredAfter: t.durationWithin("measured_after", 0, 0, longestCalendar),
		Standbys:      t.flag("standbys", false),
	}
	name, hour, _ := strings.Cut(strings.ToLower(strings.TrimSpace(begins)), " ")
	c.Weekday = slices.IndexFunc(weekdays, func(day string) bool { return name == day || name == day[:3] })
	if at, err := time.Parse("15:04", strings.TrimSpace(hour)); err != nil || c.Weekday < 0 {
		t.fail("begins", `must be a weekday and a time, such as "Mon 19:00", not %q`, begins)
	} else {
		c.Begins = time.Duration(at.Hour())*time.Hour + time.Duration(at.Minute())*time.Minute
	}
	if !t.has("length") {
		t.fail("length", `a calendar needs one, such as "168h"`)
	} else if c.MeasuredAfter >= c.Length {
		t.fail("measured_after", "must be less than length, or nothing would be measured")
	}
	return c
}

// needCalendar refuses some keys in a scenario that has none, where they would do nothing.
func (p *parser) needCalendar(t *table, keys ...string) {
	for _, key := range keys {
		if p.Calendar == nil && t.has(key) {
			t.fail(key, "needs a [calendar]")
		}
	}
}

// completeCalendar reads and checks what depends on the groups.
func (p *parser) completeCalendar(t *table, events []*table) {
	if len(p.Phases) > 0 {
		t.fail("phase", "a scenario has either phases or a calendar")
	}
	var desktops float64
	for _, g := range p.Groups {
		weight := 1.0
		if h := g.Habit; h != nil {
			weight = (1 + h.FirstVisitPercent/100) * float64(1+h.Breaks/2)
		}
		desktops += float64(g.Count) * weight
	}
	if days := p.Calendar.LastDay() + 1; desktops*float64(days) > mostDesktopDays {
		t.fail("calendar", "has %.0f desktops for %d days, and their product may be at most %d; each two breaks count as another desktop", desktops, days, mostDesktopDays)
	}
	for _, event := range events {
		p.Calendar.Events = append(p.Calendar.Events, p.readEvent(event))
	}
}

func (p *parser) readHabit(t *table) *Habit {
	percent := func(key string, fallback float64) float64 { return t.number(key, fallback, 0, 100) }
	h := &Habit{
		Office:              p.places(t, "office", map[string]cluster.Site{"home": Home}),
		SiteZipf:            t.number("site_zipf", 0, 0, maxSkew),
		SecondPercent:       percent("second_percent", 0),
		AttendPercent:       [7]float64{45, 60, 60, 55, 33, 0, 0},
		UsualPercent:        percent("usual_percent", 80),
		Arrive:              t.timeSpan("arrive", Span{7 * time.Hour, 9 * time.Hour}, Day),
		Leave:               t.timeSpan("leave", Span{16*time.Hour + 30*time.Minute, 18*time.Hour + 30*time.Minute}, 2*Day),
		Jitter:              t.durationWithin("jitter", 20*time.Minute, 0, Day/2),
		Travel:              t.timeSpan("travel", Span{}, Day/2),
		Breaks:              t.count("breaks", 0, 0, mostBreaks),
		BreakLength:         t.timeSpan("break_length", Span{10 * time.Minute, 70 * time.Minute}, Day/2),
		SheetPercent:        percent("sheet_percent", 0),
		BooksPercent:        percent("books_percent", 0),
		WrongBookingPercent: percent("wrong_booking_percent", 15),
		EarlyPercent:        percent("early_percent", 0),
		EveningPercent:      percent("evening_percent", 0),
		FirstVisitPercent:   t.number("first_visit_percent", 0, 0, 1000),
	}
	if len(t.list("second_office")) > 0 {
		h.SecondOffice = p.places(t, "second_office", nil)
	} else if h.SecondPercent > 0 {
		t.fail("second_percent", "needs second_office")
	}
	if days := t.list("attend_percent"); len(days) == len(h.AttendPercent) {
		for i, share := range days {
			h.AttendPercent[i] = t.bounded("attend_percent", share, 0, 100)
		}
	} else if t.has("attend_percent") {
		t.fail("attend_percent", "must be seven numbers, Monday first, not %v", days)
	}
	if h.Leave[1] <= h.Arrive[1] {
		t.fail("leave", `must end after arrive, which ends at %v; 06:00 on the next day is "30h"`, h.Arrive[1])
	} else if h.Leave[0] >= h.Arrive[1]+Day {
		t.fail("leave", "must come less than 24h after arrive")
	}
	return h
}

// timeSpan reads a time since midnight, or a pair of them.
func (t *table) timeSpan(key string, fallback Span, most time.Duration) Span {
	ends := t.list(key)
	if !t.has(key) {
		return fallback
	}
	if _, pair := t.get(key).([]any); pair && len(ends) != 2 {
		t.fail(key, `must be a time or a pair of times, such as ["7h", "9h"], not %v`, ends)
		return fallback
	}
	s := Span{t.boundedDuration(key, ends[0], 0, most), t.boundedDuration(key, ends[len(ends)-1], 0, most)}
	if s[0] > s[1] {
		t.fail(key, "a pair must have its earlier time first, not %v", ends)
	}
	return s
}

func percentsOf(c *HourlyChurn) []setting {
	return []setting{{"memory_percent", &c.MemoryPercent}, {"overlay_percent", &c.OverlayPercent}}
}

func (t *table) churn(least, most *HourlyChurn) {
	t.spans(percentsOf(least), percentsOf(most))
	for _, s := range percentsOf(most) {
		t.bounded(s.key, *s.value, 0, 100)
	}
}

// drawChurn gives a desktop the same rank in use and idle.
func (p *profile) drawChurn(rng *rand.Rand) UseChurn {
	memory, overlay := rng.Float64(), rng.Float64()
	between := func(least, most HourlyChurn) HourlyChurn {
		return HourlyChurn{
			least.MemoryPercent + memory*(most.MemoryPercent-least.MemoryPercent),
			least.OverlayPercent + overlay*(most.OverlayPercent-least.OverlayPercent),
		}
	}
	return UseChurn{between(p.use[0].InUse, p.use[1].InUse), between(p.use[0].Idle, p.use[1].Idle), between(p.use[0].Waking, p.use[1].Waking)}
}
