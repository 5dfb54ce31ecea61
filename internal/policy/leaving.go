package policy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
)

// This file tells a user who has left work from one who is on a break, so that their desktop can travel while they do. See journal/leaving.md.

const (
	// Nodes keep no short breaks, so a user is taken to begin one in each breakEvery, and to stay away for guessedBreak on average.
	breakEvery, guessedBreak = 4 * Hour, 40 * Minute

	// On an odd day a user leaves with so wide a spread around their usual time. Those count as one day among the days that are known.
	oddDays = 90 * Minute

	guessedShift   = 8 * Hour    // of a user who has never left the site
	leastAbsence   = Minute      // which outlasts a client's restart
	leftChance     = 0.6         // at which the desktop follows. A wrong guess costs its user seconds
	guessedJourney = 30 * Minute // for which the move home of a user who has left has nobody waiting
	homelessUses   = 12          // in a row, none of them at home, after which a user is not thought to want the desktop there
)

// homeSite returns the commute's home, or during a first visit the site from which that began. It is empty if neither is known.
func (r *Routine) homeSite() cluster.Site {
	if r.Commute.Home != "" || len(r.Trips) != 1 {
		return r.Commute.Home
	}
	origin := r.Trips[0].From
	if i := slices.IndexFunc(r.Uses, func(u travel.Use) bool { return u.Site != origin }); i >= 0 && i < len(r.Uses)-1 {
		return ""
	}
	return origin
}

// worked reports whether a use was a connection away from home.
func (r *Routine) worked(u travel.Use) bool {
	return u.Until > u.From && u.Site != cmp.Or(r.homeSite(), u.Site)
}

// follow sends the desktop home once its user has probably left. It reports false unless they were last seen at work here.
func (r *Routine) follow(a *attendance, prospects []Prospect, s Situation) bool {
	if len(r.Uses) == 0 || a.Site != r.Site {
		return false
	}
	last, home := r.Uses[len(r.Uses)-1], r.homeSite()
	if last.Site != r.Site || !r.worked(last) {
		return false
	}
	i := slices.IndexFunc(prospects, func(p Prospect) bool { return p.Site == home })
	wanted := len(r.Uses) < homelessUses || slices.ContainsFunc(r.Uses[len(r.Uses)-homelessUses:], func(u travel.Use) bool { return u.Site == home })
	if i >= 0 && wanted && !slices.Contains(s.Declined, home) && (prospects[i].Announced || !prospects[0].Announced) {
		p := &prospects[i]
		p.Goes = later(last.Until.Time().Add(a.absence(last)), a.now)
		p.Chance, p.Follows, p.Burdens = 1, true, !s.Asleep
		if p.Goes.Before(p.Leaves) {
			p.Leaves = p.Goes
		}
	}
	return true
}

// absence returns for how long a user must have been away after a use, for them to have left with a chance of leftChance.
// The odds begin as those of leaving at that time of day against beginning a break, and grow as the breaks that would have ended drop out.
// Some breaks are long, so the share that outlasts x times the mean is taken as 1/(1+x)².
func (a *attendance) absence(last travel.Use) time.Duration {
	mean := a.scale.Clock(guessedBreak)
	for i := 1; i < len(a.Uses); i++ {
		before, after := a.Uses[i-1], a.Uses[i]
		if gap := after.From.Time().Sub(before.Until.Time()); before.Site == a.Site && after.Site == a.Site && gap < a.scale.Clock(goneHomeAfter) {
			mean = max(mean, gap)
		}
	}
	odds := a.hazard(last) * float64(breakEvery) / float64(Day)
	wait := float64(mean) * (math.Sqrt(leftChance/(1-leftChance)/odds) - 1)
	return max(time.Duration(min(wait, float64(a.scale.Clock(goneHomeAfter)))), a.scale.Clock(leastAbsence))
}

// hazard returns the rate, for a day, at which a user who is still here leaves at the time at which a use ended.
func (a *attendance) hazard(last travel.Use) float64 {
	past := math.Remainder(a.in(last.Until.Time())-a.usual, 1)
	if len(a.departures) == 0 && (a.Site != a.Commute.Work || a.Commute.LeavesWork == 0) {
		past = a.in(last.Until.Time()) - a.in(last.From.Time().Add(a.scale.Clock(guessedShift)))
	}
	var leaving, here float64
	count := func(weight, past float64, spread DayTime) {
		width := float64(spread) / float64(Day)
		stays := 1 / (1 + math.Exp(past/width))
		leaving, here = leaving+weight*stays*(1-stays)/width, here+weight*stays
	}
	count(1, past, oddDays)
	if a.Site == a.Commute.Work && a.Commute.LeavesWork != 0 {
		count(sheetWeight*faded(a.first), past, punctuality)
	}
	for _, d := range a.departures {
		count(d.weight, past-d.at, punctuality)
	}
	return leaving / here
}
