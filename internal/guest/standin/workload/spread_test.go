package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// idle boots a desktop that writes nothing by itself, with 2,047 pages and as many blocks to write.
func idle(t *testing.T) *machine {
	m := boot(t, profile(t, "dirty_mib_s = 0\ndisk_write_kib_s = 0\noverlay_mib = 8", 8, 16))
	m.run(tick)
	m.forget()
	return m
}

func TestSpreadWritesEachPageOnceAndEvenly(t *testing.T) {
	m := idle(t)
	spreads := []Spread{{ID: 1, MemoryPercent: 50, OverlayPercent: 25, Over: 4 * time.Second}}
	for _, quarters := range []int{1, 2, 3, 4, 4} {
		m.Spread(spreads)
		m.run(time.Second)
		require.Equal(t, []int{256 * quarters, 128 * quarters}, []int{len(m.touched), len(m.written)})
		require.Equal(t, []int{len(m.touched), len(m.written)}, []int{sum(m.touched), sum(m.written)})
	}
	require.Empty(t, m.s.Spreads)
}

func TestSpreadLeavesOutWhatWasDueBeforeABoot(t *testing.T) {
	m := idle(t)
	m.Spread([]Spread{{ID: 1, MemoryPercent: 50, Over: 4 * time.Second, Passed: 3 * time.Second}})
	m.run(4 * time.Second)
	require.Equal(t, 256, sum(m.touched))
}

func TestAShareOfASpreadRecurs(t *testing.T) {
	m := idle(t)
	m.Spread([]Spread{{ID: 1, MemoryPercent: 50, OverlayPercent: 50, Over: 40 * time.Second, RecurringPercent: 25, RecurEvery: time.Second}})
	m.run(50 * time.Second)
	for _, writes := range []map[page.Number]int{m.touched, m.written} {
		again := 0
		for _, n := range writes {
			again += min(n-1, 1)
		}
		require.Len(t, writes, 1024)
		require.InDelta(t, 250, again, 6, "a quarter recur, though the last few have no time to")
		require.InEpsilon(t, 256*20, sum(writes)-1024, 0.02, "each recurs for half of the span on average")
	}
}

func TestSpreadsMoveWithTheDesktopAndEndAtAReadBack(t *testing.T) {
	stayed := idle(t)
	for id := range uint64(MaxSpreads) {
		stayed.Spread([]Spread{{ID: id + 1, MemoryPercent: 10.1, OverlayPercent: 10.1, Over: time.Minute, RecurringPercent: 33.3, RecurEvery: time.Second}})
	}
	stayed.run(5 * time.Second)
	require.NoError(t, stayed.Save())
	moved, memory := newMachine(t, slices.Clone(stayed.ram), slices.Clone(stayed.disk))
	var err error
	moved.Workload, err = Continue(memory)
	require.NoError(t, err)

	stayed.forget()
	stayed.run(5 * time.Second)
	moved.run(5 * time.Second)
	require.NotEmpty(t, moved.written)
	require.Equal(t, stayed.touched, moved.touched)
	require.Equal(t, stayed.written, moved.written)

	moved.forget()
	moved.Take(Job{ID: 1, ReadBack: true})
	moved.run(5 * time.Second)
	require.Empty(t, moved.written)
}

func TestARateEndsTheLastOneAndNoOtherSpread(t *testing.T) {
	m := idle(t)
	m.Spread([]Spread{{ID: 1, MemoryPercent: 50, Over: 4 * time.Second, Rate: true}, {ID: 2, OverlayPercent: 25, Over: 4 * time.Second}})
	m.run(time.Second)
	m.Spread([]Spread{{ID: 3, MemoryPercent: 25, Over: time.Second, Rate: true}})
	m.run(4 * time.Second)
	require.Equal(t, []int{256 + 512, 512}, []int{sum(m.touched), sum(m.written)})
	require.Empty(t, m.s.Spreads)
}
