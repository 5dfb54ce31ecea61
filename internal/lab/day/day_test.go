package day

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

func load(t testing.TB, name string) *scenario.Scenario {
	s, err := scenario.Load(filepath.Join("../../../scenarios", name+".toml"))
	require.NoError(t, err)
	return s
}

func simulate(t testing.TB, s *scenario.Scenario, o Options) *report.Report {
	r, err := Run(t.Context(), s, o)
	require.NoError(t, err)
	return r
}

func share(r *report.Report) float64 {
	onTime, measured := r.OnTime()
	return 100 * float64(onTime) / float64(measured)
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

func TestASeedDecidesEverything(t *testing.T) {
	run := func(seed int64) *report.Report {
		s := load(t, "rush-hour")
		s.Seed = seed
		return simulate(t, s, Options{WrongHints: 1, ScreenKbitS: 500, RecurringPercent: 20})
	}
	first := run(1)
	require.True(t, first.Simulated)
	require.Equal(t, first, run(1))
	require.NotEqual(t, first.Moves, run(2).Moves)
}

func TestNoLinkCarriesMoreThanItsRateAndNoMoveBeatsIt(t *testing.T) {
	r := simulate(t, load(t, "day-churned"), Options{})
	const rate = 50e6 / 8
	var fullest float64
	for _, phase := range r.Phases[2:] {
		link := phase.Links["downtown"]
		fullest = max(fullest, float64(max(link.UpBytes, link.DownBytes))/time.Duration(phase.Length).Seconds()/rate)
	}
	require.InDelta(t, 0.97, fullest, 0.03)
	for _, m := range r.Moves {
		if m.Measured {
			require.LessOrEqual(t, float64(m.WireBytes), rate*time.Duration(m.Took).Seconds(), m.Desktop)
		}
	}
}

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

func TestAFirstVisitThatIsAnnouncedTheNightBeforeIsOnTime(t *testing.T) {
	s := load(t, "day")
	night, morning := s.Phases[2], s.Phases[3]
	visits := slices.IndexFunc(morning.Moves, func(m *scenario.Move) bool { return m.Group.Name == "newcomers" })
	// A hint comes within its request's phase, so the morning's moves are made the end of the night.
	for _, m := range morning.Moves {
		m.At += night.Length
	}
	morning.Moves[visits].Notice, morning.Length, morning.Churns = night.Length, night.Length+morning.Length, night.Churns
	s.Phases = slices.Delete(s.Phases[:4], 2, 3)
	require.InDelta(t, 100, share(simulate(t, s, Options{})), 0)
}

func TestANodesLossCostsItsDesktopsMemoryAgain(t *testing.T) {
	carried := func(faults ...*scenario.Fault) (uint64, *report.Report) {
		s := load(t, "rush-hour")
		s.Phases[2].Faults = faults
		r := simulate(t, s, Options{})
		return r.Phases[2].Links["downtown"].DownBytes, r
	}
	usual, _ := carried()
	home := load(t, "rush-hour").Groups[0].Sites[0]
	more, r := carried(&scenario.Fault{Kind: scenario.Kill, Nodes: []cluster.Node{cluster.Node(home + "/1")}, At: time.Second})
	require.NotEmpty(t, r.Outages)
	require.Greater(t, more, usual+uint64(len(r.Outages))*20<<20)
}

func TestWhatCannotBeSimulatedIsRefused(t *testing.T) {
	for want, c := range map[string]struct {
		name string
		o    Options
	}{
		"only the faults":    {"faults", Options{}},
		"replays a trace":    {"real-desktop", Options{}},
		"days is 1000":       {"day", Options{Days: 1000}},
		"wrong hints is NaN": {"day", Options{WrongHints: math.NaN()}},
	} {
		_, err := Run(t.Context(), load(t, c.name), c.o)
		require.ErrorContains(t, err, want)
	}
}

func BenchmarkADayOfTheWholeRush(b *testing.B) {
	for b.Loop() {
		b.ReportMetric(share(simulate(b, load(b, "whole-rush"), Options{})), "%on-time")
	}
}
