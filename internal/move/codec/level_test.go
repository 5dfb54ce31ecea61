package codec

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const linkRate = 12.5e6

// settle runs batches of content for which Fast needs so many cores to fill the link.
func settle(g *Governor, need, cores float64) Level {
	for range 20 {
		level := g.Level(linkRate, cores)
		g.Observe(level, linkRate, time.Duration(need*levels[level].cost*float64(time.Second)))
	}
	return g.Level(linkRate, cores)
}

func TestGovernorFollowsTheContent(t *testing.T) {
	var g Governor
	require.Equal(t, Fast, g.Level(linkRate, 2))
	for _, want := range []Level{Best, Good, Better, Fast, Best} {
		require.Equal(t, want, settle(&g, 1.9/levels[want].cost, 2))
	}
	require.Equal(t, Fast, settle(&g, 100, 2))
}

func TestGovernorSpendsMoreOnASlowerLink(t *testing.T) {
	var g Governor
	require.Equal(t, Fast, settle(&g, 1.9, 2))
	g.Observe(Urgent, 1, time.Hour)
	require.Equal(t, Best, g.Level(linkRate/100, 2))
	require.Equal(t, Best, g.Level(linkRate, 200))
}
