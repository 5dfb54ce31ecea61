package sso

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func TestASignInLapsesOnceTheProviderHasAnsweredForLongEnough(t *testing.T) {
	p := &Provider{Recheck: 15 * time.Minute}
	rapid.Check(t, func(t *rapid.T) {
		var u uptime
		u.note(noon, true, p.Recheck)
		answeredFor, was := time.Duration(0), true
		for i, draw := range rapid.SliceOfN(rapid.IntRange(0, 5), 100, 200).Draw(t, "probes") {
			now, answered := noon.Add(time.Duration(i+1)*time.Minute), draw > 0
			if u.note(now, answered, p.Recheck); was && answered {
				answeredFor += time.Minute
			}
			was = answered
			if answeredFor != 14*time.Minute { // which may count either way
				require.Equal(t, answeredFor >= p.Recheck, u.lapsed(p, noon, now), "after %v", answeredFor)
			}
			require.LessOrEqual(t, len(u.Spans), 17)
		}
	})
}

func TestASignInAgesWhileItsNodeIsOff(t *testing.T) {
	p := &Provider{Recheck: 15 * time.Minute}
	var u uptime
	require.True(t, u.lapsed(p, noon, noon.Add(time.Hour)), "at a new node")
	u.note(noon, true, p.Recheck)
	require.True(t, u.lapsed(p, noon, noon.Add(time.Hour)), "before the next probe")
	u.note(noon.Add(time.Hour), true, p.Recheck)
	u.note(noon.Add(2*time.Hour), false, p.Recheck)
	require.True(t, u.lapsed(p, noon, noon.Add(2*time.Hour)))
	require.False(t, u.lapsed(p, noon.Add(55*time.Minute), noon.Add(9*time.Hour)))
}
