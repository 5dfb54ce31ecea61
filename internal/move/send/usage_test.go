package send

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/policy"
)

func TestChurnIsTheRecentRateWhateverHasBeenSent(t *testing.T) {
	const firstVisit, burst, rate = 4 << 30, 1 << 30, 1000
	var m churnMeter
	began, lacks := time.Unix(1e9, 0), int64(firstVisit)
	for minute := range 10 * 60 {
		r := m.read(began.Add(time.Duration(minute)*time.Minute), policy.Lack{{Bytes: lacks}}, 1)
		switch {
		case minute < 30:
			require.Zero(t, r.churn)
		case minute <= 60 || minute > 3*60:
			require.InDelta(t, rate, r.churn, 1, "at minute %d", minute)
		}
		if lacks += 60 * rate; minute == 60 {
			lacks += burst
		}
		m.sent, lacks = m.sent+lacks/2, lacks-lacks/2
	}
}
