package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReusedPageWaitsOnlyWhileItsDesktopIsKnownToStay(t *testing.T) {
	arrived := time.Unix(1e9, 0)
	usual := Prospect{Chance: 1, Leaves: arrived.Add(8 * time.Hour), UsualStay: 8 * time.Hour}
	tier := func(p Prospect, changed, now time.Duration) Tier {
		var r Refresh
		for range firstLooks {
			r.Look(arrived, p)
		}
		r.Look(arrived.Add(now), p)
		return r.TierOfReused(Warmth{}.Changed(arrived.Add(changed), 1))
	}
	require.Equal(t, Fleeting, tier(usual, time.Hour, 2*time.Hour))
	require.Equal(t, Fleeting-1, tier(usual, time.Hour, 5*time.Hour))
	require.Equal(t, Tier(0), tier(usual, time.Hour, 7*time.Hour))
	require.Equal(t, Tier(0), tier(usual, 8*time.Hour, 8*time.Hour), "it is due to leave")

	announced, guessed, brief := usual, usual, usual
	announced.Announced, guessed.UsualStay, brief.UsualStay = true, 0, 2*time.Hour
	for _, p := range []Prospect{announced, guessed, brief} {
		require.Equal(t, Tier(0), tier(p, time.Hour, 2*time.Hour), "%+v", p)
	}
}
