package day

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDesktopsStopWhileTheirSiteHasNoLease(t *testing.T) {
	const powerCut = ", {kind = 'power-cut', target = 'town', at = '12h', for = '10m'}"
	for events, c := range map[string]struct {
		stopped time.Duration
		reboots int
	}{
		"{kind = 'isolate-site', target = 'town', at = '10h', for = '167h'}":          {},
		"{kind = 'isolate-site', target = 'town', at = '10h', for = '170h'}":          {stopped: 2 * time.Hour},
		"{kind = 'isolate-site', target = 'far', at = '10h', for = '170h'}":           {},
		"{kind = 'isolate-site', target = 'town', at = '10h', for = '5h'}" + powerCut: {stopped: 3 * time.Hour, reboots: 3},
		"{kind = 'isolate-site', target = 'town', at = '10h', for = '1h'}" + powerCut: {stopped: 10*time.Minute + bootTime, reboots: 3},
	} {
		r := playCopiedMonday(t, events)
		require.Equal(t, c.reboots, reboots(r), events)
		require.Equal(t, c.stopped > 0, len(r.Outages) > 0, events)
		for _, o := range r.Outages {
			require.Equal(t, c.stopped, time.Duration(o.Length), events)
		}
	}
}
