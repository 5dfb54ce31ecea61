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

	// Goes is the time from which the desktop should move there ahead of its user. It is zero if it should wait to be asked for.
	Goes time.Time

	// Sooner, unless it is zero, is when it may go instead if the way there is crowded.
	Sooner time.Time

	// Comes, unless it is zero, is when its user is expected there after it.
	Comes time.Time

	// Follows says that its user has set out, so that the move is requested at Goes however much it has to send.
	Follows bool

	// Burdens says that the desktop would go on changing there for a while, and may as well stay if the way back has no room for that.
	Burdens bool

	// Reboots says that the desktop will be restarted before it leaves, so that only its disk is worth copying.
	Reboots bool

	// Later is the share of a copy's worth that is lost because the desktop may not leave for a while, or on that day at all.
	Later float64

	// What a stay here has usually cost the link, and how long it has lasted. They are zero if there has been none.
	UsualBytes int64
	UsualStay  time.Duration

	// Missed counts the recent trips from this site that were late, and Turns those in a row since the desktop was due a turn.
	Missed, Turns int
}

// Surprises reports whether a prospect differs enough from the last to look at the desktop at once.
func (p Prospect) Surprises(last Prospect, now time.Time) bool {
	return p.Announced != last.Announced || p.Follows != last.Follows || !p.Leaves.After(now) && last.Leaves.After(now)
}

// Prospects returns where a desktop is likely to go next: the sites that an operator has announced, and then the likeliest first.
func (r *Routine) Prospects(now time.Time, scale Scale, onTime time.Duration) []Prospect {
	return r.Plan(now, scale, onTime, Situation{})
}

// Plan returns where a desktop should be copied, as Prospects does, and says whether and when it should move there ahead of its user.
// Its host asks again every ReviewEvery, and whenever the routine or the situation changes.
func (r *Routine) Plan(now time.Time, scale Scale, onTime time.Duration, s Situation) []Prospect {
	idleUntil := now
	if s.Connected {
		idleUntil = time.Time{}
	}
	user := r.User(idleUntil, scale)
	precedents, a := user.precedents(now, scale), user.attendance(now, scale)
	days := a.expect()
	like := Prospect{Later: 1 - days.soon()}
	if a.informed() {
		like.Leaves = a.time(days.likely(readyChance).in)
	} else {
		like.Leaves = user.leaves(now, scale, precedents)
	}
	like.UsualBytes, like.UsualStay = r.usualStay()
	like.Missed, like.Turns = user.missed(r.Site, onTime)
	prospects := r.destinations(like, precedents, a, &days)
	if len(prospects) == 0 && s.Neighbours.Site != "" && r.Newcomer(now, scale) {
		return []Prospect{s.Neighbours.guess(like)}
	}
	if s.Free && !s.Connected {
		r.advance(a, &days, prospects, s)
	}
	for i := range prospects {
		prospects[i].Reboots = r.rebootsBefore(prospects[i].Leaves, now, s.Booted, scale)
	}
	return prospects
}

// destinations returns a prospect like the given one for each site that habit, commute, bookings or hints point to.
func (r *Routine) destinations(like Prospect, precedents []precedent, a *attendance, days *expectations) []Prospect {
	user, now, scale := a.Routine, a.now, a.scale
	prospects := make([]Prospect, 0, mostLearned+1)
	at := func(site cluster.Site) *Prospect {
		i := slices.IndexFunc(prospects, func(p Prospect) bool { return p.Site == site })
		if i < 0 {
			like.Site = site
			i, prospects = len(prospects), append(prospects, like)
		}
		return &prospects[i]
	}
	user.vote(precedents, func(site cluster.Site, chance float64) { at(site).Chance += chance })
	slices.SortFunc(prospects, compareProspects)
	prospects = prospects[:min(len(prospects), mostLearned)]
	if r.Commute.Home != "" {
		at(r.Commute.Home).Chance = 1
		at(r.Commute.Work).Chance = 1
	}
	if booked := days.likely(readyChance).booked; booked != "" {
		for i := range prospects {
			prospects[i].Chance = min(prospects[i].Chance, unbookedChance)
		}
		at(booked).Chance = 1
	}
	near, travelled := travel.UseOf("", now, now.Add(scale.Clock(bookedAhead))), travel.Millis(user.since().UnixMilli())
	for _, b := range r.Bookings {
		if site := r.office(b); site != "" && b.From < near.Until && b.Until > near.From && max(b.From, b.Given) > travelled {
			at(site).Chance = 1
		}
	}
	if r.isAhead(user) {
		a.awaitUser(at(user.Site), days)
	}
	for _, h := range r.Hints {
		switch age := now.Sub(h.Given); {
		case !h.Passing && age < scale.Clock(announcedLife):
			p := at(h.Site)
			p.Chance, p.Announced, p.Later = 1, true, 0
		case h.Passing && age < scale.Clock(passingLife) && h.Given.After(user.since()):
			p := at(h.Site)
			p.Chance, p.Leaves, p.Later = max(p.Chance, passingChance), now, 0
		}
	}
	slices.SortFunc(prospects, compareProspects)
	return slices.DeleteFunc(prospects, func(p Prospect) bool { return p.Site == r.Site })
}

// rebootsBefore reports whether a scheduled reboot is near, and will probably come before a time.
func (r *Routine) rebootsBefore(leaves, now, booted time.Time, scale Scale) bool {
	from, until := r.Reboot.From, r.Reboot.Until
	if !until.After(now) || !booted.Before(from) || from.Sub(now) > scale.Clock(rebootNear) || r.since().After(from) || r.Came.After(from) {
		return false
	}
	return leaves.Sub(now) > (max(from.Sub(now), 0)+until.Sub(now))/2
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
func (r *Routine) missed(from cluster.Site, onTime time.Duration) (missed, turns int) {
	for i, trips := len(r.Trips)-1, 0; i >= 0 && (trips < missedAmong || missed == trips); i-- {
		t := &r.Trips[i]
		if t.From != from {
			continue
		}
		if trips++; t.Took > onTime {
			missed++
		}
		if missed == trips {
			turns = max(missed+1-turnAfter-t.Asked.Nanosecond()/1e6%turnSpread, 0)
		}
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
	votes, weight := append(make([]precedent, 0, travel.KeptUses), precedents...), 1.0
	for i := len(r.Trips) - 1; i >= 0; i-- {
		if t := &r.Trips[i]; i == len(r.Trips)-1 {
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
	var given DayTime
	switch c := r.Commute; {
	case r.Site == c.Work:
		given = c.LeavesWork
	case r.Site == c.Home && c.Days != 0:
		given = cmp.Or(c.LeavesHome, guessedStart)
	case r.Site == c.Home:
		given = c.LeavesHome
	}
	if given > 0 {
		return scale.next(given, now.Add(-scale.Clock(lateBy)))
	}
	for _, b := range r.Bookings {
		if at := b.From.Time().Add(scale.Clock(guessedStart)); r.office(b) != "" && r.atHome() && b.Until.Time().After(now) {
			return later(at, b.Given.Time())
		}
	}
	return now.Add(max(r.since().Add(scale.Clock(guessedStay)).Sub(now), scale.Clock(guessedLeft)))
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// usualStay returns the means of the stays at this site whose beginning is known.
func (r *Routine) usualStay() (bytes int64, length time.Duration) {
	var stays int64
	for i := 1; i < len(r.Trips); i++ {
		if t := &r.Trips[i]; t.From == r.Site && r.Trips[i-1].To == r.Site {
			stays, bytes, length = stays+1, bytes+t.Bytes, length+t.Asked.Sub(r.Trips[i-1].Arrived())
		}
	}
	return bytes / max(stays, 1), length / time.Duration(max(stays, 1))
}
