package wan

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALoneMessageTakesNoGoroutineAndACrowdIsQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var now, later []byte
		var drain func()
		o := &outbox{
			limit: MaxPayload,
			spawn: func(f func()) bool { drain = f; return true },
			write: func(batch [][]byte) { later = append(later, slices.Concat(batch...)...) },
			writeNow: func(batch [][]byte) [][]byte {
				now = append(now, batch[0]...)
				return batch[1:]
			},
		}
		for _, c := range []byte("abcdef") {
			o.push([]byte{c})
		}
		time.Sleep(time.Second)
		o.push([]byte("g")) // behind the queue
		drain()
		o.push([]byte("h"), []byte("i"))
		drain()
		require.Equal(t, "abcdh", string(now))
		require.Equal(t, "efgi", string(later))
	})
}

func TestASenderDoesNotWaitForAFullSocketAndLosesNothing(t *testing.T) {
	bed := newTestbed(t, "a")
	a, b := bed.start("a/1", func(t *Transport) { t.stall = time.Hour }), bed.start("a/2")
	connect(a, b, Bulk)
	to, err := a.peer("a/2")
	require.NoError(t, err)
	from, err := b.peer("a/1")
	require.NoError(t, err)
	o, payload, sent := to.lanes[Bulk].outbox, randomBytes(loneBytes/2), 0
	queued := func() bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.count = 0 // so that the next counts as lone
		return o.bytes > 0
	}
	require.Eventually(t, func() bool { return !queued() }, time.Minute, time.Millisecond)

	from.lanes[Bulk].receiving.Lock()
	for ; !queued(); sent++ {
		a.Send("a/2", Bulk, payload)
	}
	from.lanes[Bulk].receiving.Unlock()
	require.Greater(t, sent, 2)
	for range sent {
		require.True(t, bytes.Equal(payload, b.next().payload))
	}
}
