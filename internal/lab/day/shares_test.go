//go:build long || external

package day

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func TestOverAWeekEveryMoveArrivesAndNobodyIsAlwaysLate(t *testing.T) {
	t.Parallel()
	r := simulate(t, load(t, "day"), Options{TrueSize: true, Days: 5, Commuters: 2})
	require.Less(t, share(r), 90.0, "the link is too small")
	onTime, firstVisits := map[string]bool{}, map[int]int{}
	for _, m := range r.Moves {
		require.Contains(t, []report.Outcome{report.Arrived, report.Skipped, report.Superseded}, m.Outcome)
		if m.Group == "newcomers" && m.Phase == "morning" && m.WireBytes > 4<<30 {
			firstVisits[m.Day]++
		} else if m.Group != "newcomers" && m.Day > 0 {
			onTime[m.Desktop] = onTime[m.Desktop] || r.IsOnTime(m)
		}
	}
	for name, ever := range onTime {
		assert.True(t, ever, name)
	}
	require.Positive(t, firstVisits[5], "visitors are new each day")
}

// The floors are a little under the shares when they were last raised. A change of policy that lowers one must earn that elsewhere.
func TestNoDaysOnTimeShareFalls(t *testing.T) {
	for _, c := range []struct {
		name  string
		o     Options
		floor float64
	}{
		{"day", Options{}, 97.3},
		{"day-crowded", Options{}, 93.5},
		{"day-churned", Options{}, 82},
		{"day-lifelike", Options{}, 95.1},
		{"rush-hour", Options{}, 98.5},
		{"day", Options{TrueSize: true, Commuters: 1.5}, 91.3},
		{"day", Options{TrueSize: true, ScreenKbitS: 1000, WrongHints: 0.7, RecurringPercent: 25}, 93},
		{"whole-rush", Options{ScreenKbitS: 1000}, 96.5},
	} {
		t.Run(fmt.Sprint(c.name, c.o), func(t *testing.T) {
			t.Parallel()
			var mean float64
			for seed := range int64(3) {
				s := load(t, c.name)
				s.Seed = seed + 1
				mean += share(simulate(t, s, c.o)) / 3
			}
			t.Logf("%.2f%% on time", mean)
			assert.GreaterOrEqual(t, mean, c.floor)
		})
	}
}

func TestNoRunBeatsItsBound(t *testing.T) {
	b, err := BoundOf(load(t, "month-day"), policy.OnTime)
	require.NoError(t, err)
	played := simulate(t, load(t, "month-day"), Options{}).Punctuality(nil)
	require.Equal(t, played.Trips, b.Staying.Trips)
	require.LessOrEqual(t, b.MovingAhead.Late, played.Late)
	require.LessOrEqual(t, b.Staying.Late, simulate(t, load(t, "month-day"), Options{NoMovingAhead: true}).Punctuality(nil).Late)
	require.Positive(t, b.MovingAhead.Late)
}
