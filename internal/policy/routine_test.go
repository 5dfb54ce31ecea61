package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
)

const day = 24 * time.Hour

// monday is at midnight.
var monday = morning.Truncate(day)

func (r *Routine) travel(to cluster.Site, at time.Time) {
	r.Trips, r.Site = travel.WithTrip(r.Trips, Trip{From: r.Site, To: to, Asked: at, Took: time.Minute, Bytes: 400 * mib}, 0), to
}

// commuted returns a user who works from 8 to 17 on weekdays and goes to a club on Saturdays at 10, from monday until a time.
func commuted(until time.Time) *Routine {
	r := &Routine{Site: "home"}
	for midnight := monday; midnight.Before(until); midnight = midnight.Add(day) {
		trips := map[time.Weekday][2]time.Duration{time.Saturday: {10, 12}, time.Sunday: {}}
		hours, weekend := trips[midnight.Weekday()]
		to := []cluster.Site{"club", "home"}
		if !weekend {
			hours, to[0] = [2]time.Duration{8, 17}, "work"
		}
		for i, hour := range hours {
			if at := midnight.Add(hour * time.Hour); hour > 0 && at.Before(until) {
				r.travel(to[i], at)
			}
		}
	}
	return r
}

func (r *Routine) likely(now time.Time) (sites []cluster.Site) {
	for _, p := range r.Prospects(now, 1, usual.OnTime) {
		sites = append(sites, p.Site)
	}
	return sites
}

func TestAUsersWeekIsLearnt(t *testing.T) {
	third := monday.Add(14 * day)
	for _, c := range []struct {
		name        string
		now, leaves time.Duration
		to          cluster.Site
	}{
		{"Tuesday night", day + 22*time.Hour, 2*day + 8*time.Hour, "work"},
		{"Wednesday at work", 2*day + 11*time.Hour, 2*day + 17*time.Hour, "home"},
		{"Friday night", 4*day + 22*time.Hour, 5*day + 10*time.Hour, "club"},
		{"Saturday night", 5*day + 22*time.Hour, 7*day + 8*time.Hour, "work"},
	} {
		now := third.Add(c.now)
		p := commuted(now).Prospects(now, 1, usual.OnTime)[0]
		require.Equal(t, c.to, p.Site, c.name)
		require.Equal(t, third.Add(c.leaves), p.Leaves, c.name)
		require.EqualValues(t, 400*mib, p.UsualBytes, c.name)
	}
	second := monday.Add(day + 11*time.Hour)
	require.Equal(t, second.Add(6*time.Hour), commuted(second).Prospects(second, 1, usual.OnTime)[0].Leaves, "one day is enough")
}

func TestAUserWhoIsLateIsStillExpected(t *testing.T) {
	usually := monday.Add(3*day + 8*time.Hour)
	r := commuted(usually)
	now := usually.Add(time.Hour)
	require.Equal(t, now, r.Prospects(now, 1, usual.OnTime)[0].Leaves)
	now = usually.Add(12 * time.Hour)
	require.Equal(t, usually.Add(day), r.Prospects(now, 1, usual.OnTime)[0].Leaves, "they have taken the day off")
}

func TestOneLongStayIsNotBelievedAndTwoAre(t *testing.T) {
	for nights, hours := range map[time.Duration]time.Duration{1: 7, 2: 10} {
		now := monday.Add(nights*day - 2*time.Hour) // home since 17
		r := commuted(now)
		require.Equal(t, now.Add(hours*time.Hour+time.Minute).Truncate(time.Hour), r.Prospects(now, 1, usual.OnTime)[0].Leaves.Truncate(time.Hour))
	}
}

func TestUsersWhoWereLateTogetherHaveTheirTurnsOnDifferentDays(t *testing.T) {
	const users = 100
	turns := map[time.Duration]int{}
	for user := range time.Duration(users) {
		r := &Routine{Site: "work"}
		for days := time.Duration(1); days < 20; days++ {
			evening := monday.Add(days*day + user*7*time.Millisecond)
			r.travel("home", evening)
			r.Trips[len(r.Trips)-1].Took = time.Hour
			r.travel("work", evening.Add(12*time.Hour))
			if p := r.Prospects(evening.Add(13*time.Hour), 1, usual.OnTime)[0]; p.Turns > 0 {
				require.EqualValues(t, days, p.Missed)
				turns[days]++
				break
			}
		}
	}
	require.Equal(t, map[time.Duration]int{5: 20, 6: 20, 7: 20, 8: 20, 9: 20}, turns)
}

func TestACommutesTimesServeUntilTripsHaveShownOthers(t *testing.T) {
	commute := Commute{Home: "home", Work: "work", LeavesHome: 6 * Hour}
	fresh := &Routine{Site: "home", Commute: commute}
	got := fresh.Prospects(monday.Add(20*time.Hour), 1, usual.OnTime)
	require.Equal(t, []Prospect{{Site: "work", Chance: 1, Leaves: monday.Add(day + 6*time.Hour), Later: got[0].Later}}, got)
	require.InDelta(t, 0.38, got[0].Later, 0.01, "it is expected in ten hours")

	now := monday.Add(2*day + 20*time.Hour)
	known := commuted(now)
	known.Commute = commute
	require.Equal(t, now.Add(12*time.Hour), known.Prospects(now, 1, usual.OnTime)[0].Leaves)
}

func TestAPassingHintIsWorthLittleAndEndsWhenItsUserHasSettled(t *testing.T) {
	now := monday.Add(2*day + 8*time.Hour - time.Minute)
	r := commuted(now)
	r.Hints = travel.WithHint(r.Hints, Hint{Site: "bridge", Given: now, Passing: true})
	require.Equal(t, []cluster.Site{"work", "bridge"}, r.likely(now))
	require.Less(t, r.Prospects(now, 1, usual.OnTime)[1].Chance, usefulChance)
	require.Equal(t, []cluster.Site{"work"}, r.likely(now.Add(time.Hour)))
	r.travel("work", now.Add(time.Minute))
	require.Equal(t, []cluster.Site{"home"}, r.likely(now.Add(3*time.Minute)))
}

func TestAnAnnouncedVisitOutlastsTheEveningsTripAndPassingHints(t *testing.T) {
	now := monday.Add(15 * time.Hour)
	r := commuted(now)
	r.Hints = travel.WithHint(r.Hints, Hint{Site: "branch", Given: now})
	for _, site := range []cluster.Site{"a", "b", "branch", "c", "d", "e"} {
		r.Hints = travel.WithHint(r.Hints, Hint{Site: site, Given: now.Add(time.Hour), Passing: true})
	}
	r.travel("home", now.Add(2*time.Hour))
	require.Equal(t, []cluster.Site{"branch", "work"}, r.likely(monday.Add(day+9*time.Hour)))
	require.Equal(t, []cluster.Site{"work"}, r.likely(now.Add(day)))
}

func TestProspectsAreFewDistinctAndScaleWithTheDay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const scale = 32
		sites := rapid.SampledFrom([]cluster.Site{"a", "b", "c", "d", "e"})
		slow, fast, since := &Routine{Site: "a"}, &Routine{Site: "a"}, time.Duration(0)
		for _, to := range rapid.SliceOfN(sites, 0, 2*travel.KeptTrips).Draw(t, "route") {
			if since += time.Duration(rapid.IntRange(1, 40).Draw(t, "hours")) * time.Hour; to != slow.Site {
				slow.travel(to, monday.Add(since))
				fast.travel(to, monday.Add(since/scale))
				fast.Trips[len(fast.Trips)-1].Took /= scale
			}
		}
		since += time.Hour
		got, scaled := slow.Prospects(monday.Add(since), 1, usual.OnTime), fast.Prospects(monday.Add(since/scale), scale, usual.OnTime/scale)
		require.LessOrEqual(t, len(got), mostLearned)
		require.Len(t, scaled, len(got))
		seen, chances := map[cluster.Site]bool{slow.Site: true}, 0.0
		for i, p := range got {
			require.False(t, seen[p.Site])
			seen[p.Site], chances = true, chances+p.Chance
			require.Equal(t, p.Site, scaled[i].Site)
			require.Equal(t, p.Leaves.Sub(monday)/scale, scaled[i].Leaves.Sub(monday))
			require.InDelta(t, p.Later, scaled[i].Later, 1e-6)
		}
		require.LessOrEqual(t, chances, 1+1e-9)
	})
}

func TestADesktopThatWasMadeAtWorkIsExpectedHome(t *testing.T) {
	r := commuting()
	r.Site = "work"
	require.InDelta(t, 1, r.Prospects(monday, 1, usual.OnTime)[0].Chance, 0)
}
