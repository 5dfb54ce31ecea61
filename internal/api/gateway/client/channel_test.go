package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

func TestGatewaysThatAreAllSlowAreChangedEverLessOften(t *testing.T) {
	const step = 10 * time.Millisecond
	now := clock.Time(time.Hour)
	l := &gatewayChannel{made: now.Add(-settleIn)}
	// fallSilent returns how long the channel is kept once it has stopped answering, and replaces it.
	fallSilent := func() time.Duration {
		began := now
		for l.unanswered, l.asking = silentPackets, now; !l.failed(now); {
			now = now.Add(step)
		}
		l = &gatewayChannel{made: now, silence: l.nextSilence(now)}
		return now.Sub(began) - step
	}
	for _, want := range []time.Duration{silentFor, silentFor, 2 * silentFor, 4 * silentFor, longestSilent, longestSilent} {
		require.Equal(t, want, fallSilent())
	}
	now = now.Add(settleIn)
	require.Equal(t, silentFor, fallSilent(), "one that has served for a while is left as quickly as ever")
}
