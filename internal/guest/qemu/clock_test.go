package qemu

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestALoadPutsTheClocksForwardByAllThatTheyHaveLost(t *testing.T) {
	const perNanosecond, shown, lost = 3, 100 * time.Second, 2 * time.Second
	timer := func(at time.Duration) []byte {
		stream := binary.BigEndian.AppendUint64([]byte("before"+timerSection), uint64(perNanosecond*at))
		return binary.BigEndian.AppendUint64(append(stream, "-unused-"...), uint64(at))
	}
	saved, now := time.Unix(1e9, 0), clock.Time(time.Hour)
	for name, c := range map[string]struct {
		reading
		gap, want time.Duration
	}{
		"clocks that agree":        {reading{shown + lost, saved.UnixNano()}, 80 * time.Millisecond, shown + lost + 80*time.Millisecond},
		"a node that is ahead":     {reading{shown + lost, saved.UnixNano()}, time.Hour, shown + lost + usualGap},
		"a node that is behind":    {reading{shown + lost, saved.UnixNano()}, -time.Hour, shown + lost + usualGap},
		"the release before":       {reading{}, 0, shown + usualGap},
		"back from a stay on that": {reading{time.Second, saved.UnixNano()}, shown, shown + usualGap},
	} {
		var k timekeeper
		stream := timer(shown)
		k.advance(stream, c.reading, now, saved.Add(c.gap))
		require.Equal(t, timer(c.want), stream, name)
		k.start(now.Add(time.Second))
		require.Equal(t, c.want+time.Minute, k.read(now.Add(time.Minute), saved).due, name)
	}
}

func TestALongLossIsMadeUpInStepsThatNoGuestTakesForAStepBack(t *testing.T) {
	const halfTheHPET = 1 << 31 * 10 * time.Nanosecond
	shown, wall, now := 100*time.Second, time.Unix(1e9, 0), clock.Time(time.Hour)
	stream := binary.BigEndian.AppendUint64([]byte(timerSection+"\x00-cycles-unused-"), uint64(shown))
	saved := reading{shown + 40*time.Second, wall.UnixNano()}
	for move := range 3 {
		var k timekeeper
		k.advance(stream, saved, now, wall)
		next := time.Duration(binary.BigEndian.Uint64(stream[len(stream)-8:]))
		require.Less(t, next-shown, halfTheHPET)
		shown, saved = next, k.read(now, wall)
		if move == 0 {
			openbug.Shows(t, "move-stops-guests-timers", func(t openbug.T) { require.Equal(t, saved.due, shown, "one move has not made it all up") })
		}
	}
	require.Equal(t, 140*time.Second, shown)
}
