package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// look gives a move the outlook of one changed page, a sprint's gap after the last, and returns what it does.
func (s *script) look(prepared bool, edit func(*Outlook)) Action {
	const trip = 40 * time.Millisecond
	s.now = s.now.Add(sprintGap)
	o := outlookOf(4096, trip)
	o.At, o.Echo, o.Answered = s.now, trip, true
	edit(&o)
	s.Observe(o)
	action, err := s.Next(s.now, prepared, true)
	require.NoError(s.t, err)
	return action
}

func loading(since time.Duration) func(*Outlook) {
	return func(o *Outlook) { o.Loaded, o.Loading = false, since }
}

func TestAnAttemptOpensDuringAQuickLoadAndItsPauseWaitsForThat(t *testing.T) {
	s := &script{t: t, now: morning}
	require.Equal(t, SendRound, s.look(false, loading(0)), "a large memory is loaded first")
	require.Equal(t, OpenAttempt, s.look(false, loading(time.Millisecond)))
	for range 5 {
		require.Equal(t, SendSprint, s.look(true, loading(quickLoad)))
	}
	require.Equal(t, SendRound, s.look(true, loading(time.Second)), "a strained receiver is spared the sprints")
	require.Equal(t, SendSprint, s.look(true, func(*Outlook) {}))
	require.Equal(t, Pause, s.look(true, func(*Outlook) {}))
}

func TestADesktopThatOutpacesSprintsIsNotPausedBeforeItsLoadEither(t *testing.T) {
	s := &script{t: t, now: morning}
	require.Equal(t, OpenAttempt, s.look(false, loading(time.Millisecond)))
	s.outpaced, s.excused = true, true
	require.Equal(t, SendRound, s.look(true, loading(time.Millisecond)))
	require.Equal(t, Pause, s.look(true, func(*Outlook) {}))
}

func TestSprintsAreSparedOnlyWhileLittleChangesAndThePathWasLatelyClear(t *testing.T) {
	s := &script{t: t, now: morning}
	spared := func(edit func(*Outlook)) bool {
		require.Equal(t, SendSprint, s.look(false, edit))
		return s.Spares()
	}
	quiet := func(*Outlook) {}
	require.Equal(t, OpenAttempt, s.look(false, quiet))
	var pattern []bool
	for range 6 {
		pattern = append(pattern, spared(quiet))
	}
	require.Equal(t, []bool{false, true, true, true, false, true}, pattern, "one in two round trips shows the path")
	require.False(t, spared(func(o *Outlook) { o.Bytes = 64 << 10 }))
	require.False(t, spared(func(o *Outlook) { o.Echo *= 2 }), "an answer is late")
	require.True(t, spared(quiet))
}
