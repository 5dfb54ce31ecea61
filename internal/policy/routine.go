package policy

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
)

type (
	// A Trip is a move between sites that arrived.
	Trip = travel.Trip

	// A Hint says that a desktop will probably be asked to move to a site.
	Hint = travel.Hint

	// A Commute names the sites at which a desktop's user lives and works.
	Commute = travel.Commute

	// A Routine is what is known of a desktop's comings and goings.
	Routine travel.Record
)

// A Prospect is a site to which a desktop may go next.
type Prospect struct {
	Site      cluster.Site
	Chance    float64
	Announced bool      // by an operator's hint
	Leaves    time.Time // when the desktop is expected to

	// Later is the share of a copy's worth that is lost because the desktop may not leave for a while, or on that day at all.
	Later float64

	// What a stay here has usually cost the link, and how long it has lasted. They are zero if there has been none.
	UsualBytes int64
	UsualStay  time.Duration

	// Missed counts the trips from this site that have been late in a row, and Turns those since the desktop was due a turn.
	Missed, Turns int
}

// Surprises reports whether a prospect differs enough from the last to look at the desktop at once.
func (p Prospect) Surprises(last Prospect, now time.Time) bool {
	return p.Announced != last.Announced || !p.Leaves.After(now) && last.Leaves.After(now)
}

// Prospects returns where a desktop is likely to go next: the sites that an operator has announced, and then the likeliest first.
func (r *Routine) Prospects(now time.Time, scale Scale, onTime time.Duration) []Prospect {
	precedents := r.precedents(now, scale)
	like := Prospect{Leaves: r.leaves(now, scale, precedents), Later: 1 - r.attendance(now, scale).soon()}
	like.UsualBytes, like.UsualStay = r.usualStay()
	like.Missed, like.Turns = r.missed(onTime)
	var prospects []Prospect
	at := func(site cluster.Site) *Prospect {
		i := slices.IndexFunc(prospects, func(p Prospect) bool { return p.Site == site })
		if i < 0 {
			like.Site = site
			i, prospects = len(prospects), append(prospects, like)
		}
		return &prospects[i]
	}
	r.vote(precedents, func(site cluster.Site, chance float64) { at(site).Chance += chance })
	slices.SortFunc(prospects, compareProspects)
	prospects = slices.DeleteFunc(prospects[:min(len(prospects), mostLearned)], func(p Prospect) bool { return p.Chance < leastChance })
	if r.Commute.Home != "" {
		at(r.Commute.Home).Chance = 1 // before the next call can move the slice
		at(r.Commute.Work).Chance = 1
	}
	for _, h := range r.Hints {
		switch age := now.Sub(h.Given); {
		case !h.Passing && age < scale.Clock(announcedLife):
			p := at(h.Site)
			p.Chance, p.Announced, p.Later = 1, true, 0
		case h.Passing && age < scale.Clock(passingLife) && h.Given.After(r.since()):
			p := at(h.Site)
			p.Chance, p.Leaves, p.Later = max(p.Chance, passingChance), now, 0
		}
	}
	slices.SortFunc(prospects, compareProspects)
	return slices.DeleteFunc(prospects, func(p Prospect) bool { return p.Site == r.Site })
}

func compareProspects(a, b Prospect) int {
	order := func(p Prospect) float64 {
		if p.Announced {
			return math.Inf(1)
		}
		return p.Chance
	}
	return cmp.Or(cmp.Compare(order(b), order(a)), cmp.Compare(a.Site, b.Site))
}

// missed returns a Prospect's Missed and Turns. The milliseconds of the first late request draw the day of the turn.
func (r *Routine) missed(onTime time.Duration) (missed, turns int) {
	for _, t := range slices.Backward(r.Trips) {
		if t.From != r.Site {
			continue
		}
		if t.Took <= onTime {
			break
		}
		missed++
		turns = max(missed+1-turnAfter-t.Asked.Nanosecond()/1e6%turnSpread, 0)
	}
	return missed, turns
}

// since returns when the desktop arrived, or zero if it has never moved.
func (r *Routine) since() time.Time {
	if len(r.Trips) == 0 {
		return time.Time{}
	}
	return r.Trips[len(r.Trips)-1].Arrived()
}

// vote shares out the chances. Each earlier trip out of this site votes for where it led, recent ones
// the most, the last trip votes for going back, and each precedent votes again with its weight.
func (r *Routine) vote(precedents []precedent, add func(cluster.Site, float64)) {
	votes, weight := slices.Clone(precedents), 1.0
	for i, t := range slices.Backward(r.Trips) {
		if i == len(r.Trips)-1 {
			votes = append(votes, precedent{to: t.From, weight: goingBack})
		} else if t.From == r.Site {
			votes, weight = append(votes, precedent{to: t.To, weight: weight}), weight*tripFading
		}
	}
	total := weightOf(votes)
	for _, v := range votes {
		add(v.to, v.weight/total)
	}
}

// A precedent is what the desktop did next, when it was here at this time on an earlier day.
type precedent struct {
	to     cluster.Site
	after  time.Duration // negative if it had just left
	weight float64
}

func weightOf(precedents []precedent) (total float64) {
	for _, p := range precedents {
		total += p.weight
	}
	return total
}

// precedents looks at the same time on each day of the last week, and on this day of the week before that.
// That needs no time zone and no calendar: a weekend is whatever this user did a week ago.
func (r *Routine) precedents(now time.Time, scale Scale) []precedent {
	ago, late := [...]DayTime{1, 2, 3, 4, 5, 6, 7, 14}, scale.Clock(lateBy)
	found := make([]precedent, 0, len(ago))
	for _, days := range ago {
		then := now.Add(-scale.Clock(days * Day))
		from, until := then.Add(-late), then.Add(late)
		i := sort.Search(len(r.Trips), func(i int) bool { return !r.Trips[i].Asked.Before(from) })
		for i < len(r.Trips) && r.Trips[i].From != r.Site && r.Trips[i].Asked.Before(until) {
			i++ // it had just come, or was about to
		}
		if i == len(r.Trips) || r.Trips[i].From != r.Site || i == 0 && r.Trips[0].Asked.Sub(then) > scale.Clock(Day) {
			continue
		}
		p := precedent{to: r.Trips[i].To, after: r.Trips[i].Asked.Sub(then), weight: 1}
		if days%7 == 0 {
			p.weight = weekdayWeight
		}
		found = append(found, p)
	}
	return found
}

// leaves returns when to have the standby ready. That is somewhat before the usual time, since too late costs more than too early.
// A guess counts as one more precedent, so that a single odd day is not believed.
func (r *Routine) leaves(now time.Time, scale Scale, precedents []precedent) time.Time {
	guess := r.guess(now, scale)
	if len(precedents) == 0 {
		return guess
	}
	precedents = append(slices.Clip(precedents), precedent{after: guess.Sub(now), weight: 1})
	slices.SortFunc(precedents, func(a, b precedent) int { return cmp.Compare(a.after, b.after) })
	left := weightOf(precedents) * earlyShare
	i := slices.IndexFunc(precedents, func(p precedent) bool {
		left -= p.weight
		return left < 0
	})
	return now.Add(max(precedents[i].after, 0))
}

// guess returns when the desktop is expected to leave, if its trips are left aside.
func (r *Routine) guess(now time.Time, scale Scale) time.Time {
	given := map[cluster.Site]DayTime{r.Commute.Home: r.Commute.LeavesHome, r.Commute.Work: r.Commute.LeavesWork}[r.Site]
	if given > 0 {
		day := scale.Clock(Day)
		early := now.Add(-scale.Clock(lateBy))
		return early.Add(((scale.Clock(given)-time.Duration(early.UnixNano()))%day + day) % day)
	}
	return now.Add(max(r.since().Add(scale.Clock(guessedStay)).Sub(now), scale.Clock(guessedLeft)))
}

// usualStay returns the means of the stays at this site whose beginning is known.
func (r *Routine) usualStay() (bytes int64, length time.Duration) {
	var stays int64
	for i := 1; i < len(r.Trips); i++ {
		if t := &r.Trips[i]; t.From == r.Site {
			stays, bytes, length = stays+1, bytes+t.Bytes, length+t.Asked.Sub(r.Trips[i-1].Arrived())
		}
	}
	return bytes / max(stays, 1), length / time.Duration(max(stays, 1))
}
