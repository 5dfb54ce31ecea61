package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeCostsTheSameInALargerCluster(t *testing.T) {
	if *plays == 0 {
		t.Skip("-plays is 0")
	}
	measure := func(sites int) Figures {
		f, err := Measure(Scale{Sites: sites, Nodes: 3, Desktops: 32, Rush: 5 * time.Second, Seed: *firstSeed})
		require.NoError(t, err)
		require.LessOrEqual(t, f.Search.P99, 2.0)
		require.LessOrEqual(t, f.CutOff.P99, 2.0)
		require.Zero(t, f.Ordinary.Idle.WANBytes+f.Popular.Idle.WANBytes)
		return f
	}
	small, large := measure(10), measure(20)
	require.InEpsilon(t, small.Ordinary.Records, large.Ordinary.Records, 0.2)
	require.InEpsilon(t, small.Ordinary.Heap, large.Ordinary.Heap, 0.3)
	require.InEpsilon(t, small.Ordinary.Rush.Callbacks, large.Ordinary.Rush.Callbacks, 0.1)
	require.InEpsilon(t, small.WANBytesPerMove, large.WANBytesPerMove, 0.2)
}
