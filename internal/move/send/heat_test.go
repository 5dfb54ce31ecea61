package send

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

var morning = time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC)

// changedAt returns the heat of a desktop whose page 1 has changed at the given times since morning.
func changedAt(times ...time.Duration) *heat {
	h := new(heat)
	for _, at := range times {
		h.note(morning.Add(at), slices.Values([]page.Number{1}))
	}
	return h
}

func TestOneChangeIsHotOnlyToThePatient(t *testing.T) {
	h := changedAt(0, time.Millisecond)
	require.False(t, h.hot(morning, 1, false))
	require.True(t, h.hot(morning, 1, true))
	require.False(t, h.hot(morning.Add(time.Minute), 1, true))
	require.False(t, h.hot(morning, 2, true))
}

func TestTheLongerAStreakTheLongerAPageStaysHot(t *testing.T) {
	times, last := []time.Duration{0}, time.Duration(0)
	for i := range time.Duration(3 * longestStreak) {
		times = append(times, (i+1)*time.Second)
		h, lasts := changedAt(times...), time.Duration(0)
		for h.hot(morning.Add((i+1)*time.Second+lasts), 1, false) {
			lasts += time.Second
			require.Less(t, lasts, 24*time.Hour, "it never cools")
		}
		require.True(t, lasts > last || i >= longestStreak && lasts == last)
		last = lasts
	}
}

func TestAStreakIsForgotten(t *testing.T) {
	later := (coolAfter + 10) * time.Second
	require.False(t, changedAt(0, time.Second, 2*time.Second, later).hot(morning.Add(later), 1, false))
}
