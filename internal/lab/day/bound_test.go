package day

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func TestABoundCountsOnlyWhatNoPolicyCouldSave(t *testing.T) {
	const twoDays = "[100, 100,"
	const churning = "churn_in_use = {memory_percent = 25}\nrewrite_mix = {text = 85, random = 15}\ndirty_mib_s"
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
		"thirty first visits at once": {"", []string{"jitter", "first_visit_percent = 1000\njitter"}, 66, 17, 17},
		// From 17:00 to 09:00, 1 Mbit/s carries 1.3 of the patches.
		"a patch on a slow link": {
			"{kind = 'patch', target = 'staff', at = '20h', mib = 8000}", []string{"[100, 0,", twoDays, `"24h"`, `"48h"`, `name = "town"`, "name = 'town'\ndownlink_mbit = 1"}, 12, 0, 2,
		},
		// In nine hours the three come to lack 1.1 GB, and 0.3 Mbit/s carries 1.2. But most of that is written again, and 0.45 lasts.
		"a slow way out": {"", []string{"dirty_mib_s", churning, `name = "town"`, "name = 'town'\nuplink_mbit = 0.3\ndownlink_mbit = 100"}, 6, 2, 2},
	} {
		b, err := BoundOf(parse(t, c.events, c.changes...), policy.OnTime)
		require.NoError(t, err)
		require.Equal(t, Bound{report.Punctuality{Trips: c.trips, Late: c.ahead}, report.Punctuality{Trips: c.trips, Late: c.staying}, 0}, b, name)
	}
}

func TestOnlyACutThatOutlastsAStayKeepsADesktopFromComing(t *testing.T) {
	for length, never := range map[string]int{"9h": 0, "11h": 3} {
		cut := "{kind = 'isolate-site', target = 'home', at = '7h', for = '" + length + "'}, "
		changes := []string{"jitter", "early_percent = 100\njitter", `"8h"`, `"9h"`}
		b, err := BoundOf(parse(t, cut, changes...), policy.OnTime)
		require.NoError(t, err)
		require.Equal(t, never, b.Never, length)
		played := simulate(t, parse(t, cut, changes...), Options{})
		require.Len(t, slices.DeleteFunc(played.Trips, func(trip report.Trip) bool { return trip.Wait != nil }), never, length)
	}
}
