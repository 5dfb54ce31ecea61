package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// followsAfter returns for how long the desktop waits, once its user has disconnected at an hour of a day at work.
func (r *Routine) followsAfter(t *testing.T, day int, hour float64) time.Duration {
	t.Helper()
	left := on(day, hour)
	p := r.use("work", on(day, 8), left).Plan(left, 1, usual.OnTime, free)[0]
	require.True(t, p.Site == "home" && p.Follows, "%+v", p)
	require.True(t, p.GoesAhead(p.Goes, 1<<40, mib), "it goes however much there is to send")
	return p.Goes.Sub(left)
}

func regular() *Routine { return commuting().works(0, 21, 0, 1, 2, 3, 4) }

func TestLeavingIsToldFromABreakByItsTime(t *testing.T) {
	for hour, within := range map[float64][2]time.Duration{
		10: {4 * time.Hour, 5 * time.Hour}, 12.5: {3 * time.Hour, 5 * time.Hour}, 15.5: {30 * time.Minute, 2 * time.Hour},
		16.75: {time.Minute, time.Minute}, 17: {time.Minute, time.Minute}, 19: {time.Minute, time.Minute},
	} {
		wait := regular().followsAfter(t, 21, hour)
		require.True(t, wait >= within[0] && wait <= within[1], "at %v it waits for %v", hour, wait)
	}
}

func TestTheSheetSaysWhenAUserLeavesUntilThatHasBeenSeen(t *testing.T) {
	r := commuting()
	r.Commute.LeavesWork = 13 * Hour
	require.Equal(t, time.Minute, r.followsAfter(t, 0, 13))
	require.Greater(t, commuting().followsAfter(t, 0, 13), 30*time.Minute)
}

func TestLongBreaksMakeADesktopWaitLonger(t *testing.T) {
	split := commuting()
	for d := range 5 {
		split.use("work", on(d, 8), on(d, 11)).use("work", on(d, 14), on(d, 17)).use("home", on(d, 17), on(d, 17))
	}
	require.Greater(t, split.followsAfter(t, 7, 16), 3*commuting().works(0, 5, 0, 1, 2, 3, 4).followsAfter(t, 7, 16))
}

func TestTheHourOfLeavingIsStillLearnedWhenNobodyHasToAsk(t *testing.T) {
	r := regular()
	for d := 21; d < 31; d++ {
		if d%daysOfWeek < 5 {
			require.NotEmpty(t, r.use("work", on(d, 8), on(d, 14)).idle(on(d, 14), on(d, 19.5)))
			require.EqualValues(t, "home", r.Site, "it has not gone back to a user who has left")
			require.False(t, r.Unclaimed())
		}
	}
	require.Less(t, r.followsAfter(t, 31, 14), 10*time.Minute)
}

func TestADesktopDoesNotFollowAUserWhoNeverWantsItAtHome(t *testing.T) {
	r := commuting()
	for d := range homelessUses {
		r.use("work", on(d, 8), on(d, 17))
	}
	require.Empty(t, r.goes(on(homelessUses-1, 18), free))
}

func TestOnlyAFirstVisitIsFollowedWithNoCommute(t *testing.T) {
	r := (&Routine{Site: "home"}).use("work", on(0, 8), on(0, 18))
	require.Empty(t, r.goes(on(0, 18), free))
	require.EqualValues(t, "home", r.goes(on(0, 18.5), free))
	require.Empty(t, r.use("work", on(1, 8), on(1, 18)).goes(on(1, 18.5), free), "its user may have moved house")
}

func TestAMoveAheadWaitsForMovesAndGoesBeforeCopies(t *testing.T) {
	const gib = 1 << 30
	first := func(needs ...Need) int {
		s := Schedule{Reliable: true}
		for i, n := range needs {
			s.Take(1, Demand{Flow: FlowID{"a/1", uint64(i)}, Peer: "b", Seq: 1, Need: n, Limit: unlimited})
		}
		return int(slices.MaxFunc(s.Plan(1, usual), func(a, b Grant) int { return int(a.Rate - b.Rate) }).Flow.Number)
	}
	follows := Need{Class: MoveClass, Bytes: gib, Unasked: true}
	require.Equal(t, 1, first(follows, Need{Class: MoveClass, Bytes: 2 * gib}))
	require.Equal(t, 0, first(follows, Need{Class: AheadClass, Bytes: gib, Worth: 1}))
	require.Equal(t, 1, first(follows, Need{Class: AheadClass, Bytes: 100 * gib, Worth: 1}), "it would make many others late")
}

func TestADesktopBurdensNoWayBackThatIsWorseOff(t *testing.T) {
	// pressure is that of a link that has had a backlog for a day, and then none for some days.
	pressure := func(mbit int64, backlog time.Duration, days int) time.Duration {
		link, s, now := usual, Schedule{Reliable: true}, clock.Time(time.Hour)
		link.Rate = mbit * Mbit
		s.Take(now, Demand{Seq: 1, Need: Need{Class: AheadClass, Bytes: carried(link.Goodput(), backlog)}})
		for hour := range 24 * (1 + days) {
			if hour == 24 {
				s.Take(now, Demand{Seq: 2, Done: true})
			}
			now = now.Add(time.Hour)
			s.Plan(now, link)
		}
		return s.Pressure()
	}
	idle, night := pressure(100, 0, 0), on(21, 23.5)
	for name, c := range map[string]struct {
		there, back time.Duration
		asleep      bool
		goes        bool
	}{
		"both idle":              {idle, idle, false, true},
		"both behind":            {pressure(100, 3*time.Hour, 0), pressure(100, time.Hour, 0), false, true},
		"the way back is behind": {idle, pressure(100, time.Hour, 0), false, false},
		"it was yesterday":       {idle, pressure(100, time.Hour, 1), false, false},
		"it was weeks ago":       {idle, pressure(100, time.Hour, 14), false, true},
		"it is narrow":           {idle, pressure(20, 0, 0), false, false},
		"nothing changes":        {idle, pressure(20, time.Hour, 0), true, true},
	} {
		r := Refresh{Memory: mib}
		r.Heard(Status{Known: true, Pressure: c.there, Usual: c.there, Back: c.back})
		r.Heard(Status{})
		p := commuting().works(0, 22, 1).Plan(night, 1, usual.OnTime, Situation{Free: true, Asleep: c.asleep})[0]
		require.Equal(t, c.goes, r.GoesAhead(night, p, 0), name)
	}
}

func TestADesktopGoesSoonerToRelieveACrowdedWayThere(t *testing.T) {
	evening := on(21, 20.5)
	p := commuting().works(0, 22, 1).Plan(evening, 1, usual.OnTime, free)[0]
	for pressure, goes := range map[time.Duration]bool{10 * time.Minute: false, 3 * time.Hour: true} {
		r := Refresh{Memory: mib}
		r.Heard(Status{Known: true, Pressure: 3 * time.Hour, Usual: pressure, Back: time.Minute})
		require.Equal(t, goes, r.GoesAhead(evening, p, 0), "usually %v behind", pressure)
	}
}

func TestADesktopWaitsTheLessAtWorkTheBusierItsWayBackIs(t *testing.T) {
	for name, c := range map[string]struct {
		back, usual time.Duration
		asleep      bool
		hour        float64 // at which it goes, for a user who comes at 8
	}{
		"idle":                  {back: time.Minute},
		"busy":                  {back: 10 * time.Minute, hour: 5.5},
		"busier":                {back: 25 * time.Minute, hour: 7},
		"nothing changes":       {back: 25 * time.Minute, asleep: true},
		"it relieves the other": {back: 25 * time.Minute, usual: 3 * time.Hour},
	} {
		r, routine := Refresh{Memory: mib}, commuting().works(0, 22, 1)
		r.Heard(Status{Known: true, Pressure: 3 * time.Hour, Usual: c.usual, Back: c.back})
		for hour := 0.25; hour < 7.5; hour += 0.5 {
			now := on(22, hour)
			p := routine.Plan(now, 1, usual.OnTime, Situation{Free: true, Asleep: c.asleep})[0]
			require.Equal(t, hour > c.hour, r.GoesAhead(now, p, 0), "%s, at %v", name, hour)
		}
	}
}

func TestANewcomerIsCopiedToWhereMostNeighboursWork(t *testing.T) {
	of := func(commuters, others int) Neighbours {
		return NeighboursOf("home", slices.Values(append(slices.Repeat([]Commute{{Home: "home", Work: "work"}}, commuters), make([]Commute, others)...)))
	}
	require.Equal(t, Neighbours{"work", 0.75}, of(30, 10))
	require.Zero(t, of(30, 30))
	require.Zero(t, of(leastNeighbours-1, 0))

	s := Situation{Free: true, Neighbours: of(30, 10)}
	sites := func(r *Routine, now time.Time) (sites []cluster.Site) {
		for _, p := range r.Plan(now, 1, usual.OnTime, s) {
			require.Zero(t, p.Goes, "it never moves on a guess")
			sites = append(sites, p.Site)
		}
		return sites
	}
	require.Equal(t, []cluster.Site{"work"}, sites(&Routine{Site: "home"}, monday))
	require.Empty(t, sites(&Routine{Site: "home", Commute: Commute{Home: "home", Work: "home"}}, monday), "its row says that it stays")
	require.Empty(t, sites((&Routine{Site: "home"}).works(0, 8), on(8, 0)), "it has stayed for a week")
}
