package policy

import (
	"math"
	"math/cmplx"
	"time"
)

const daysOfWeek = 7

// An attendance is on which days a desktop has left the site where it is now, and on which it has stayed.
// Its days are centred on the usual time of leaving, so it needs no time zone, and a night shift is like any other. Its unit of time is a day.
type attendance struct {
	usual float64 // from now until the nearest such time, which is in day 0
	days  []attended
}

// attended is a day on which the desktop was at the site.
type attended struct {
	day    int
	weight float64
	left   bool
	at     float64 // from the usual time until it left
}

// attendance reads the trips. If none has left this site, the guess stands for the usual time.
func (r *Routine) attendance(now time.Time, scale Scale) attendance {
	in := func(t time.Time) float64 { return float64(t.Sub(now)) / float64(scale.Clock(Day)) }
	weight := func(days float64) float64 { return math.Exp(min(days, 0) * float64(Day) / float64(habitFades)) }
	var clock complex128 // times of day are averaged as directions
	for _, t := range r.Trips {
		if t.From == r.Site {
			clock += cmplx.Rect(weight(in(t.Asked)), 2*math.Pi*in(t.Asked))
		}
	}
	if clock == 0 {
		clock = cmplx.Rect(1, 2*math.Pi*in(r.guess(now, scale)))
	}
	a := attendance{usual: cmplx.Phase(clock) / (2 * math.Pi), days: make([]attended, 0, 2*len(r.Trips))}
	const oldest = -float64(habitLife / Day)
	stayed := func(since time.Time, until int) {
		for day := int(math.Ceil(max(in(since)-a.usual, oldest))); day < min(until, 0); day++ {
			a.days = append(a.days, attended{day: day, weight: weight(float64(day))})
		}
	}
	for i, t := range r.Trips {
		if t.From != r.Site {
			continue
		}
		at := in(t.Asked) - a.usual
		day := math.Round(at)
		if i > 0 {
			stayed(r.Trips[i-1].Arrived(), int(day))
		}
		a.days = append(a.days, attended{day: int(day), weight: weight(day), left: true, at: at - day})
	}
	if len(r.Trips) > 0 {
		stayed(r.since(), 0)
	}
	return a
}

// on returns the chance that the desktop leaves in what is left of a day, if it is still here, and how long it then has until it does.
// Earlier days vote, those on the same day of the week far more than the others. A user who is overdue is less and less expected.
func (a attendance) on(day int) (chance, in float64) {
	var stays, leaves float64
	vote := func(weight, at float64) {
		at += a.usual + float64(day)
		if at < 1 { // any later time is surely still to come
			weight /= 1 + math.Exp(-at*float64(Day)/float64(punctuality))
		}
		leaves, in = leaves+weight, in+weight*max(at, 0)
	}
	stays = otherDayWeight * (1 - guessedChance)
	vote(otherDayWeight*guessedChance, 0)
	for _, d := range a.days {
		if d.day == day || (day-d.day)%daysOfWeek != 0 {
			d.weight *= otherDayWeight
		}
		if d.left {
			vote(d.weight, d.at)
		} else {
			stays += d.weight
		}
	}
	return leaves / (leaves + stays), in / leaves
}

// soon returns what a copy that is made now counts for: 1 if the desktop is sure to leave at once, and less the longer it may stay.
func (a attendance) soon() (soon float64) {
	here := 1.0
	for day := range daysOfWeek + 1 {
		chance, in := a.on(day)
		soon += here * chance * math.Exp(-in*float64(Day)/float64(soonFades))
		here *= 1 - chance
	}
	return soon
}
