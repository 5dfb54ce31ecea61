package policy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPagesGoAsStoredOnlyWhileTheLineWouldWaitForZstd(t *testing.T) {
	const gigabit, backlog = 118 << 20, 8 << 20
	require.False(t, MayOutrun(gigabit, false))
	require.False(t, MayOutrun(leastPortRate, true))
	require.True(t, MayOutrun(10*gigabit, false))

	var l Line
	require.True(t, MayOutrun(l.InsideSite().Capacity, true))
	l.Delivers(10 * gigabit)
	require.True(t, l.Outruns(100*backlog))
	require.EqualValues(t, mostLANRate, l.InsideSite().Capacity)

	for range 3 * linePart {
		l.Delivers(gigabit)
	}
	l.Delivers(100 * gigabit) // as through a token bucket
	require.False(t, l.Outruns(backlog))
	require.True(t, l.Outruns(0))
	require.Zero(t, l.Unsent())
	require.InEpsilon(t, LANRate, l.InsideSite().Capacity, 0.2)
}
