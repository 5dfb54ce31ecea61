package parallel

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHistoryKeepsItsLatestWholePeriods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		midnight := time.Now()
		time.Sleep(7 * time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Hour)
		defer cancel()
		var h History
		require.NoError(t, h.Run(ctx, 24*time.Hour))
		require.Len(t, h.Periods(), keptPeriods)
		for i, p := range h.Periods() {
			require.Equal(t, time.Hour+time.Duration(i)*15*time.Minute, p.Start.Sub(midnight))
			require.InDelta(t, 0.5, p.Busy, 0.5)
		}
	})
}
