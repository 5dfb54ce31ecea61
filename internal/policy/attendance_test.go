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

const week = daysOfWeek * day

// attend adds nine hours at work from a time of day, on some days of each week from one to before another. Monday is day 0.
func (r *Routine) attend(from, until time.Duration, at time.Duration, days ...time.Duration) *Routine {
	for w := from; w < until; w++ {
		for _, d := range days {
			leaves := monday.Add(w*week + d*day + at)
			r.travel("work", leaves)
			r.travel("home", leaves.Add(9*time.Hour))
		}
	}
	return r
}

func commuting() *Routine {
	return &Routine{Site: "home", Commute: Commute{Home: "home", Work: "work"}}
}

func (r *Routine) soon(sinceMonday time.Duration) float64 {
	return 1 - r.Prospects(monday.Add(sinceMonday), 1, usual.OnTime)[0].Later
}

func TestAUserIsExpectedOnTheirOwnDaysAtAnyHour(t *testing.T) {
	for _, at := range []time.Duration{0, 8 * time.Hour, 22 * time.Hour} {
		r := commuting().attend(0, 3, at, 1, 3, 5)
		for d := range time.Duration(daysOfWeek) {
			now := 3*week + d*day + at - 2*time.Hour
			if slices.Contains([]time.Duration{1, 3, 5}, d) {
				require.Greater(t, r.soon(now), 0.8, "%v on day %d", at, d)
				r.attend(3, 4, at, d)
			} else {
				require.Less(t, r.soon(now), 0.42, "%v on day %d", at, d)
			}
		}
	}
}

func TestDaysSpentAtHomeSayNothingOfLeavingWork(t *testing.T) {
	r := commuting().attend(0, 3, 8*time.Hour, 1)
	r.travel("work", monday.Add(3*week+4*day+8*time.Hour))
	require.Greater(t, r.soon(3*week+4*day+16*time.Hour), 0.9)
}

func TestAUserWhoIsOverdueIsLessAndLessExpected(t *testing.T) {
	r, usually := commuting().attend(0, 3, 8*time.Hour, 1, 4), 3*week+day+8*time.Hour
	require.Greater(t, r.soon(usually+10*time.Minute), 0.7)
	require.Less(t, r.soon(usually+2*time.Hour), 0.2)
}

func TestAHabitThatHasEndedIsForgotten(t *testing.T) {
	const before = 7 * time.Hour
	changed := commuting().attend(0, 8, 8*time.Hour, 0).attend(8, 12, 8*time.Hour, 3)
	require.Less(t, changed.soon(12*week+before), 0.33)
	require.Greater(t, changed.soon(12*week+3*day+before), 0.5)

	gone := commuting().attend(0, 3, 8*time.Hour, 0, 1, 2, 3, 4)
	require.Greater(t, gone.soon(3*week+before), 0.9)
	require.Less(t, gone.soon(11*week+before), 0.1)
	gone.Hints = travel.WithHint(nil, Hint{Site: "work", Given: monday.Add(11 * week)})
	require.InDelta(t, 1, gone.soon(11*week+before), 0, "an operator knows better")
}

// A scheduler ignores a demand whose worth is negative or not a number.
func TestAnyTripsLeaveACopySomeWorth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, scale := commuting(), Scale(rapid.SampledFrom([]float64{1, 128}).Draw(t, "scale"))
		anyTime := rapid.Custom(func(t *rapid.T) time.Time { // clocks may be set back, and far
			return rapid.SampledFrom([]time.Time{monday, monday, {}, time.Unix(0, 0)}).Draw(t, "era").Add(time.Duration(rapid.Int64Range(0, 1e6).Draw(t, "minutes")) * time.Minute)
		})
		for _, to := range rapid.SliceOfN(rapid.SampledFrom([]cluster.Site{"home", "work", "club"}), 0, travel.KeptTrips).Draw(t, "route") {
			r.travel(to, anyTime.Draw(t, "asked"))
		}
		for _, p := range r.Prospects(anyTime.Draw(t, "now"), scale, usual.OnTime) {
			require.True(t, p.Later >= 0 && p.Later < 1, p.Later)
		}
	})
}
