package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const start = clock.Time(time.Hour)

// failsAfter asks one question, wakes only at the deadlines, and returns when and why the channel fails.
func failsAfter(l liveness, answersPings bool) (time.Duration, error) {
	now := start
	for l.ask(now); l.failure(now) == nil; {
		if now = l.deadline(now); l.ping(now) && answersPings {
			l.heardGateway()
		}
	}
	return now.Sub(start), l.failure(now)
}

func TestADeadGatewayIsLeftInTimeHoweverSlowItsHandshakeWas(t *testing.T) {
	for handshake, want := range map[time.Duration]time.Duration{10 * time.Millisecond: 420 * time.Millisecond, 1500 * time.Millisecond: 800 * time.Millisecond} {
		after, err := failsAfter(newLiveness(handshake), false)
		require.ErrorIs(t, err, errSilent)
		require.Equal(t, want, after)
	}
}

func TestAGatewayThatAnswersOnlyPingsIsLeftAfterItsPatience(t *testing.T) {
	after, err := failsAfter(newLiveness(time.Millisecond), true)
	require.ErrorIs(t, err, errStranded)
	require.Equal(t, leastPatience, after)
}

func TestGatewaysThatAllFailToReachTheDesktopAreChangedEverLessOften(t *testing.T) {
	l := newLiveness(time.Millisecond)
	for _, seconds := range []time.Duration{1, 2, 4, 8, 16, 16} {
		after, _ := failsAfter(l, true)
		require.Equal(t, seconds*time.Second, after)
		l.patience = l.nextPatience()
	}
	l.heardDesktop()
	after, _ := failsAfter(l, true)
	require.Equal(t, time.Second, after, "one that has reached it is left as quickly as ever")
}

func TestAClientThatWasStoppedDoesNotTakeItsGatewayForSilent(t *testing.T) {
	l, woke := newLiveness(time.Millisecond), start.Add(900*time.Millisecond)
	l.ask(start)
	require.True(t, l.ping(woke))
	require.False(t, l.ping(woke))
	require.NoError(t, l.failure(woke))
}
