package policy

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// An idle desktop goes on changing, and its changes are copied away from wherever it is. So a move ahead takes them off the way there, and puts them
// on the way back. This file says how far behind each way is, so that no desktop moves them to the one that is worse off. See journal/two-ways.md.

const (
	// A direction's usual backlog fades in pressureFades, which outlasts a night. No moment counts for more than mostPressure, so that first copies are soon forgotten.
	pressureFades, mostPressure = 2 * Day, 4 * Hour

	slightPressure  = Minute      // which an idle link counts as having
	crowdedPressure = 90 * Minute // on average, from which desktops go sooner. One busy evening is no reason to
	pressureRate    = 100 * Mbit  // of the link for which pressures are given. A byte burdens a narrower one more
	pressureMargin  = 1.5         // times that of the way there, which the way back may have

	// Unless it relieves the way there, a desktop goes so long before its user if the way back is idle, and less in proportion to its pressure.
	// That way may fill while the desktop waits, and each hour of waiting would then make others late.
	calmLead = 25 * Hour
)

// A pressure is how long one direction of a link would take for all that is worth sending.
type pressure struct {
	at         clock.Time
	now, usual time.Duration

	told, toldUsual time.Duration
}

func (p *pressure) note(now clock.Time, scale Scale, backlog time.Duration) {
	part := min(float64(now.Sub(p.at))/float64(scale.Clock(pressureFades)), 1)
	p.usual += time.Duration(part * float64(min(p.now, scale.Clock(mostPressure))-p.usual))
	p.at, p.now = now, backlog
}

// Pressure returns that, as of the latest plan, or what it has been on average in the last days if that is longer. A narrow link's counts for more.
func (s *Schedule) Pressure() time.Duration { return s.pressure.told }

func (s *Schedule) notePressure(now clock.Time, scale Scale, rate int64) {
	p := &s.pressure
	p.note(now, scale, min(OnLink(s.ahead.usefulBytes+s.movesBytes(), rate), scale.Clock(Day)))
	weighed := func(d time.Duration) time.Duration {
		return time.Duration(min(float64(d)*pressureRate/float64(rate), float64(never)))
	}
	p.told, p.toldUsual = weighed(max(p.now, p.usual, scale.Clock(slightPressure))), weighed(p.usual)
	s.rushes.note(now, scale, weighed(p.now))
}

// Heard takes the standing of the refresh's flow.
func (r *Refresh) Heard(s Status) {
	if s.Known {
		r.back, r.rushes, r.backIsWorse = s.Back, s.Rushes, float64(s.Back) > pressureMargin*float64(s.Pressure)
		r.thereIsWorse = float64(s.Usual) > pressureMargin*float64(s.Back) && s.Usual > r.Scale.Clock(crowdedPressure)
	}
}

// notBefore returns the earliest that the way back lets a desktop go ahead, or zero.
func (r *Refresh) notBefore(p Prospect) time.Time {
	if !p.Burdens || p.Comes.IsZero() || r.thereIsWorse || r.back <= 0 {
		return time.Time{}
	}
	calm := float64(r.Scale.Clock(slightPressure)) / float64(r.back)
	return p.Comes.Add(-time.Duration(min(calm*float64(r.Scale.Clock(calmLead)), float64(never))))
}

// HeldBack reports whether the desktop may not go ahead now, since it would burden the way back.
func (r *Refresh) HeldBack(now time.Time, p Prospect) bool {
	return p.Burdens && r.backIsWorse || now.Before(r.notBefore(p)) || r.meetsRush(now, p)
}

// GoesAhead is Prospect.GoesAhead with the links in view. The desktop goes sooner if that relieves the way there, and stays if it would burden the way back.
func (r *Refresh) GoesAhead(now time.Time, p Prospect, lacking int64) bool {
	if r.thereIsWorse && !p.Sooner.IsZero() {
		p.Goes = p.Sooner
	}
	return p.GoesAhead(now, lacking, r.Memory) && !r.HeldBack(now, p)
}
