package process

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/port"
)

func TestAGuestHearsItsDaemonAndWaitsInNoSystemCall(t *testing.T) {
	near, file, err := port.Pair()
	require.NoError(t, err)
	far, err := port.Open(file)
	require.NoError(t, err)
	defer far.Close()
	shared := new(controlPage)
	inside, daemon := Control{shared, bell{near}}, Control{shared, bell{far}}

	ctx, stop := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stop()
	seen := make(chan bool)
	watcher.Go(func() { inside.Watch(ctx, func() { seen <- inside.Permit().Paused() }) })
	require.True(t, <-seen)
	for _, pause := range []bool{false, true, false} {
		daemon.setPaused(pause)
		require.Equal(t, pause, <-seen)
	}

	require.Eventually(t, func() bool { return strings.Contains(stateOf("Control.Watch"), "IO wait") }, time.Minute, time.Millisecond)
}

func TestANoteLastsForOnePause(t *testing.T) {
	c := Control{controlPage: new(controlPage)}
	require.Nil(t, c.getNote())
	c.setNote([]byte("sealed"))
	require.Equal(t, "sealed", string(c.getNote()))
	for range 2 { // resumed, and paused again
		c.command.Add(1)
		require.Nil(t, c.getNote())
	}
}

// stateOf returns the first line of the trace of the goroutine that is in a function.
func stateOf(function string) string {
	traces := make([]byte, 1<<20)
	for trace := range strings.SplitSeq(string(traces[:runtime.Stack(traces, true)]), "\n\n") {
		if state, calls, _ := strings.Cut(trace, "\n"); strings.Contains(calls, function) {
			return state
		}
	}
	return ""
}
