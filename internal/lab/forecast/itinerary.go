package forecast

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/day"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	week = 7 * policy.Day

	// A user leaves at any time within half of this of the usual one.
	spread = policy.Hour

	// A user who is still at a site this long after the usual time is not leaving it today.
	overdue = 3 * policy.Hour

	// A commute that gives no times is taken to have these, on this machine's clock.
	leavesHome, leavesWork = 8 * time.Hour, 17 * time.Hour

	// A supposed patch is installed in these hours, on this machine's clock.
	patchesFrom, patchesOver = time.Hour, 6 * policy.Hour

	// A user with this chance of coming has never been seen to stay away, and is counted on.
	certain = 0.9

	// A user with no habit at a site goes back after a working day.
	visit = 9 * policy.Hour
)

// An itinerary works out the trips that are expected of one desktop.
type itinerary struct {
	day.Cluster
	routine policy.Routine // its user's
	random  *rand.Rand
}

// outings draws a user's trips from home in the next week, each by its chance.
// It returns no home if nothing is known of their weekdays.
func (it itinerary) outings() (home cluster.Site, trips []policy.Expected) {
	r := it.routine
	if r.Commute.Days == 0 && len(r.Bookings) == 0 && !it.weekly() {
		return "", nil
	}
	week := r.Week(it.Now, it.Scale)
	if home = r.Commute.Home; home == "" && len(week) > 0 {
		home = week[len(week)-1].From
	}
	return home, slices.DeleteFunc(week, func(e policy.Expected) bool {
		return e.From != home || e.Chance < certain && it.random.Float64() >= e.Chance
	})
}

func (it itinerary) weekly() bool {
	return len(it.routine.Trips) > 0 && it.Now.Sub(it.routine.Trips[0].Asked) > it.Scale.Clock(week-policy.Day/2)
}

// legs begins with the move in flight, if there is one. A pinned desktop makes no other.
func (it itinerary) legs(movingTo cluster.Site, pinned bool) (legs []day.Leg) {
	at, earliest := it.routine.Site, it.Now.Add(-it.Scale.Clock(overdue))
	if _, ok := it.Sites[movingTo]; ok {
		legs, at, earliest = append(legs, day.Leg{To: movingTo, Asked: it.Now}), movingTo, it.Now
	}
	home, outings := it.outings()
	for !pinned {
		to, usual := it.next(at, earliest, len(legs) == 0)
		if i := slices.IndexFunc(outings, func(e policy.Expected) bool { return e.At.After(earliest) }); at == home && (len(legs) > 0 || !it.announced()) {
			if to = ""; i >= 0 {
				to, usual = outings[i].To, outings[i].At
			}
		} else if home != "" && at != home && len(legs) > 0 {
			to, usual = home, it.homecoming(earliest, to, usual)
		}
		if to == "" || !usual.Before(it.Until) {
			break
		}
		// Nobody leaves before now or before arriving, so those who are overdue leave within the spread.
		first := usual.Add(-it.Scale.Clock(spread) / 2)
		if first.Before(it.Now) {
			first = it.Now
		}
		if n := len(legs); n > 0 && first.Before(legs[n-1].Asked.Add(it.Due)) {
			first = legs[n-1].Asked.Add(it.Due)
		}
		asked := first.Add(time.Duration(it.random.Float64() * float64(it.Scale.Clock(spread))))
		if !asked.Before(it.Until) {
			break
		}
		legs, at, earliest = append(legs, day.Leg{To: to, Asked: asked, Homewards: to == cmp.Or(home, it.routine.Commute.Home)}), to, usual
	}
	return legs
}

func (it itinerary) announced() bool {
	return slices.ContainsFunc(it.routine.Prospects(it.Now, it.Scale, it.Due), func(p policy.Prospect) bool { return p.Announced })
}

// homecoming returns when a user who has come to work leaves it: within a day, at the time of their next usual trip if there is one.
func (it itinerary) homecoming(came time.Time, to cluster.Site, usual time.Time) time.Time {
	if to == "" {
		return came.Add(it.Scale.Clock(visit))
	}
	return came.Add(usual.Sub(came) % it.Scale.Clock(policy.Day))
}

// next returns the first trip out of a site that is usual after a time, if there is one.
func (it itinerary) next(at cluster.Site, after time.Time, first bool) (to cluster.Site, when time.Time) {
	r := it.routine
	to, when, weekly := it.habit(at, after)
	if to == "" && !weekly && r.Commute.Home != r.Commute.Work {
		to, when = it.commute(at, after)
	}
	if !first {
		return to, when
	}
	if n := len(r.Trips); to == "" && n > 0 && it.Now.Sub(r.Trips[n-1].Asked) < it.Scale.Clock(policy.Day) {
		to, when = r.Trips[n-1].From, r.Trips[n-1].Asked.Add(it.Scale.Clock(visit))
	}
	prospects := r.Prospects(it.Now, it.Scale, it.Due)
	if i := slices.IndexFunc(prospects, func(p policy.Prospect) bool { return p.Announced }); i >= 0 {
		to, when = prospects[i].Site, cmp.Or(when, prospects[i].Leaves)
	}
	if to == at {
		return "", when
	}
	return to, when
}

// habit repeats the trips of the last week, or if the routine is younger than that, those of the last day on which there were any.
func (it itinerary) habit(at cluster.Site, after time.Time) (to cluster.Site, when time.Time, weekly bool) {
	trips := it.routine.Trips
	if len(trips) == 0 {
		return "", when, false
	}
	period, end := it.Scale.Clock(policy.Day), trips[len(trips)-1].Asked
	if weekly = it.weekly(); weekly {
		period, end = it.Scale.Clock(week), it.Now
	}
	for _, t := range trips {
		if t.From != at || end.Sub(t.Asked) > period+it.Scale.Clock(overdue) {
			continue
		}
		again := t.Asked.Add(period * max(after.Sub(t.Asked)/period+1, 1))
		if to == "" || again.Before(when) {
			to, when = t.To, again
		}
	}
	return to, when, weekly
}

// commute returns the next trip of the commute that an operator has given. From any site but home, that leads home.
func (it itinerary) commute(at cluster.Site, after time.Time) (cluster.Site, time.Time) {
	c := it.routine.Commute
	to, given, usual := c.Home, c.LeavesWork, leavesWork
	if at == c.Home {
		to, given, usual = c.Work, c.LeavesHome, leavesHome
	}
	return to, nextAt(it.Cluster, after, cmp.Or(given, local(it.Now, usual)))
}

// local returns the time since midnight in UTC at which this machine's clock shows the given one.
func local(now time.Time, sinceMidnight time.Duration) policy.DayTime {
	_, zone := now.Local().Zone()
	return policy.DayTime(sinceMidnight - time.Duration(zone)*time.Second)
}

// nextAt returns the first moment after the given one at a time of day.
func nextAt(c day.Cluster, after time.Time, at policy.DayTime) time.Time {
	sinceMidnight, period := c.Scale.Clock(at), c.Scale.Clock(policy.Day)
	return after.Add(period - ((time.Duration(after.UnixNano())-sinceMidnight)%period+period)%period)
}
