package policy

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhichPausesCheckAllOfTheMemory(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		memory     int64
		took, trip time.Duration
		pauses     int
		within     time.Duration
	}{
		"small":                       {256 * mib, 15 * ms, 80 * ms, 0, ReadyDeadline},
		"small, and slow last time":   {256 * mib, 200 * ms, 80 * ms, 4, ReadyDeadline},
		"small, on starved cores":     {256 * mib, 200 * ms, 80 * ms, 5, ReadyDeadline},
		"small, after others' faults": {256 * mib, 15 * ms, 80 * ms, 10, ReadyDeadline},
		"large, after others' faults": {2048 * mib, 15 * ms, 80 * ms, 10, 25 * ms},
		"large":                       {2048 * mib, 60 * ms, 20 * ms, 0, longestCheck},
		"large, and far":              {2048 * mib, 60 * ms, 130 * ms, 0, 70 * ms},
		"large, and too far":          {2048 * mib, 60 * ms, 150 * ms, 0, 0},
		"too large":                   {8192 * mib, 300 * ms, 20 * ms, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var m Move
			m.Observe(outlookOf(0, c.trip))
			require.NoError(t, m.Stayed(morning, c.pauses, errors.New("READY was late")))
			without := m.Freeze()
			m.Checked(c.memory, c.took)
			require.Equal(t, c.within, m.CheckWithin())
			require.Equal(t, without+min(c.took, c.within), m.Freeze())
		})
	}
}
