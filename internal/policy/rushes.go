package policy

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A link's pressure says how far behind it is, and not when it will be. Its week repeats, so a schedule keeps that. See journal/rush-hours.md.

const (
	hoursOfWeek, hoursForeseen = 24 * daysOfWeek, 64

	rushPressure = Hour // from which an hour counts as a rush
)

// Rushes has a bit for each of the next hoursForeseen, the present one lowest. It is set if the link had a rush in that hour last week.
type Rushes uint64

// between reports whether one is expected between two times from now, to the hour.
func (r Rushes) between(from, until time.Duration, scale Scale) bool {
	hours := func(d time.Duration) time.Duration { return max(d, 0) / scale.Clock(Hour) }
	return r&(1<<hours(until)-1)>>hours(from) != 0
}

// A rushLog is one direction's last week. A new scheduler has none, and so expects no rush.
type rushLog struct {
	hour     int64             // of the latest note, on the scheduler's clock
	rushed   [hoursOfWeek]bool // by the hour's remainder
	expected Rushes
}

// note keeps the first pressure of each hour. An hour with no plan had no rush.
func (l *rushLog) note(now clock.Time, scale Scale, pressure time.Duration) {
	hour := int64(time.Duration(now) / scale.Clock(Hour))
	if hour <= l.hour {
		return
	}
	for idle := max(l.hour+1, hour-hoursOfWeek); idle < hour; idle++ {
		l.rushed[idle%hoursOfWeek] = false
	}
	l.expected = 0
	for i := range int64(hoursForeseen) {
		if l.rushed[(hour+i)%hoursOfWeek] {
			l.expected |= 1 << i
		}
	}
	l.hour, l.rushed[hour%hoursOfWeek] = hour, pressure > scale.Clock(rushPressure)
}

// Rushes returns those that are expected, as of the latest plan.
func (s *Schedule) Rushes() Rushes { return s.rushes.expected }

// meetsRush reports whether a desktop that went ahead now would use the way back in a rush. One that is awake does while it waits for its user.
// A sleeper does only if its user turns up at a third site, but all of it may then have to go, and its going relieves no link.
func (r *Refresh) meetsRush(now time.Time, p Prospect) bool {
	if p.Comes.IsZero() {
		return false
	}
	wait := p.Comes.Sub(now)
	if p.Burdens {
		return r.rushes.between(0, wait, r.Scale)
	}
	return r.rushes.between(wait, wait+r.Scale.Clock(lateBy), r.Scale)
}
