package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestACurveKeepsItsEndsAndIsNeverChanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rounds := rapid.IntRange(1, 500).Draw(t, "rounds")
		var c Curve
		for n := 1; n <= rounds; n++ {
			before, copied := c, slices.Clone(c)
			c = c.With(n, time.Duration(n)*time.Second, int64(n)<<12)
			require.Equal(t, copied, before)
		}
		require.Len(t, c, min(rounds, keptRounds))
		require.EqualValues(t, 1, c[0].Number)
		require.EqualValues(t, rounds, c[len(c)-1].Number)
		for _, r := range c {
			require.Equal(t, time.Duration(r.Number)*time.Second, r.Began())
			require.Equal(t, int64(r.Number)<<12, r.Left())
		}
	})
}
