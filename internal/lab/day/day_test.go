package day

import (
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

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
