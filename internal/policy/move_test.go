package policy

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// A script drives a move over a path of 40 ms.
type script struct {
	Move
	t   require.TestingT
	now time.Time
}

func (s *script) step(bytes int64, prepared, answered bool) Action {
	const trip = 40 * time.Millisecond
	s.now = s.now.Add(sprintGap)
	o := outlookOf(bytes, trip)
	o.At, o.Echo, o.Answered = s.now, trip, answered
	s.Observe(o)
	action, err := s.Next(s.now, prepared, true)
	require.NoError(s.t, err)
	return action
}

func TestAMoveGoesThroughItsPhases(t *testing.T) {
	s := &script{t: t, now: morning}
	require.Equal(t, SendRound, s.step(100*mib, false, false))
	require.Equal(t, MoveClass, s.Need(mib).Class)
	require.Equal(t, OpenAttempt, s.step(mib/8, false, false))
	require.Equal(t, SendSprint, s.step(mib/8, false, false))
	require.Equal(t, CutoverClass, s.Need(mib).Class)
	require.Equal(t, SendSprint, s.step(4096, false, true), "the destination has yet to open the attempt")
	require.Equal(t, SendRound, s.step(50*mib, true, true), "a burst of writes is too much for a sprint")
	require.Equal(t, Attempting, s.Phase())
	require.Equal(t, SendSprint, s.step(4096, true, true), "only a sprint can show a lull")
	require.Equal(t, Pause, s.step(4096, true, true))

	require.NoError(t, s.Stayed(s.now, 1, errors.New("READY was late")))
	for paused := s.now; s.step(4096, false, false) != OpenAttempt; {
		require.Equal(t, Retrying, s.Phase())
		require.LessOrEqual(t, s.now.Sub(paused), betweenPauses)
	}
	require.ErrorContains(t, s.Stayed(s.now, mostPauses, errors.New("READY was late")), "20 pauses left the desktop where it was; the last: READY was late")
}

func TestSprintsGoOnWhileALapsedAttemptIsReplaced(t *testing.T) {
	s, lapsed := &script{t: t, now: morning}, errors.New("no moment came")
	require.Equal(t, OpenAttempt, s.step(mib/8, false, false))
	for range sprintAcross {
		require.Equal(t, SendSprint, s.step(mib/8, true, false))
		require.NoError(t, s.Stayed(s.now, 0, lapsed))
		closed := s.now
		for action := s.step(4096, false, true); action != OpenAttempt; action = s.step(4096, false, true) {
			require.Equal(t, SendSprint, action)
		}
		require.Greater(t, s.now.Sub(closed), betweenAttempts, "a cancel needs the gap")
		require.Equal(t, CutoverClass, s.Need(0).Class)
	}
	require.Equal(t, SendSprint, s.step(mib/8, true, false))
	require.NoError(t, s.Stayed(s.now, 0, lapsed))
	require.Equal(t, SendRound, s.step(4096, false, true), "it has held its part of the link for long enough")
}

func TestSprintsStopForADestinationThatDeclinesOrABurstBetweenAttempts(t *testing.T) {
	for prepared, bytes := range map[bool]int64{false: 4096, true: 50 * mib} {
		s := &script{t: t, now: morning}
		require.Equal(t, OpenAttempt, s.step(mib/8, false, false))
		require.Equal(t, SendSprint, s.step(mib/8, prepared, false))
		require.NoError(t, s.Stayed(s.now, 0, errors.New("closed")))
		require.Equal(t, SendRound, s.step(bytes, false, true))
		require.Equal(t, Retrying, s.Phase())
	}
}

func TestRoundsThatWaitForTheLoadAreRarerForMorePages(t *testing.T) {
	for pages, want := range map[int]time.Duration{100: idleRound, 2000: 640 * time.Millisecond, 10000: longestIdleRound} {
		var m Move
		m.Observe(Outlook{At: morning, Pages: pages})
		require.Equal(t, want, m.NextRound(true).Sub(morning))
		require.Equal(t, shortestRound, m.NextRound(false).Sub(morning))
	}
}

func TestASprintHoldsItsOwnSizeOrItsFloorAndNotBoth(t *testing.T) {
	s := &script{t: t, now: morning}
	require.Equal(t, OpenAttempt, s.step(mib/8, false, false))
	require.Equal(t, SendSprint, s.step(4096, false, false))
	small, large := entry{Demand: Demand{Need: s.Need(4096)}}, entry{Demand: Demand{Need: s.Need(mib)}}
	require.Equal(t, small.Floor, small.appetite())
	require.InEpsilon(t, mib/lookahead.Seconds(), large.appetite(), 0.01)
}

func TestOneBurstThatOutpacesSprintsDoesNotEndThem(t *testing.T) {
	s := &script{t: t, now: morning}
	burst := func() {
		for s.step(mib/4, false, false) == SendSprint {
			require.Less(t, s.now.Sub(morning), time.Second)
		}
		require.Equal(t, Attempting, s.Phase())
	}
	require.Equal(t, OpenAttempt, s.step(mib/8, false, false))
	burst()
	require.Equal(t, SendSprint, s.step(4096, true, false))
	burst()
	require.Equal(t, Pause, s.step(4096, true, false), "after a second, it pauses straight after a round")
}

func TestAMovePausesOnlyInAnOpenAttemptAndWithSlack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &script{t: t, now: morning}
		var open bool
		var paused time.Time
		for range 100 {
			prepared := open && rapid.Bool().Draw(t, "prepared")
			switch s.step(int64(1)<<rapid.IntRange(10, 22).Draw(t, "log bytes"), prepared, rapid.Bool().Draw(t, "answered")) {
			case OpenAttempt:
				require.False(t, open)
				open = true
			case SendSprint:
				require.True(t, open)
			case Pause:
				require.True(t, prepared)
				require.Less(t, s.ready(), ReadyDeadline)
				require.Greater(t, s.now.Sub(paused), betweenPauses)
				require.NoError(t, s.Stayed(s.now, 1, errors.New("no")))
				open, paused = false, s.now
			}
		}
	})
}

func TestAMoveWhoseAttemptsAreDeclinedIsNotSaidNotToConverge(t *testing.T) {
	s, cause := &script{t: t, now: morning}, errors.New("a/4 does not hold the disk yet")
	var refusal error
	for refusal == nil {
		if s.step(4096, false, false) == SendSprint {
			refusal = s.Stayed(s.now, 0, cause)
		}
	}
	require.ErrorIs(t, refusal, cause)
	require.Greater(t, s.now.Sub(morning), giveUpAfter*9/10)
}

func TestAMoveThatStopsConvergingAfterADeclinedAttemptIsRefused(t *testing.T) {
	s := &script{t: t, now: morning}
	require.Equal(t, OpenAttempt, s.step(4096, false, false))
	require.NoError(t, s.Stayed(s.now, 0, errors.New("declined")))
	var refusal error
	for o := outlookOf(50*mib, 40*time.Millisecond); refusal == nil && o.At.Sub(morning) < 2*patience; {
		o.At = o.At.Add(time.Second)
		s.Observe(o)
		_, refusal = s.Next(o.At, false, true)
	}
	require.ErrorContains(t, refusal, "does not converge")
}

func TestAnIdleMoveMeasuresALongRoundTripAgain(t *testing.T) {
	const short, long = 40 * time.Millisecond, 700 * time.Millisecond
	probes := func(bytes int64, least, trip time.Duration) bool {
		var m Move
		o := outlookOf(bytes, least)
		o.Path.RTT = trip
		m.Observe(o)
		return m.Probes()
	}
	require.True(t, probes(0, short, long))
	require.True(t, probes(0, long, long), "the stream has known no other")
	require.False(t, probes(0, short, 2*short), "its sprints will measure it")
	require.False(t, probes(mib, short, long), "its pages will")
}

func TestANearReceiverIsWarnedOfThePause(t *testing.T) {
	actions := func(trip time.Duration, pages ...int64) (all []Action) {
		var m Move
		for _, left := range pages {
			o := outlookOf(left*4096, trip)
			o.Link, o.Echo, o.Answered = Line{perByte: 1e-9}.InsideSite(), trip, true
			m.Observe(o)
			action, err := m.Next(o.At, true, true)
			require.NoError(t, err)
			all = append(all, action)
		}
		return all[2:] // after the attempt and the first sprint
	}
	const near, far = 200 * time.Microsecond, 20 * time.Millisecond
	require.Equal(t, []Action{Pause}, actions(far, 150, 150, 150))
	require.Equal(t, []Action{SendSprint, Pause}, actions(near, 1, 1, 1, 1))
	require.Equal(t, []Action{SendSprint, SendSprint, Pause}, actions(near, 900, 900, 900, 100, 400))
	require.Equal(t, []Action{SendSprint, SendSprint, Pause}, actions(near, 1, 1, 1, 5000, 1), "a second lull is not spent on a warning")
}
