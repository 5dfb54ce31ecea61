package day

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/report"
)

var sleepers = []string{`habit = "h"`, "habit = 'h'\nsleep_after = '30m'"}

func outbound(r *report.Report) float64 {
	return float64(r.Phases[0].Links["town"].UpBytes) * payloadShare
}

func TestASleeperHasNoChurnAndCatchesUpAfterALongSleep(t *testing.T) {
	const churn = "churn_idle.overlay_percent = 10\nchurn_on_waking.overlay_percent = 20\n[[group]]"
	for arrive, want := range map[string]float64{"8h": 0.05 + 0.2, "80m": 0.05} {
		r := playMonday(t, "", slices.Concat(sleepers, []string{"[[group]]", churn, `"8h"`, "'" + arrive + "'", `length = "24h"`, `length = "17h1m"`})...)
		require.InEpsilon(t, 3*want*overlayBytes, inbound(r)+outbound(r), 0.15, arrive)
	}
}

func TestAWaitIncludesTheWaking(t *testing.T) {
	const stays = "attend_percent = [1e-9,"
	large := slices.Concat(sleepers, []string{"memory_mib = 1024", "memory_mib = 8192", "attend_percent = [100,", stays})
	require.InDeltaSlice(t, []float64{5, 5, 5}, waits(playMonday(t, "", large...), report.Sitting), 0.01)
	require.InDeltaSlice(t, []float64{1, 1, 1}, waits(playMonday(t, "", slices.Concat(large, inSheet)...), report.Sitting), 0.01, "it is loaded ahead")
}

func TestASleeperMovesWithNoFreezeAndOutlivesAPowerCut(t *testing.T) {
	r := simulate(t, parse(t, "{kind = 'power-cut', target = 'town', day = 1, at = '6h', for = '20m'}", slices.Concat(sleepers, inSheet, []string{"[calendar]", "[calendar]\nbegins = 'Sun 20:00'"})...), Options{})
	require.Len(t, r.Outages, 3)
	require.Zero(t, reboots(r))
	require.Equal(t, aheadPhase, r.Moves[0].Phase)
	require.Equal(t, report.Arrived, r.Moves[0].Outcome)
	require.Empty(t, r.Moves[0].Pauses)
}

func TestASleeperWakesForItsPatch(t *testing.T) {
	r := playMonday(t, "{kind = 'patch', target = 'staff', at = '2h', mib = 1024}, {kind = 'power-cut', target = 'home', at = '2h10m', for = '1m'}", sleepers...)
	require.Equal(t, 3, reboots(r))
}

func TestAHostHearsNothingOfAUserBehindACut(t *testing.T) {
	const churn = "churn_in_use.overlay_percent = 10\n[[group]]"
	r := playMonday(t, "{kind = 'isolate-site', target = 'town', at = '7h', for = '3h'}", "[[group]]", churn, `length = "24h"`, `length = "10h1m"`)
	require.InDelta(t, 7200, slices.Max(waits(r, report.Morning)), 2)
	require.Less(t, inbound(r), float64(mib), "nobody has used the desktops")
}

func TestAMoveOutlastsACutOfItsOwnSite(t *testing.T) {
	r := playMonday(t, "{kind = 'patch', target = 'staff', at = '8h', mib = 8000}, {kind = 'isolate-site', target = 'home', at = '8h1m', for = '11m'}")
	for _, m := range r.Moves {
		require.Equal(t, report.Arrived, m.Outcome)
	}
}
