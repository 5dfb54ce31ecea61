package follow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAUserIsWarnedOnceAtEachStepBeforeTheirTokenEnds(t *testing.T) {
	const day = 24 * time.Hour
	for life, want := range map[time.Duration][]time.Duration{
		30 * day:          {7 * day, day, time.Hour, 5 * time.Minute},
		3 * time.Hour:     {3 * time.Hour, time.Hour, 5 * time.Minute},
		100 * time.Second: {100 * time.Second},
		-time.Second:      nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			var left []time.Duration
			warnOfExpiry(t.Context(), time.Now().Add(life), func(e Event) { left = append(left, time.Until(e.Expires)) })
			require.Equal(t, want, left)
		})
	}
}
