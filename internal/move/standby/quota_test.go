package standby

import (
	"cmp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var worths = rapid.OneOf(rapid.Float64Range(0.01, ledger.Likely), rapid.SampledFrom([]float64{ledger.Likely, ledger.Hinted, ledger.Coming}))

func drawHoldings(t *rapid.T) []holding {
	holdings := rapid.SliceOf(rapid.Custom(func(t *rapid.T) holding {
		return holding{record: new(ledger.Desktop), worth: worths.Draw(t, "worth"), bytes: rapid.Int64Range(0, 100).Draw(t, "bytes")}
	})).Draw(t, "holdings")
	for i, h := range holdings {
		h.record.Name = strconv.Itoa(i)
	}
	return holdings
}

func admits(holdings []holding, disk int64, worth float64, bytes int64) bool {
	return inventory{holdings: holdings, disk: disk}.room(worth) >= bytes
}

func TestEvictionsTakeTheLeastWorthAndNoMoreThanTheyMust(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all, quota := drawHoldings(t), rapid.Int64Range(0, 500).Draw(t, "quota")
		gone := inventory{holdings: all, disk: quota}.excess()
		require.True(t, slices.IsSortedFunc(gone, func(a, b holding) int { return cmp.Compare(a.worth, b.worth) }))
		var kept int64
		spare := false
		for _, h := range all {
			if includes(gone, h) {
				require.Less(t, h.worth, ledger.Coming, "a move is using it")
				continue
			}
			kept, spare = kept+h.bytes, spare || h.worth < ledger.Coming
			require.False(t, slices.ContainsFunc(gone, func(g holding) bool { return g.worth > h.worth }))
		}
		if spare {
			require.LessOrEqual(t, kept, quota)
		}
		if len(gone) > 0 {
			require.Greater(t, kept+gone[len(gone)-1].bytes, quota)
		}
	})
}

func TestAStandbyThatIsAdmittedIsNotTheNextToGo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all, quota := drawHoldings(t), rapid.Int64Range(0, 500).Draw(t, "quota")
		next := holding{record: new(ledger.Desktop), worth: worths.Draw(t, "worth"), bytes: rapid.Int64Range(0, 100).Draw(t, "bytes")}
		if admits(all, quota, next.worth, next.bytes) {
			require.False(t, includes(inventory{holdings: append(all, next), disk: quota}.excess(), next))
		}
	})
}

func TestOnlyClearlyMoreWorthDisplacesAStandby(t *testing.T) {
	full := []holding{{worth: ledger.Likely * 0.999, bytes: 100}}
	require.False(t, admits(full, 100, ledger.Likely, 100), "the two would take turns for ever")
	require.True(t, admits(full, 100, ledger.Hinted, 100))
	require.True(t, admits(full, 200, 0.2, 100))
	require.False(t, admits(nil, 100, ledger.Hinted, 101))
}

func TestAConfiguredQuotaHoldsBackAllButARequestedMove(t *testing.T) {
	inv := inventory{holdings: []holding{{worth: ledger.Hinted, bytes: 80}}, disk: 500, limit: 100}
	require.EqualValues(t, 20, inv.room(ledger.Hinted))
	require.EqualValues(t, 500, inv.room(ledger.Coming))
	inv.disk = 50
	require.Len(t, inv.excess(), 1, "a quota is no claim to disk that desktops need")
}

func TestAStandbyGoesWhereItDisplacesNothingIfItCan(t *testing.T) {
	rooms := map[cluster.Node]room{"a/1": {10, 90}, "a/2": {30, 30}, "a/3": {20, 50}}
	require.EqualValues(t, "a/2", taker(rooms, 15))
	require.EqualValues(t, "a/1", taker(rooms, 40))
	require.Empty(t, taker(rooms, 90))
}

func TestTheStandbyOfARequestedMoveGivesWayOnlyToDesktopsWrites(t *testing.T) {
	all := []holding{{worth: ledger.Hinted, bytes: 10}, {worth: ledger.Coming, bytes: 100}, {worth: pinned, bytes: 100}}
	for lacking, gone := range map[int64]int{-5: 1, 10: 1, 11: 2, 500: 2} {
		require.Equal(t, all[:gone], inventory{holdings: all, lacking: lacking}.excess())
	}
}
