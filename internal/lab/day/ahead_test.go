package day

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/report"
)

// inSheet has the operator give everybody's usual days.
var inSheet = []string{"jitter", "sheet_percent = 100\njitter"}

func TestDesktopsThatGoAheadSendTheirNightOutwards(t *testing.T) {
	var r *report.Report
	for _, options := range []Options{{}, {NoOffsiteCopies: true}} { // the copies' bytes would be counted below
		r = simulate(t, parse(t, "{kind = 'patch', target = 'staff', at = '2h', mib = 1024}", inSheet...), options)
		require.Equal(t, []float64{0, 0, 0}, waits(r, report.Morning))
		require.Less(t, slices.Max(waits(r, report.Evening)), 2.0)
	}
	require.Less(t, inbound(r), float64(mib))
	require.InEpsilon(t, 3*(bootedBytes+overlayBytes), float64(r.Phases[0].Links["town"].UpBytes)*payloadShare, 0.001)
}

func TestAWrongGuessCostsSecondsUnlessTheOfficeIsCutOff(t *testing.T) {
	for events, seconds := range map[string]float64{"": 1, "{kind = 'isolate-site', target = 'town', at = '6h', for = '45m'}": 901} {
		r := simulate(t, parse(t, events, slices.Concat(inSheet, []string{"arrive =", "early_percent = 100\narrive ="})...), Options{})
		require.InDeltaSlice(t, []float64{seconds, seconds, seconds}, waits(r, report.Sitting), 0.99)
		require.Zero(t, *r.MovedWhileConnected)
	}
}

func TestAnAnnouncedRebootSavesTheMemoryThatItDiscards(t *testing.T) {
	bytes := func(published string) float64 {
		return inbound(playMonday(t, "{kind = 'patch', target = 'staff', at = '6h', mib = 0, published = '"+published+"'}",
			"[[group]]", "churn_idle.memory_percent = 2\n[[group]]", `length = "24h"`, `length = "7h"`, inSheet[0], inSheet[1]))
	}
	const hourly = 0.02 * 262144 * 1034
	require.Less(t, bytes("1h"), 3*(bootedBytes+hourly))
	require.Greater(t, bytes("never"), 3*(bootedBytes+4*hourly))
}
