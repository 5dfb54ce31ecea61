package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A countingTape fills its pages, and then has a record each millisecond for a second. A record adds one to a page's first byte.
type countingTape struct{}

const tapePages = 100

func (countingTape) Pages() int { return tapePages }
func (countingTape) Due(age time.Duration) int {
	return tapePages + int(min(age, time.Second).Milliseconds())
}

func (countingTape) Play(record int, writable func(page.Number) []byte) error {
	writable(page.Number(record % tapePages))[0]++
	return nil
}

func TestAReplayContinuesWhereItWasSavedAndThenIdles(t *testing.T) {
	p := profile(t, "disk_off = true", 1, 1).Sized(tapePages, mib)
	p.Trace = "counting"
	m, memory := newMachine(t, make([]byte, p.MemoryBytes()), nil)
	memory.Tape = countingTape{}
	m.Workload = Boot(memory, 0, p, testKey, 7, 1)
	run := func(ticks int) {
		for range ticks {
			for m.Advance(tick); m.step(); {
				continue
			}
		}
	}
	each := func(want byte) {
		for n := range tapePages {
			require.Equal(t, slices.Concat([]byte{want}, make([]byte, page.Size-1)), page.At(m.ram, firstPage+n))
		}
	}
	require.False(t, m.Ready())
	run(1)
	require.True(t, m.Ready())
	each(1)

	run(30)
	require.Equal(t, minInterval, m.Interval())
	require.NoError(t, m.Save())
	_, err := Continue(Memory{Bytes: m.ram})
	require.ErrorContains(t, err, "does not fit the tape")
	m.Workload, err = Continue(memory)
	require.NoError(t, err)
	run(10)
	each(5)

	run(100)
	each(11)
	require.Equal(t, Counters{Steps: 141, Scheduled: 1000, Done: 1000}, m.Counters())
	require.Equal(t, maxInterval, m.Interval())

	p.Trace = ""
	m.Behave(p)
	run(10)
	require.Greater(t, m.Counters().Done, uint64(1000))
}
