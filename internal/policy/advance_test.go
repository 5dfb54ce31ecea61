package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
)

var free = Situation{Free: true}

// on returns an hour of a day, counted from monday.
func on(days int, hours float64) time.Time {
	return monday.Add(time.Duration(days)*day + time.Duration(hours*float64(time.Hour)))
}

// use has the user at a site between two times. The desktop follows.
func (r *Routine) use(site cluster.Site, from, until time.Time) *Routine {
	if r.Uses = travel.WithUse(r.Uses, travel.UseOf(site, from, until), time.Duration(UseGap)); site != r.Site {
		r.travel(site, from)
		r.Came = time.Time{}
	}
	return r
}

// works adds the weekdays between two days, from 8 to 17. Some days of the week are at work, and the others at home.
func (r *Routine) works(from, until int, atWork ...int) *Routine {
	for d := from; d < until; d++ {
		if slices.Contains(atWork, d%daysOfWeek) {
			r.use("work", on(d, 8), on(d, 17)).use("home", on(d, 17), on(d, 17))
		} else if d%daysOfWeek < 5 {
			r.use("home", on(d, 8), on(d, 17))
		}
	}
	return r
}

func (r *Routine) book(site cluster.Site, date int, given time.Time) *Routine {
	r.Bookings, _ = travel.WithBooking(r.Bookings, travel.BookingOf(site, on(date, 0), on(date+1, 0)), given)
	return r
}

// goes returns where a desktop with fresh standbys would move ahead at a time, if anywhere.
func (r *Routine) goes(now time.Time, s Situation) cluster.Site {
	for _, p := range r.Plan(now, 1, usual.OnTime, s) {
		if p.GoesAhead(now, 0, mib) {
			return p.Site
		}
	}
	return ""
}

// idle lets the desktop move ahead between two times, and returns when it did.
func (r *Routine) idle(from, until time.Time) (moves []time.Time) {
	for now := from; now.Before(until); now = now.Add(time.Duration(ReviewEvery)) {
		if to := r.goes(now, free); to != "" {
			r.Site, r.Came, moves = to, now, append(moves, now)
		}
	}
	return moves
}

func requireMoves(t *testing.T, got []time.Time, want ...time.Time) {
	t.Helper()
	require.Len(t, got, len(want))
	for i := range want {
		require.WithinDuration(t, want[i], got[i], 45*time.Minute)
	}
}

func TestADesktopGoesAheadOnTheNightsBeforeItsUsersDays(t *testing.T) {
	r := commuting().works(0, 22, 1, 3)
	trips := len(r.Trips)
	requireMoves(t, r.idle(on(21, 17), on(22, 8)), on(21, 23))
	require.EqualValues(t, "work", r.Site)
	require.True(t, r.Unclaimed())
	require.False(t, r.use("work", on(22, 8), on(22, 8)).Unclaimed())
	require.Len(t, r.Trips, trips)
	requireMoves(t, r.works(22, 23, 1).idle(on(22, 17), on(23, 8)))
}

func TestAHabitOutlastsTheTripsThatMovingAheadSaves(t *testing.T) {
	r := commuting().works(0, 14, 1)
	for week := 14; week < 140; week += daysOfWeek {
		requireMoves(t, r.works(week, week+1).idle(on(week, 17), on(week+1, 8)), on(week, 23))
		r.works(week+1, week+daysOfWeek, 1)
	}
}

func TestMovesAheadTeachNoHabit(t *testing.T) {
	r, moves := commuting().works(0, 28, 1), 0
	for d := 28; d < 70; d++ {
		r.use("home", on(d, 8), on(d, 17))
		moves += len(r.idle(on(d, 17), on(d+1, 8)))
	}
	require.Contains(t, []int{1, 2}, moves)
}

func TestADesktopWhoseUserDoesNotComeGoesBack(t *testing.T) {
	r := commuting().works(0, 22, 1)
	requireMoves(t, r.idle(on(21, 17), on(23, 12)), on(21, 23), on(22, 9.25))
	require.EqualValues(t, "home", r.Site)
}

func TestADesktopThatHasGoneAheadKeepsItsWayBackFresh(t *testing.T) {
	r := commuting().works(0, 22, 1)
	r.idle(on(21, 17), on(22, 2))
	p := r.Plan(on(22, 2), 1, usual.OnTime, free)[0]
	require.EqualValues(t, "home", p.Site)
	require.GreaterOrEqual(t, p.Chance, usefulChance)
	require.WithinDuration(t, on(22, 8), p.Leaves, time.Minute)
}

func TestADesktopWaitsAtWorkThroughDaysOnWhichItIsNeverUsed(t *testing.T) {
	requireMoves(t, commuting().works(0, 19, 0).idle(on(18, 17), on(21, 8)), on(18, 23))
	r := commuting().works(0, 12, 0).use("home", on(13, 10), on(13, 11)).works(14, 19, 0)
	requireMoves(t, r.idle(on(18, 17), on(21, 8)), on(20, 23))
}

func TestADesktopWaitsForAUserWhoWorksBeforeLeaving(t *testing.T) {
	r := commuting()
	for d := range 4 {
		r.use("home", on(d, 6), on(d, 7)).works(d, d+1, d)
	}
	requireMoves(t, r.idle(on(3, 17), on(4, 6)))
	requireMoves(t, r.use("home", on(4, 6), on(4, 7)).idle(on(4, 7), on(4, 8)), on(4, 7.5))
	requireMoves(t, r.use("work", on(4, 8), on(4, 12)).idle(on(4, 12), on(4, 16)))
}

func TestADesktopThatWasLeftAtWorkGoesHomeUnlessItsUserIsComingBack(t *testing.T) {
	r := commuting().works(0, 22, 1, 2)
	requireMoves(t, r.use("work", on(22, 8), on(22, 12)).idle(on(22, 20), on(23, 8)))
	require.Len(t, r.use("work", on(23, 8), on(23, 12)).idle(on(23, 20), on(24, 8)), 1)
}

func TestWhatKeepsADesktopFromGoingAhead(t *testing.T) {
	night, r := on(21, 23.5), commuting().works(0, 22, 1)
	require.EqualValues(t, "work", r.goes(night, free))
	for _, s := range []Situation{{}, {Free: true, Connected: true}, {Free: true, Declined: []cluster.Site{"work"}}} {
		require.Empty(t, r.goes(night, s), "%+v", s)
	}
	hinted := *r
	hinted.Hints = []Hint{{Site: "fair", Given: night}}
	require.Empty(t, hinted.goes(night, free), "an operator expects it elsewhere")
	require.Empty(t, r.use("home", on(21, 22), night).goes(night.Add(time.Minute), free), "its user may only have dropped out")
	require.Empty(t, commuting().attend(0, 3, 8*time.Hour, 1).goes(night, free), "nobody has ever been seen to connect")
	require.Empty(t, commuting().works(21, 22, 0).goes(night, free), "one visit is no habit")
	for _, site := range []cluster.Site{"work", "fair"} {
		asked := commuting().works(0, 24, 1).use(site, on(23, 22), on(23, 22))
		require.Empty(t, asked.idle(on(23, 22), on(24, 12)), "it was asked to go to the %s", site)
	}
}

func TestASheetServesUntilItIsOutvoted(t *testing.T) {
	r := commuting()
	r.Commute.LeavesHome, r.Commute.Days = 8*Hour, travel.WeekdaysOf(time.Tuesday)
	require.EqualValues(t, "work", r.goes(on(0, 23.5), free))
	require.Empty(t, r.goes(on(2, 23.5), free))
	require.Empty(t, r.works(0, 22, 3).goes(on(21, 23.5), free))
	require.EqualValues(t, "work", r.works(22, 24).goes(on(23, 23.5), free))
}

func TestBookings(t *testing.T) {
	for name, c := range map[string]struct {
		r    *Routine
		now  time.Time
		want cluster.Site
	}{
		"by somebody new":         {commuting().book("fair", 1, on(0, 9)), on(0, 23.5), "fair"},
		"with no commute":         {(&Routine{Site: "home"}).book("fair", 1, on(0, 9)), on(0, 23.5), "fair"},
		"for next week":           {commuting().book("work", 8, on(0, 9)), on(0, 23.5), ""},
		"for today":               {commuting().book("work", 0, on(0, 15)), on(0, 15.1), "work"},
		"for today, by a regular": {commuting().works(0, 21, 1).book("work", 21, on(21, 13)), on(21, 13.1), "work"},
		"at another office":       {commuting().works(0, 22, 1).book("fair", 22, on(21, 20)), on(21, 23.5), "fair"},
		"at home":                 {commuting().works(0, 22, 1).book("", 22, on(21, 20)), on(21, 23.5), ""},
		"at home, by its name":    {commuting().works(0, 22, 1).book("home", 22, on(21, 20)), on(21, 23.5), ""},
	} {
		require.Equal(t, c.want, c.r.goes(c.now, free), name)
	}
}

func TestABookingAgainstHabitCountsByThoseThatWereKept(t *testing.T) {
	for want, earlier := range map[cluster.Site][]int{"work": {3, 10, 17}, "": {14, 16, 18}} {
		r := commuting().works(0, 22, 3)
		for _, date := range append(earlier, 22) {
			r.book("work", date, on(date-1, 20))
		}
		require.Equal(t, want, r.goes(on(22, 0), free))
		require.Greater(t, r.soon(22*day), 1.5*commuting().works(0, 22, 3).soon(22*day), "its standby is made ready either way")
	}
}

func TestMemoryIsNotCopiedForARebootToDiscard(t *testing.T) {
	r := commuting().works(0, 22, 1)
	r.Reboot = travel.Reboot{From: on(22, 1), Until: on(22, 5)}
	reboots := func(now time.Time, s Situation) bool { return r.Plan(now, 1, usual.OnTime, s)[0].Reboots }
	require.True(t, reboots(on(21, 20), Situation{}))
	require.True(t, reboots(on(22, 3), Situation{Booted: on(21, 9)}))
	require.False(t, reboots(on(22, 3), Situation{Booted: on(22, 2)}))
	require.False(t, reboots(on(22, 6), Situation{}), "it has not come")
	require.False(t, reboots(on(21, 20), free), "the desktop goes before it")
}

func TestAWeekHasEachDaysChance(t *testing.T) {
	var likely []Expected
	for _, e := range commuting().works(0, 22, 1, 3).use("work", on(22, 8), on(22, 8)).Week(on(22, 12), 1) {
		if e.Chance > 0.5 {
			likely = append(likely, Expected{At: e.At.Round(time.Hour), From: e.From, To: e.To})
		}
	}
	require.Equal(t, []Expected{{on(22, 17), "work", "home", 0}, {on(24, 8), "home", "work", 0}, {on(29, 8), "home", "work", 0}}, likely)
}

func TestWithAnyHistoryADesktopThatIsLeftAloneSeldomMoves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sites, hours := rapid.SampledFrom([]cluster.Site{"home", "work", "fair"}), rapid.SampledFrom([]time.Duration{0, 1, 4, 9, 15, 63})
		r, now := commuting(), monday
		r.Commute = rapid.SampledFrom([]Commute{{}, r.Commute, {Home: "home", Work: "work", LeavesHome: Day, Days: travel.WeekdaysOf(time.Monday, time.Friday)}}).Draw(t, "commute")
		for _, site := range rapid.SliceOfN(sites, 0, 2*travel.KeptUses).Draw(t, "uses") {
			from := now.Add(hours.Draw(t, "idle") * time.Hour)
			now = from.Add(hours.Draw(t, "used") * time.Hour)
			r.use(site, from, now)
		}
		for _, site := range rapid.SliceOfN(sites, 0, 2).Draw(t, "bookings") {
			r.book(site, int(now.Sub(monday)/day)+rapid.IntRange(-1, 2).Draw(t, "date"), now)
		}
		require.LessOrEqual(t, len(r.idle(now, now.Add(day))), 4)
		for _, p := range r.Plan(now.Add(day), 1, usual.OnTime, free) {
			require.True(t, p.Site != r.Site && p.Site != "" && p.Chance > 0 && p.Later >= 0 && p.Later < 1, "%+v", p)
		}
	})
}

func TestDeparturesHalfADayApartSendNoDesktopToAndFro(t *testing.T) {
	r := commuting().use("work", on(0, 10), on(0, 14)).use("home", on(0, 15), on(0, 16))
	r.use("work", on(1, 22), on(1, 23)).use("home", on(2, 0), on(2, 1))
	for date := 2; date < 5; date++ {
		booked := *r
		require.LessOrEqual(t, len(booked.book("fair", date, on(2, 1)).idle(on(2, 1), on(6, 0))), 6, date)
	}
}
