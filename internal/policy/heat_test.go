package policy

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

var morning = time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC)

// changedAt returns the heat of a desktop whose page 1 has changed at the given times since morning.
func changedAt(times ...time.Duration) *Heat {
	h := new(Heat)
	for _, at := range times {
		h.Note(morning.Add(at), 1, slices.Values([]page.Number{1}))
	}
	return h
}

func TestOneChangeIsNotHot(t *testing.T) {
	require.False(t, changedAt(0, time.Millisecond).Of(1).Hot(morning))
	require.False(t, changedAt(0, time.Second).Of(2).Hot(morning))
}

func TestTheLongerAStreakTheLongerAPageStaysHot(t *testing.T) {
	times, last := []time.Duration{0}, time.Duration(0)
	for i := range time.Duration(3 * longestStreak) {
		times = append(times, (i+1)*time.Second)
		h, lasts := changedAt(times...), time.Duration(0)
		for h.Of(1).Hot(morning.Add((i+1)*time.Second + lasts)) {
			lasts += time.Second
			require.Less(t, lasts, 24*time.Hour, "it never cools")
		}
		require.True(t, lasts > last || i >= longestStreak && lasts == last)
		last = lasts
	}
}

func TestAStreakIsForgotten(t *testing.T) {
	later := coolAfter + 10*time.Second
	require.False(t, changedAt(0, time.Second, 2*time.Second, later).Of(1).Hot(morning.Add(later)))
}

func TestWritesThatAreScatteredOverAllMemoryHoldNoPageBack(t *testing.T) {
	const pages, recurring = 2000, 100
	random, h, r := rand.New(rand.NewPCG(1, 2)), Heat{Pages: pages}, Refresh{}
	for now := monday; now.Before(monday.Add(2 * day)); now = now.Add(10 * time.Minute) {
		h.Note(now, 1, func(yield func(page.Number) bool) {
			for n := range page.Number(pages) {
				if n < recurring || random.IntN(60) == 0 {
					yield(n)
					h.SentWhole(n)
				}
			}
		})
		r.Look(now, Prospect{Leaves: now.Add(day)})
	}
	var first int
	for n := range page.Number(pages) {
		if tier := r.TierOf(h.Of(n)); n < recurring {
			require.Equal(t, Fleeting, tier)
		} else if tier == 0 {
			first++
		}
	}
	require.Greater(t, first, (pages-recurring)*95/100)
}
