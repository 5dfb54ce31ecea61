package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var morning = time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC)

func TestAnOverdueAnswerCountsBeforeItComes(t *testing.T) {
	at := func(ms time.Duration) time.Time { return morning.Add(ms * time.Millisecond) }
	var e echoes
	is := func(now, want time.Duration, wantHeard bool) {
		t.Helper()
		trip, heard := e.trip(at(now))
		require.Equal(t, want*time.Millisecond, trip)
		require.Equal(t, wantHeard, heard)
	}
	e.expect(echo{seq: 5, due: at(0)})
	e.expect(echo{seq: 6, due: at(20)})
	e.expect(echo{seq: 7, due: at(40)})
	e.hear(4, at(50))
	is(50, 50, false)
	e.hear(5, at(80))
	is(90, 80, true)
	is(150, 130, true)
	e.hear(7, at(160))
	is(900, 120, true)
	e.forget()
	is(900, 0, false)
}

func TestAStepIsResentOnceAndOnlyWhileUnanswered(t *testing.T) {
	var e echoes
	e.expect(echo{seq: 1, resend: func() {}})
	e.expect(echo{seq: 2, resend: func() {}})
	e.hear(1, morning)
	require.Nil(t, e.resender(1))
	require.Nil(t, e.resender(3))
	require.NotNil(t, e.resender(2))
	require.Nil(t, e.resender(2))
}
