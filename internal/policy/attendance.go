package policy

import (
	"math"
	"math/cmplx"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const daysOfWeek = 7

// An attendance is on which days a user has left the site where they are now, and on which they have stayed.
// Its days are centred on the usual time of leaving, so it needs no time zone, and a night shift is like any other. Its unit of time is a day.
type attendance struct {
	*Routine
	now   time.Time
	scale Scale

	usual      float64 // from now until the nearest such time, which is in day 0
	departures []departure
	weekdays   [daysOfWeek]votes // from day 0's
	all        votes
	first      int // the earliest day that has voted
}

// A departure is a time at which the user left.
type departure struct {
	to     cluster.Site
	weight float64
	day    int
	at     float64 // from that day's usual time
}

// votes are the weights of some days, and of those among them on which the user left.
type votes struct{ days, left float64 }

func (v *votes) add(weight, left float64) { v.days, v.left = v.days+weight, v.left+weight*left }

func weekday(day int) int { return (day%daysOfWeek + daysOfWeek) % daysOfWeek }

// faded returns what a day counts for.
func faded(day int) float64 { return fading[min(max(-day, 0), len(fading)-1)] }

var fading = func() (weights [habitLife / Day]float64) {
	for ago := range weights {
		weights[ago] = math.Exp(-float64(ago) * float64(Day) / float64(habitFades))
	}
	return weights
}()

func (a *attendance) in(t time.Time) float64 {
	return float64(t.Sub(a.now)) / float64(a.scale.Clock(Day))
}

func (a *attendance) time(in float64) time.Time {
	return a.now.Add(time.Duration(in * float64(a.scale.Clock(Day))))
}

// attendance reads a user's trips. If none has left this site, the guess stands for the usual time.
func (r *Routine) attendance(now time.Time, scale Scale) *attendance {
	a := &attendance{Routine: r, now: now, scale: scale, departures: make([]departure, 0, len(r.Trips)/2+1)}
	var clock complex128 // times of day are averaged as directions
	for i := range r.Trips {
		if t := &r.Trips[i]; t.From == r.Site {
			in := a.in(t.Asked)
			clock += cmplx.Rect(math.Exp(min(max(in*float64(Day)/float64(habitFades), -50), 0)), 2*math.Pi*in) // no two weigh the same, so opposite times cannot cancel
		}
	}
	if clock == 0 {
		clock = cmplx.Rect(1, 2*math.Pi*a.in(r.guess(now, scale)))
	}
	a.usual = cmplx.Phase(clock) / (2 * math.Pi)
	var came time.Time // zero while that is not known
	if len(r.Uses) > 0 {
		came = r.Uses[0].From.Time()
	}
	for i := range r.Trips {
		t := &r.Trips[i]
		if t.From == r.Site {
			at := a.in(t.Asked) - a.usual
			day := int(math.Round(at + 1e-6)) // so that one which is half a day off stays on one side
			a.stayed(came, day)
			a.vote(day, 1)
			a.departures = append(a.departures, departure{t.To, faded(day), day, at - float64(day)})
		}
		came = t.Arrived()
	}
	a.stayed(came, 0)
	return a
}

func (a *attendance) stayed(since time.Time, until int) {
	if since.IsZero() {
		return
	}
	for day := max(int(math.Ceil(a.in(since)-a.usual)), -len(fading)); day < min(until, 0); day++ {
		a.vote(day, 0)
	}
}

func (a *attendance) vote(day int, left float64) {
	a.weekdays[weekday(day)].add(faded(day), left)
	a.all.add(faded(day), left)
	a.first = min(a.first, day)
}

// An expectation is what is expected of one of the days to come.
type expectation struct {
	chance float64      // that the user next leaves on this day
	ifHere float64      // and that they leave on it, if they are here as it begins
	in     float64      // how long they then have
	booked cluster.Site // where they have said that they will go
}

// expectations has today, and a whole week after it.
type expectations [daysOfWeek + 1]expectation

// expect works out the days to come. A user who is overdue is less and less expected.
func (a *attendance) expect() (days expectations) {
	here, home := 1.0, a.atHome()
	for day := range days {
		e, usually := &days[day], a.time(a.usual+float64(day)+1e-6) // so that rounding cannot take midnight back a date

		leaves := a.habit(day, usually)
		in := a.usual + float64(day)
		if b, booked := a.booking(usually); booked && home {
			e.booked = a.office(b)
			if given := b.Given.Time(); e.booked != "" && given.After(later(usually, a.since())) { // they are coming late, of which habit knows nothing
				in, leaves = a.in(given.Add(a.scale.Clock(guessedLeft))), 0.5
			}
			leaves = a.believe(b, leaves)
		}
		var toCome float64
		toCome, e.in = a.toCome(in)
		e.ifHere = leaves * toCome / (leaves*toCome + 1 - leaves)
		e.chance = here * e.ifHere
		here -= e.chance
	}
	return days
}

// habit returns the chance that the user leaves on a day. Earlier days vote, those on the same day of the week far more than the others.
// The sheet votes as if it had been the weeks before the first of them, so it is outvoted in time.
func (a *attendance) habit(day int, usually time.Time) float64 {
	v := a.weekdays[weekday(day)]
	v.days, v.left = v.days+otherDayWeight*a.all.days, v.left+otherDayWeight*a.all.left
	v.add(otherDayWeight, guessedChance)
	if c := a.Commute; c.Days != 0 && a.Site == c.Home {
		if c.LeavesHome > 0 {
			usually = usually.Add(a.scale.Clock(Day/2 - c.LeavesHome%Day)) // noon of the date that the sheet means
		}
		chance := 1 - guessedChance
		if c.Days.Has(a.scale.Weekday(usually)) {
			chance = guessedChance
		}
		v.add(sheetWeight*faded(a.first), chance)
	}
	return v.left / v.days
}

// toCome returns the share of the usual times of leaving that a day still has ahead, and how far off those are on average.
func (a *attendance) toCome(usually float64) (share, in float64) {
	if usually >= 1 {
		return 1, usually
	}
	var all float64
	count := func(weight, at float64) {
		all += weight
		weight /= 1 + math.Exp(-at*float64(Day)/float64(punctuality))
		share, in = share+weight, in+weight*max(at, 0)
	}
	count(otherDayWeight, usually)
	for _, d := range a.departures {
		count(d.weight, usually+d.at)
	}
	return share / all, in / share
}

// share returns the chance that the user goes to a site, if they leave on a day.
func (a *attendance) share(e expectation, site cluster.Site) float64 {
	if e.booked != "" {
		return truth(e.booked == site)
	}
	var v votes
	v.add(1, truth(site == a.Commute.Home || site == a.Commute.Work))
	for _, d := range a.departures {
		v.add(d.weight, truth(d.to == site))
	}
	return v.left / v.days
}

func truth(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}

// soon returns what a copy that is made now counts for: 1 if the user is sure to leave at once, and less the longer they may stay.
func (days *expectations) soon() (soon float64) {
	for _, e := range days {
		soon += e.chance * soonIn(e.in)
	}
	return soon
}

func soonIn(days float64) float64 { return math.Exp(-days * float64(Day) / float64(soonFades)) }

// likely returns the first day by which the user will have left with some chance, or else the last.
func (days *expectations) likely(chance float64) expectation {
	for _, e := range days {
		if chance -= e.chance; chance <= 0 {
			return e
		}
	}
	return days[daysOfWeek]
}

// informed reports whether the days of the week can be told apart.
func (a *attendance) informed() bool {
	return a.first <= -daysOfWeek && len(a.Uses) > 0 || a.Commute.Days != 0 || len(a.Bookings) > 0
}
