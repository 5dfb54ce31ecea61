package send

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

const (
	mib      = 1 << 20
	linkRate = 10 * mib
)

func outlookOf(bytes int64, trip time.Duration) outlook {
	return outlook{
		at: morning, pages: int(bytes / page.Size), bytes: bytes, loaded: true,
		socket: wan.Stats{RTT: trip, MinRTT: trip}, link: uplink.Status{Known: true, Rate: linkRate, Capacity: linkRate},
	}
}

// rounds goes on until a move could pause, is refused, or has taken an hour. The desktop changes ratio times what the link carries.
func rounds(o outlook, ratio float64) (fits bool, took time.Duration, err error) {
	var f forecast
	for ; o.at.Sub(morning) < time.Hour && err == nil; err = f.hopeless() {
		if f.observe(o); f.nearlyFits() && f.lull(time.Minute) {
			return true, o.at.Sub(morning), nil
		}
		length := max(onLink(o.bytes, linkRate), shortestRound)
		o.at, o.bytes = o.at.Add(length), min(int64(ratio*linkRate*length.Seconds()), 256*mib)
	}
	return false, o.at.Sub(morning), err
}

func TestAMoveConvergesOrIsRefusedInBoundedTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ratio := rapid.Float64Range(0, 3).Draw(t, "ratio")
		o := outlookOf(256*mib, 40*time.Millisecond)
		o.pages = 0
		fits, took, err := rounds(o, ratio)
		require.Less(t, took, time.Hour)
		if ratio < 0.8 {
			require.True(t, fits, err)
		} else if ratio >= 1 {
			require.ErrorContains(t, err, "the link carries 10 MiB/s")
			require.True(t, err.(protocol.Refusal).Final) //nolint:errorlint // it is not wrapped
		}
	})
}

func TestALaneIsDrainedWhenLittleIsLeftOrRoundsStopShrinking(t *testing.T) {
	drained := func(sizes ...int64) bool {
		var f forecast
		for i, size := range sizes {
			o := outlookOf(size, 40*time.Millisecond)
			o.at, o.link.Rate = morning.Add(time.Duration(i)*time.Second), linkRate/8
			f.observe(o)
		}
		return f.drained()
	}
	require.False(t, drained(3*mib, mib/4))
	require.True(t, drained(3*mib, mib/4, mib/32))
	require.True(t, drained(3*mib, mib/4, mib/4))
}

func TestEvenAnIdleDesktopIsRefusedOverTooLongAPath(t *testing.T) {
	o := outlookOf(0, handoff.ReadyDeadline)
	o.link.Rate /= 4 // since it asks for so little
	_, _, err := rounds(o, 0)
	require.ErrorContains(t, err, "round trip of "+handoff.ReadyDeadline.String())
}

func TestWaitingForTheLinkOrTheDestinationIsNotHopeless(t *testing.T) {
	queued, loading := outlookOf(256*mib, time.Millisecond), outlookOf(256*mib, time.Millisecond)
	queued.link.Rate, loading.loaded = 0, false
	for _, o := range []outlook{queued, loading} {
		for _, ratio := range []float64{0, 2} {
			fits, _, err := rounds(o, ratio)
			require.False(t, fits)
			require.NoError(t, err)
		}
	}
}

func TestAPauseAlwaysLeavesSlack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		millis := func(name string) time.Duration {
			return time.Duration(rapid.IntRange(0, 400).Draw(t, name)) * time.Millisecond
		}
		f := forecast{outlook: outlookOf(rapid.Int64Range(0, 8*mib).Draw(t, "bytes"), millis("trip"))}
		f.socket.RTT += millis("queue")
		if waited := 10 * millis("for a lull"); f.lull(waited) {
			require.Less(t, f.socket.RTT+onLink(f.bytes, linkRate), handoff.ReadyDeadline)
			require.True(t, f.lull(2*waited))
		}
	})
}

func TestALullNeedsAnAnsweredSprintAndWaitsOutAQueue(t *testing.T) {
	f := forecast{outlook: outlookOf(0, 80*time.Millisecond)}
	require.False(t, f.calm(time.Hour))
	f.timed = true
	require.True(t, f.calm(0))
	f.socket.RTT += 50 * time.Millisecond
	require.False(t, f.calm(f.socket.RTT))
	require.True(t, f.calm(handoff.SettleAfter/2), "the link's whole queue must not outlast an attempt")
}

func TestSprintsGoOnWhileTheyShrink(t *testing.T) {
	f := forecast{outlook: outlookOf(mib/4, 0)}
	require.False(t, f.spent(0))
	require.False(t, f.spent(2*f.work()))
	require.True(t, f.spent(f.work()))
	f.outlook = outlookOf(page.Size, 0)
	require.True(t, f.spent(0))
}

func TestSprintsGiveUpOnlyOnADesktopThatKeepsTheLinkFull(t *testing.T) {
	f := forecast{outlook: outlookOf(0, 0)}
	require.True(t, f.outpaced(linkRate*8/10, time.Second))
	require.False(t, f.outpaced(linkRate/2, time.Second))
	require.False(t, f.outpaced(linkRate/100, 10*time.Millisecond), "a moment shows nothing")
}

func TestAGaugeErrsLow(t *testing.T) {
	var g gauge
	for range leastHits {
		require.Zero(t, g.typicalCost(), "too little is known")
		g.costs = append(g.costs, page.Size)
	}
	require.EqualValues(t, page.Size, g.typicalCost())
	g.costs = append(g.costs, make([]int, leastHits/2)...)
	require.Less(t, g.typicalCost(), int64(page.Size*3/4))
	g.costs = append(g.costs, make([]int, leastHits)...)
	require.Zero(t, g.typicalCost(), "most changes are free")
}

func TestRetriesSlowDownUntilSomethingIsSent(t *testing.T) {
	var f failures
	broke := protocol.Refusal{Reason: "broken"}
	first := f.note(broke, Progress{MoveID: "m"})
	since := f.since
	for range 20 {
		require.LessOrEqual(t, f.note(broke, Progress{MoveID: "m"}), retryAtMost)
	}
	require.Equal(t, retryAtMost, f.wait)
	require.Equal(t, since, f.since)
	require.Equal(t, first, f.note(broke, Progress{MoveID: "m", BytesSent: 1}))
}
