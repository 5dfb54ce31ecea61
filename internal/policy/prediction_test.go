package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// steady changes so many new pages a second, which do not compress, on a link of 1000 pages a second.
func steady(pages int) Prediction {
	return Prediction{
		Rate: 1000 * page.Size, RTT: 20 * time.Millisecond, Pages: 10000, Bytes: 10000 * page.Size, Memory: 10000 * page.Size,
		Spreads: []Spread{{time.Second, pages}, {2 * time.Second, 2 * pages}}, Cost: page.Size,
	}
}

func TestChangesFollowWhatWasWatchedAndThenItsTrend(t *testing.T) {
	p := Prediction{Memory: 500 * page.Size, Spreads: []Spread{{time.Second, 100}, {2 * time.Second, 110}}}
	for in, want := range map[time.Duration]float64{time.Second / 2: 50, 1500 * time.Millisecond: 105, 12 * time.Second: 210, time.Hour: 500} {
		require.InDelta(t, want, p.Changed(in), 0.01, in)
	}
}

func TestAPredictionGrowsWithTheChangesUntilItRefuses(t *testing.T) {
	var least int64
	for _, pages := range []int{0, 200, 600} {
		p := steady(pages)
		bytes, took, freeze, err := p.Run()
		require.NoError(t, err)
		require.Greater(t, bytes, least)
		require.GreaterOrEqual(t, took, OnLink(bytes, p.Rate))
		require.Less(t, freeze, readyBudget)
		least = bytes
	}
	p := steady(1000)
	_, _, _, err := p.Run()
	require.ErrorContains(t, err, "would not converge")
}
