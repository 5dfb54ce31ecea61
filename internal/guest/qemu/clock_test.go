package qemu

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

func TestALoadPutsTheClocksForwardByAllThatTheyHaveLost(t *testing.T) {
	const perNanosecond, shown, lost = 3, 100 * time.Second, time.Second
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

const halfTheHPET = 1 << 31 * 10 * time.Nanosecond

func TestALongLossIsMadeUpInStepsThatNoGuestTakesForAStepBack(t *testing.T) {
	const longestIdle, shown, loss = 19112604467 * time.Nanosecond, 100 * time.Second, time.Hour // Linux's max_idle_ns
	wall, now := time.Unix(1e9, 0), clock.Time(24*time.Hour)
	stream, err := binary.Append([]byte(timerSection), binary.BigEndian, clocks{Cycles: 3 * uint64(shown), Shown: shown})
	require.NoError(t, err)
	var k timekeeper
	k.advance(stream, reading{shown + loss, wall.UnixNano()}, now, wall)
	c, _ := clocksIn(stream)
	for before := shown; ; before, c = c.Shown, k.forward(c, now) {
		require.Less(t, longestIdle+c.Shown-before, halfTheHPET)
		if k.lost < leastLoss {
			break
		}
	}
	require.Equal(t, clocks{Cycles: 3 * uint64(shown+loss), Shown: shown + loss}, c, "one move has made it all up")
}

func TestKVMsClockGoesForwardWithTheOthers(t *testing.T) {
	const shown, lost, ahead = 100 * time.Second, 2 * time.Second, 30 * time.Millisecond
	clocks := func(at time.Duration) []byte {
		stream := binary.BigEndian.AppendUint64(append([]byte(timerSection), make([]byte, 16)...), uint64(at))
		return binary.BigEndian.AppendUint64(append(stream, "between"+kvmClockSection...), uint64(at+ahead))
	}
	stream, saved := clocks(shown), time.Unix(1e9, 0)
	new(timekeeper).advance(stream, reading{shown + lost, saved.UnixNano()}, clock.Time(time.Hour), saved)
	require.Equal(t, clocks(shown+lost), stream)
}

func TestAWakingLeapsAllTheWayButShowsTheHPETAtMostAStep(t *testing.T) {
	const shown, offset = 100 * time.Second, -time.Second
	stream := func(at, hpet time.Duration) []byte {
		stream, _ := binary.Append([]byte(timerSection), binary.BigEndian, clocks{Cycles: 3 * uint64(at), Shown: at})
		stream = binary.BigEndian.AppendUint64(append(stream, kvmClockSection...), uint64(at))
		return binary.BigEndian.AppendUint64(append(stream, hpetSection...), uint64(hpet))
	}
	saved, now := time.Unix(1e9, 0), clock.Time(time.Hour)
	for slept, hidden := range map[time.Duration]time.Duration{
		-time.Hour: 0, time.Second: 0, 30 * time.Second: 28 * time.Second, 5000*hpetTurn + time.Second: 0, 5000*hpetTurn + 7*time.Second: 5 * time.Second,
	} {
		var k timekeeper
		woken := stream(shown, offset)
		k.wake(woken, reading{shown, saved.UnixNano()}, now, saved.Add(slept))
		require.Equal(t, stream(shown+max(slept, 0), offset-hidden), woken, slept)
		require.Zero(t, k.lost, "no step may follow")
	}
}
