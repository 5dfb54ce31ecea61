//go:build long || external

package day

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

func playCase(t *testing.T, name string, o Options) *report.Report {
	s, err := scenario.Load("testdata/" + name + ".toml")
	require.NoError(t, err)
	r := simulate(t, s, o)
	require.NotEmpty(t, r.Trips)
	return r
}

func TestABacklogClearsWithinAShiftThoughItsUsersWatchScreens(t *testing.T) {
	never := slices.DeleteFunc(playCase(t, "short-shift", Options{}).Trips, func(trip report.Trip) bool { return trip.Wait != nil })
	openbug.Shows(t, "screens-starve-short-shift", func(t openbug.T) { require.Zero(t, len(never)) })
}

func TestMovingAheadOnAWrongGuessCostsAtMostTwoPoints(t *testing.T) {
	late := func(o Options) float64 {
		r := playCase(t, "wrong-branch", o)
		all := float64(len(r.Trips))
		return 100 * float64(len(slices.DeleteFunc(r.Trips, func(trip report.Trip) bool { return !r.IsLate(trip) }))) / all
	}
	ahead, asked := late(Options{}), late(Options{NoMovingAhead: true})
	openbug.Shows(t, "wrong-guess-fills-uplink", func(t openbug.T) { require.LessOrEqual(t, ahead, asked+2) })
}
