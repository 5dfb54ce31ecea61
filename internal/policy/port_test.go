package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

func TestAFlowTakesWhatASlowPortHasToSpare(t *testing.T) {
	const delay, uplink = 150 * time.Millisecond, 12 << 20
	granted := Status{Known: true, Rate: uplink, Capacity: uplink, Ceiling: uplink}
	for _, spare := range []int64{400 << 10, 2 << 20, 100 << 20} {
		var port Port
		var queued, delivered, settled int64
		var longest time.Duration
		now := clock.Time(1)
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += activeRepeat {
			queued += carried(port.Limit(granted).Rate, activeRepeat)
			left := min(queued, carried(spare, activeRepeat))
			queued, delivered, now = queued-left, delivered+left, now.Add(activeRepeat)
			port.Observe(now, Path{Delivered: delivered, RTT: delay + OnLink(queued, spare), MinRTT: delay})
			if longest = max(longest, OnLink(queued, spare)); elapsed < 30*time.Second {
				settled = delivered
			}
		}
		require.Greater(t, (delivered-settled)/30, min(spare, uplink)*7/10, "it uses %d B/s", spare)
		require.Less(t, longest, 200*time.Millisecond, "a write still fits behind its queue at %d B/s", spare)
		require.EqualValues(t, uplink, port.Limit(granted).Ceiling, "no desktop is judged a runaway by the port")
	}
}

func TestAnIdleFlowEarnsNoRateFromItsPort(t *testing.T) {
	var port Port
	for i := range 100 {
		port.Observe(clock.Time(1).Add(time.Duration(i)*time.Second), Path{RTT: time.Millisecond, MinRTT: time.Millisecond})
	}
	require.EqualValues(t, leastPortRate, port.Limit(Line{}.InsideSite()).Capacity)
	require.Zero(t, port.Limit(Status{Known: true}).Rate, "nor does the port grant anything")
}
