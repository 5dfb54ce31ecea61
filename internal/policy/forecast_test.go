package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const linkRate = 10 * mib

func outlookOf(bytes int64, trip time.Duration) Outlook {
	return Outlook{
		At: morning, Pages: int(bytes / page.Size), Bytes: bytes, Loaded: true,
		Path: Path{RTT: trip, MinRTT: trip}, Link: Status{Known: true, Rate: linkRate, Capacity: linkRate},
	}
}

// rounds goes on until a move could pause, is refused, or has taken an hour. The desktop changes ratio times what the link carries.
func rounds(o Outlook, ratio float64) (fits bool, took time.Duration, err error) {
	var f forecast
	for ; o.At.Sub(morning) < time.Hour && err == nil; err = f.hopeless() {
		if f.observe(o); f.nearlyFits() && f.lull(time.Minute) {
			return true, o.At.Sub(morning), nil
		}
		length := max(OnLink(o.Bytes, linkRate), shortestRound)
		o.At, o.Bytes = o.At.Add(length), min(int64(ratio*linkRate*length.Seconds()), 256*mib)
	}
	return false, o.At.Sub(morning), err
}

func TestAMoveConvergesOrIsRefusedInBoundedTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ratio := rapid.Float64Range(0, 3).Draw(t, "ratio")
		o := outlookOf(256*mib, 40*time.Millisecond)
		o.Pages = 0
		fits, took, err := rounds(o, ratio)
		require.Less(t, took, time.Hour)
		if ratio < 0.8 {
			require.True(t, fits, err)
		} else if ratio >= 1 {
			require.ErrorContains(t, err, "the link carries 10 MiB/s")
		}
	})
}

func TestALaneIsDrainedWhenLittleIsLeftOrRoundsStopShrinking(t *testing.T) {
	drained := func(sizes ...int64) bool {
		var f forecast
		for i, size := range sizes {
			o := outlookOf(size, 40*time.Millisecond)
			o.At, o.Link.Rate = morning.Add(time.Duration(i)*time.Second), linkRate/8
			f.observe(o)
		}
		return f.drained()
	}
	require.False(t, drained(3*mib, mib/4))
	require.True(t, drained(3*mib, mib/4, mib/32))
	require.True(t, drained(3*mib, mib/4, mib/4))
}

func TestEvenAnIdleDesktopIsRefusedOverTooLongAPath(t *testing.T) {
	o := outlookOf(0, ReadyDeadline)
	o.Link.Rate /= 4 // since it asks for so little
	_, _, err := rounds(o, 0)
	require.ErrorContains(t, err, "round trip of "+ReadyDeadline.String())
}

func TestWaitingForTheLinkOrTheDestinationIsNotHopeless(t *testing.T) {
	queued, loading := outlookOf(256*mib, time.Millisecond), outlookOf(256*mib, time.Millisecond)
	queued.Link.Rate, loading.Loaded = 0, false
	for _, o := range []Outlook{queued, loading} {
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
		f := forecast{Outlook: outlookOf(rapid.Int64Range(0, 8*mib).Draw(t, "bytes"), millis("trip"))}
		f.Path.RTT += millis("queue")
		if waited := 10 * millis("for a lull"); f.lull(waited) {
			require.Less(t, f.Path.RTT+OnLink(f.Bytes, linkRate), ReadyDeadline)
			require.True(t, f.lull(2*waited))
		}
	})
}

func TestALullNeedsAnAnsweredSprintAndWaitsOutAQueue(t *testing.T) {
	f := forecast{Outlook: outlookOf(0, 80*time.Millisecond)}
	require.False(t, f.calm(time.Hour))
	f.Answered = true
	require.True(t, f.calm(0))
	f.Path.RTT += 50 * time.Millisecond
	require.False(t, f.calm(f.Path.RTT))
	require.True(t, f.calm(time.Second), "the link's whole queue must not outlast an attempt")
}

func TestSprintsGoOnWhileTheyShrink(t *testing.T) {
	f := forecast{Outlook: outlookOf(mib/4, 0)}
	require.False(t, f.spent(0))
	require.False(t, f.spent(2*f.work()))
	require.True(t, f.spent(f.work()))
	f.Outlook = outlookOf(page.Size, 0)
	require.True(t, f.spent(0))
}

func TestSprintsGiveUpOnlyOnADesktopThatKeepsTheLinkFull(t *testing.T) {
	f := forecast{Outlook: outlookOf(0, 0)}
	require.True(t, f.outpaces(linkRate*8/10, time.Second))
	require.False(t, f.outpaces(linkRate/2, time.Second))
	require.False(t, f.outpaces(linkRate/100, 10*time.Millisecond), "a moment shows nothing")
}

func TestAGaugeErrsLow(t *testing.T) {
	var g Gauge
	for range leastCosts {
		require.Zero(t, g.Typical(), "too little is known")
		g.costs = append(g.costs, page.Size)
	}
	require.EqualValues(t, page.Size, g.Typical())
	g.costs = append(g.costs, make([]int, leastCosts/2)...)
	require.Less(t, g.Typical(), int64(page.Size*3/4))
	g.costs = append(g.costs, make([]int, leastCosts)...)
	require.Zero(t, g.Typical(), "most changes are free")
}

func TestRetriesSlowDownUntilSomethingIsSent(t *testing.T) {
	var r Retries
	first, _ := r.Move(morning, Broken, 0)
	for range 20 {
		wait, giveUp := r.Move(morning.Add(giveUpAfter), Broken, 0)
		require.LessOrEqual(t, wait, retryAtMost)
		require.False(t, giveUp)
	}
	require.Equal(t, retryAtMost, r.wait)
	late := morning.Add(giveUpAfter + time.Second)
	_, giveUp := r.Move(late, Broken, 0)
	require.True(t, giveUp)
	wait, giveUp := r.Move(late, Broken, 1)
	require.Equal(t, first, wait)
	require.False(t, giveUp)
	_, giveUp = r.Move(late.Add(Scale(1).Clock(Day)), Held, 1)
	require.False(t, giveUp, "an operator may hold a move for any time")
}

func TestAMoveOutlastsACutOfItsSiteButNotOfItsDestination(t *testing.T) {
	const week = 7 * 24 * time.Hour
	var r Retries
	fails := func(at, silence time.Duration) bool {
		r.Unheard(morning.Add(at), silence)
		_, giveUp := r.Move(morning.Add(at), Broken, 0)
		return giveUp
	}
	for at := time.Duration(0); at <= week; at += time.Minute {
		require.False(t, fails(at, at), at)
	}
	require.False(t, fails(week+giveUpAfter, time.Second))
	require.True(t, fails(week+giveUpAfter+time.Second, time.Second))
}
