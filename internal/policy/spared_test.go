package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// look gives a move the outlook of one changed page, a sprint's gap after the last, and returns what it does while its attempt is being opened.
func (s *script) look(edit func(*Outlook)) Action {
	const trip = 40 * time.Millisecond
	s.now = s.now.Add(sprintGap)
	o := outlookOf(4096, trip)
	o.At, o.Echo, o.Answered = s.now, trip, true
	edit(&o)
	s.Observe(o)
	action, err := s.Next(s.now, false, true)
	require.NoError(s.t, err)
	return action
}

func TestSprintsAreSparedOnlyWhileLittleChangesAndThePathWasLatelyClear(t *testing.T) {
	s := &script{t: t, now: morning}
	spared := func(edit func(*Outlook)) bool {
		require.Equal(t, SendSprint, s.look(edit))
		return s.Spares()
	}
	quiet := func(*Outlook) {}
	require.Equal(t, OpenAttempt, s.look(quiet))
	var pattern []bool
	for range 6 {
		pattern = append(pattern, spared(quiet))
	}
	require.Equal(t, []bool{false, true, true, true, false, true}, pattern, "one in two round trips shows the path")
	require.False(t, spared(func(o *Outlook) { o.Bytes = 64 << 10 }))
	require.False(t, spared(func(o *Outlook) { o.Echo *= 2 }), "an answer is late")
	require.True(t, spared(quiet))
}
