package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
)

// A Situation is what a desktop's host knows of it now, besides its Routine.
type Situation struct {
	// Free says that it may move ahead of its user: its site allows that, it runs, it is not pinned, and a move would break no connection of its own.
	Free bool

	Connected bool           // its user is, from anywhere
	Asleep    bool           // so that none of it changes
	Declined  []cluster.Site // that have refused or failed a move ahead, within AheadDeclinedFor
	Booted    time.Time      // when its memory began, or zero if that was before it came to this host

	Neighbours Neighbours // which matter only to a Newcomer
}

// advance gives a time to the one prospect, if any, to which an idle desktop should move ahead.
//
// Each half of the day fills one direction of an office's link. A desktop that goes there for the night has its changes copied outwards instead,
// and leaves the morning to those whom nobody expected. One whose user has not come goes back.
func (r *Routine) advance(a *attendance, days *expectations, prospects []Prospect, s Situation) {
	ahead := r.isAhead(a.Routine)
	if len(prospects) == 0 || a.Site != r.Site && !ahead || !r.showsRests() || r.follow(a, prospects, s) {
		return
	}
	next, daysOff := a.next(days)
	if len(a.departures) < leastHabit && next.booked == "" && (a.Commute.Days == 0 || !a.atHome()) {
		next.chance = 0 // it is a mere guess
	}
	chance := func(site cluster.Site) float64 { return next.chance * a.share(next, site) }
	if ahead && chance(r.Site) >= backChance {
		return
	}
	quietSince := later(a.lastUsed(), r.Came)
	goes := quietSince.Add(a.scale.Clock(SilentFor))
	var sooner, comes time.Time
	i := slices.IndexFunc(prospects, func(p Prospect) bool { return p.Site != a.Site && chance(p.Site) >= aheadChance })
	if i >= 0 {
		lead, leaves := a.lead(), a.time(next.in-float64(daysOff))
		usually := min(lead, a.scale.Clock(aheadBy))
		rested := later(goes, quietSince.Add(usually/restPart))
		if goes, comes = later(rested, leaves.Add(-usually)), a.time(next.in); !s.Asleep {
			sooner = later(rested, leaves.Add(-lead))
		}
	} else if ahead {
		i = slices.IndexFunc(prospects, func(p Prospect) bool { return p.Site == a.Site })
	}
	if i < 0 || slices.Contains(s.Declined, prospects[i].Site) || prospects[0].Announced && !prospects[i].Announced {
		return
	}
	p := &prospects[i]
	p.Chance, p.Goes, p.Sooner, p.Comes = 1, later(goes, a.now), sooner, comes
	p.Leaves, p.Burdens = p.Goes, p.Site != a.Site && (!s.Asleep || r.Reboot.Until.After(a.now))
}

// isAhead reports whether the desktop is away from its user, who has not wanted it since: it went ahead, or was left at work.
func (r *Routine) isAhead(user *Routine) bool {
	return user.Site != r.Site && (!r.Came.IsZero() || r.Uses[len(r.Uses)-1].Site == r.Site)
}

// Unclaimed reports whether the desktop went ahead, and its user has not come to it. At home that says nothing, since they may have come and not connected.
func (r *Routine) Unclaimed() bool {
	return !r.Came.IsZero() && r.Site != r.homeSite() && !slices.ContainsFunc(r.Uses, func(u travel.Use) bool { return u.Site == r.Site && u.Until.Time().After(r.Came) })
}

// showsRests reports whether the desktop can be known to be idle. One that has only ever been moved may be in use in ways that its host does not see.
func (r *Routine) showsRests() bool {
	return r.Commute.Days != 0 || len(r.Bookings) > 0 || slices.ContainsFunc(r.Uses, func(u travel.Use) bool { return u.Until > u.From })
}

// lastUsed returns when the desktop was last used, or asked for.
func (r *Routine) lastUsed() time.Time {
	if n := len(r.Uses); n > 0 && r.Uses[n-1].Until.Time().After(r.since()) {
		return r.Uses[n-1].Until.Time()
	}
	return r.since()
}

// next returns the user's next working day, and how many days off come before it.
func (a *attendance) next(days *expectations) (e expectation, off int) {
	day := 0
	if days[1].in < 1 && days[0].chance < backChance {
		day = 1
	}
	for ; day < daysOfWeek && days[day].chance < backChance && a.dayOff(day); day++ {
		off++
	}
	e = days[day]
	e.chance = e.ifHere
	return e, off
}

// dayOff reports whether the desktop has been left alone on a day of the week, in each week whose uses are known.
func (a *attendance) dayOff(day int) (off bool) {
	for begins := a.usual + float64(day-daysOfWeek) - 0.25; len(a.Uses) > 0; begins -= daysOfWeek {
		then := travel.UseOf("", a.time(begins), a.time(begins+1))
		i, _ := slices.BinarySearchFunc(a.Uses, then.Until, func(u travel.Use, t travel.Millis) int { return cmp.Compare(u.From, t) })
		if i == 0 || begins < -float64(habitFades/Day) {
			break
		}
		if off = a.Uses[i-1].Until < then.From; !off {
			break
		}
	}
	return off
}

// lead returns how long before its user a desktop may leave: for as long as it has nearly always been idle before they left.
// So it waits for somebody who reads their mail at breakfast.
func (a *attendance) lead() time.Duration {
	idle := make([]time.Duration, 0, travel.KeptUses)
	for i := 1; i < len(a.Uses); i++ {
		if last, next := &a.Uses[i-1], &a.Uses[i]; last.Site == a.Site && next.Site != a.Site {
			idle = append(idle, time.Duration(max(next.From-last.Until, 0))*time.Millisecond)
		}
	}
	most := a.scale.Clock(relievingBy)
	switch slices.Sort(idle); {
	case len(idle) > 0:
		return min(idle[len(idle)/3], most)
	case a.atHome():
		return most
	}
	return 0
}

// awaitUser describes the way back, for a desktop that has gone ahead. It will be wanted there as the day begins if the guess was wrong, and else as the day ends.
func (a *attendance) awaitUser(p *Prospect, days *expectations) {
	next, _ := a.next(days)
	p.Chance, p.Leaves = 1, a.time(next.in)
	p.Later = 1 - soonIn(next.in)*(1-next.chance*(1-rightWorth))
}

// GoesAhead reports whether to request the move now, given the bytes that the standby lacked at the latest look.
// Its sender asks after each look and each refresh. The bulk goes as a copy ahead, so the move itself is an ordinary short one, unless it Follows.
// Cancel it if the user connects, or if Plan no longer gives the site a Goes.
func (p Prospect) GoesAhead(now time.Time, lacking, memory int64) bool {
	return !p.Goes.IsZero() && !p.Goes.After(now) && (p.Follows || lacking <= max(memory/aheadLackPart, leastRefresh))
}

// RoomAhead reports whether a site may take a desktop that nobody has asked for, if so much of its room would then be free.
func RoomAhead(free, total int64) bool { return free >= total/keptRoomPart }

// Weekday returns the day of the week in UTC. Days that are sped up are counted from the Unix epoch too.
func (s Scale) Weekday(t time.Time) time.Weekday {
	return (time.Thursday + time.Weekday(time.Duration(t.UnixNano())/s.Clock(Day))) % daysOfWeek
}
