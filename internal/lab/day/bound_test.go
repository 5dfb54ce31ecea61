package day

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/report"
)

func TestABoundCountsOnlyWhatNoPolicyCouldSave(t *testing.T) {
	const twoDays = "[100, 100,"
	for name, c := range map[string]struct {
		events         string
		changes        []string
		trips          int
		ahead, staying int
	}{
		"nothing happens":      {"", nil, 6, 0, 0},
		"a cut in the evening": {"{kind = 'isolate-site', target = 'town', at = '17h', for = '15m'}", nil, 6, 3, 3},
		"a shorter one":        {"{kind = 'isolate-site', target = 'town', at = '17h', for = '14m'}", nil, 6, 0, 0},
		"a cut in the morning": {"{kind = 'power-cut', target = 'home', at = '7h', for = '2h'}", nil, 6, 0, 3},
		// The link carries 13.9 of them in 15 minutes.
		"thirty first visits at once": {"", []string{"jitter", "first_visit_percent = 1000\njitter"}, 66, 16, 16},
		// From 17:00 to 09:00, 1 Mbit/s carries 1.3 of the patches.
		"a patch on a slow link": {
			"{kind = 'patch', target = 'staff', at = '20h', mib = 8000}", []string{"[100, 0,", twoDays, `"24h"`, `"48h"`, `name = "town"`, "name = 'town'\ndownlink_mbit = 1"}, 12, 0, 1,
		},
	} {
		b, err := BoundOf(parse(t, c.events, c.changes...))
		require.NoError(t, err)
		require.Equal(t, Bound{report.Punctuality{Trips: c.trips, Late: c.ahead}, report.Punctuality{Trips: c.trips, Late: c.staying}}, b, name)
	}
}

func TestNoRunBeatsItsBound(t *testing.T) {
	b, err := BoundOf(load(t, "month-day"))
	require.NoError(t, err)
	played := simulate(t, load(t, "month-day"), Options{}).Punctuality(nil)
	require.Equal(t, played.Trips, b.Staying.Trips)
	require.LessOrEqual(t, b.Staying.Late, played.Late)
	require.Positive(t, b.MovingAhead.Late)
}
