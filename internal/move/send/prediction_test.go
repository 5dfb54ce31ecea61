package send

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// steady changes so many new pages a second, which do not compress, on a link of 1000 pages a second.
func steady(pages int) prediction {
	return prediction{
		rate: 1000 * page.Size, rtt: 20 * time.Millisecond, pages: 10000, bytes: 10000 * page.Size, memory: 10000 * page.Size,
		spread: []spread{{time.Second, pages}, {2 * time.Second, 2 * pages}}, cost: page.Size,
	}
}

func TestChangesFollowWhatWasWatchedAndThenItsTrend(t *testing.T) {
	p := prediction{memory: 500 * page.Size, spread: []spread{{time.Second, 100}, {2 * time.Second, 110}}}
	for in, want := range map[time.Duration]float64{time.Second / 2: 50, 1500 * time.Millisecond: 105, 12 * time.Second: 210, time.Hour: 500} {
		require.InDelta(t, want, p.changed(in), 0.01, in)
	}
}

func TestAPredictionGrowsWithTheChangesUntilItRefuses(t *testing.T) {
	var least int64
	for _, pages := range []int{0, 200, 600} {
		p := steady(pages)
		bytes, took, freeze, err := p.run()
		require.NoError(t, err)
		require.Greater(t, bytes, least)
		require.GreaterOrEqual(t, took, onLink(bytes, p.rate))
		require.Less(t, freeze, budget)
		least = bytes
	}
	p := steady(1000)
	_, _, _, err := p.run()
	require.ErrorContains(t, err, "would not converge")
}
