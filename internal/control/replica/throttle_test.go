package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/loop"
)

// A steppedLoop has only a clock and timers, of whole milliseconds.
type steppedLoop struct {
	loop.Loop
	now    clock.Time
	timers map[clock.Time][]func()
}

func newSteppedLoop() *steppedLoop {
	return &steppedLoop{now: clock.Time(time.Hour), timers: map[clock.Time][]func(){}}
}

func (l *steppedLoop) Now() clock.Time { return l.now }

func (l *steppedLoop) After(d time.Duration, f func()) {
	l.timers[l.now.Add(d)] = append(l.timers[l.now.Add(d)], f)
}

func (l *steppedLoop) run(d time.Duration) {
	for end := l.now.Add(d); l.now < end; {
		l.now = l.now.Add(time.Millisecond)
		for _, f := range l.timers[l.now] {
			f()
		}
	}
}

// sendForEver sends a disk in pieces that each take so long, and counts them.
func sendForEver(t *Throttle, each time.Duration, urgent func() bool) (pieces *int) {
	pieces = new(int)
	var send func(release func())
	send = func(release func()) {
		*pieces++
		t.Loop.After(each, release)
		t.Loop.After(time.Millisecond, func() { t.acquire(urgent, send) })
	}
	t.acquire(urgent, send)
	return pieces
}

func TestADiskThatAMoveWaitsForGoesFirst(t *testing.T) {
	l, moving := newSteppedLoop(), false
	throttle := &Throttle{Loop: l}
	for i := range 19 {
		sendForEver(throttle, time.Duration(91+i)*time.Millisecond, nil)
	}
	pieces := sendForEver(throttle, 100*time.Millisecond, func() bool { return moving })
	l.run(10 * time.Second)
	require.InDelta(t, 20, *pieces, 2)
	*pieces, moving = 0, true
	l.run(10 * time.Second)
	require.Greater(t, *pieces, 200)
}

func TestSlowRepairsWaitForCutoversButNotForEver(t *testing.T) {
	// sent counts the pieces of a length of time that begins with a cutover.
	sent := func(each, cutover, length time.Duration, urgent bool) int {
		l := newSteppedLoop()
		var ends clock.Time
		pieces := sendForEver(&Throttle{Loop: l, Cutover: func() bool { return l.now < ends }}, each, func() bool { return urgent })
		l.run(time.Second)
		*pieces, ends = 0, l.now.Add(cutover)
		l.run(length)
		return *pieces
	}
	const slow, quick = 2 * slowPiece, slowPiece / 2
	require.Zero(t, sent(slow, 2*time.Second, 2*time.Second, false))
	require.Positive(t, sent(slow, 2*time.Second, 2*time.Second+2*attemptGap, false))
	require.Equal(t, sent(slow, 0, time.Second, true), sent(slow, time.Second, time.Second, true))
	require.Equal(t, sent(quick, 0, time.Second, false), sent(quick, time.Second, time.Second, false))
	require.InEpsilon(t, sent(slow, 0, 20*mostHeld, false)/2, sent(slow, time.Hour, 20*mostHeld, false), 0.1)
}
