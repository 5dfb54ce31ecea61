package standby

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var worths = rapid.OneOf(rapid.Float64Range(0.01, ledger.Likely), rapid.SampledFrom([]float64{ledger.Likely, ledger.Hinted, ledger.Coming}))

func drawHoldings(t *rapid.T) []holding {
	return rapid.SliceOf(rapid.Custom(func(t *rapid.T) holding {
		return holding{record: new(ledger.Desktop), worth: worths.Draw(t, "worth"), bytes: rapid.Int64Range(0, 100).Draw(t, "bytes")}
	})).Draw(t, "holdings")
}

func TestEvictionsTakeTheLeastWorthAndNoMoreThanTheyMust(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all, quota := drawHoldings(t), rapid.Int64Range(0, 500).Draw(t, "quota")
		gone := evictions(slices.Clone(all), quota)
		var kept int64
		spare := false
		for _, h := range all {
			if slices.Contains(gone, h) {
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
			require.Greater(t, kept+gone[0].bytes, quota)
		}
	})
}

func TestAStandbyThatIsAdmittedIsNotTheNextToGo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all, quota := drawHoldings(t), rapid.Int64Range(0, 500).Draw(t, "quota")
		next := holding{new(ledger.Desktop), worths.Draw(t, "worth"), rapid.Int64Range(0, 100).Draw(t, "bytes")}
		if admits(all, quota, next.worth, next.bytes) {
			require.False(t, slices.Contains(evictions(append(all, next), quota), next))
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
