package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestNoPauseGoesWithoutACheckUnlessThatIsWaived(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		checks         Checks
		pauses, waives bool
		freeze         time.Duration
	}{
		"hidden in the round trip":     {Checks{Took: 30 * ms}, true, false, 70 * ms},
		"longer than that":             {Checks{Took: 100 * ms}, true, false, 130 * ms},
		"the longest":                  {Checks{Took: LongestCheck}, true, false, 230 * ms},
		"too long":                     {Checks{Took: LongestCheck + ms}, false, false, 231 * ms},
		"late again and again":         {Checks{Late: 10}, true, false, 70 * ms},
		"a rescue that has room":       {Checks{Took: 100 * ms, Late: 1, Rescue: true}, true, false, 130 * ms},
		"a rescue that has none":       {Checks{Took: 3000 * ms, Rescue: true}, true, false, 3030 * ms},
		"a rescue that was late twice": {Checks{Late: 2, Rescue: true}, true, false, 70 * ms},
		"a waiver that has room":       {Checks{Took: 100 * ms, Late: 1, Waivable: true}, true, false, 130 * ms},
		"a waiver that has none":       {Checks{Took: 300 * ms, Waivable: true}, true, true, 70 * ms},
		"a waiver that was late twice": {Checks{Late: 2, Waivable: true}, true, true, 70 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			var m Move
			o, paused := outlookOf(0, 40*ms), false
			o.Checks, o.Answered = c.checks, true
			for range 5 {
				m.Observe(o)
				action, err := m.Next(morning, true, true)
				require.NoError(t, err)
				paused = paused || action == Pause
			}
			require.Equal(t, c.pauses, paused)
			require.Equal(t, c.waives, m.Waives())
			require.Equal(t, c.checks.Rescue && c.checks.Late != 1, m.Outwaits())
			require.Equal(t, c.freeze, m.Freeze())
		})
	}
}

func TestAMoveWaitsForCoresAndIsThenRefusedForThat(t *testing.T) {
	var m Move
	at := morning
	wait := func(length, check time.Duration) (err error) {
		for end := at.Add(length); at.Before(end) && err == nil; at = at.Add(time.Second) {
			o := outlookOf(0, 40*time.Millisecond)
			o.At, o.Checks.Took = at, check
			m.Observe(o)
			_, err = m.Next(at, false, true)
		}
		return err
	}
	require.NoError(t, wait(coresPatience, time.Second))
	require.ErrorContains(t, m.ShortOfCores(), "takes 1s to read all of its memory")
	require.NoError(t, wait(time.Second, time.Millisecond))
	require.NoError(t, wait(coresPatience, time.Second), "one rehearsal that fits starts the count again")
	err := wait(time.Second, time.Second)
	require.ErrorContains(t, err, "needs more idle cores")
	openbug.Shows(t, "large-desktop-refused", func(t openbug.T) { require.NoError(t, err) })
}

func TestADryRunRefusesAMoveWhoseCheckWouldNotFit(t *testing.T) {
	p := Prediction{Rate: linkRate, Checks: Checks{Took: time.Second}}
	_, _, _, err := p.Run()
	require.ErrorContains(t, err, "needs more idle cores")
	p.Checks.Waivable = true
	_, _, _, err = p.Run()
	require.NoError(t, err)
}

func TestOnlyALongOrLateCheckOutlastsAnAttempt(t *testing.T) {
	for c, want := range map[Checks]bool{{Took: time.Second, Late: mostLateChecks}: false, {Took: 2 * time.Second}: true, {Late: mostLateChecks + 1}: true} {
		require.Equal(t, want, c.OutlastsAttempt(), c)
	}
}
