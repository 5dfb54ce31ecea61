package vnc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// typeAhead types two keys at a guest that does not read them, and returns once the first has been let go.
func typeAhead(t *testing.T) *rig {
	r := newRig(t)
	r.open()
	r.until(r.relay.typeahead.takesKey)
	r.unread = true
	r.send(keyAt(0x1e, true), keyAt(0x1e, false), keyAt(0x30, true))
	r.until(func() bool { return len(r.server.heard()) == 2 })
	return r
}

func TestAKeyWaitsUntilTheGuestHasReadTheOneBefore(t *testing.T) {
	r := typeAhead(t)
	r.tellUnread(ignoredAfter - 1)
	require.Equal(t, keyAt(0x30, true), r.input, "it waits in the connection, and so moves with the guest")
	r.unread = false
	r.until(func() bool { return len(r.server.heard()) == 3 })
}

func TestAGuestThatIgnoresItsKeyboardHoldsUpNoInputForGood(t *testing.T) {
	r := typeAhead(t)
	r.tellUnread(ignoredAfter)
	r.until(func() bool { return len(r.server.heard()) == 3 })
	require.Empty(t, r.input)
}

func (r *rig) tellUnread(times int) {
	r.until(func() bool {
		for answer := r.relay.KeyboardQuery(); answer != nil && times > 0; times-- {
			answer(false)
		}
		return times == 0
	})
	time.Sleep(coldGap) // so that only the guest can hold the next event up
	r.turn()
}

func TestAClickWaitsUntilTheGuestHasReadTheOneBefore(t *testing.T) {
	r := typing(t)
	r.until(r.relay.typeahead.takesKey)
	r.unread = true
	r.send(pointer(1, 0), pointer(0, 0), pointer(1, 0))
	r.until(func() bool { return len(r.input) <= len(encode(pointer(1, 0))) })
	r.tellUnread(ignoredAfter - 1)
	require.NotEmpty(t, r.input)
	r.unread = false
	r.until(func() bool { return len(r.input) == 0 })
}

func TestMotionDoesNotFillTheQueueOfAGuestThatReadsNone(t *testing.T) {
	r := typing(t)
	r.until(r.relay.typeahead.takesKey)
	r.unread = true
	for x := range uint16(2*freeMoves + 1) {
		r.send(pointer(0, x))
		r.until(func() bool { return len(r.input) == 0 })
	}
	r.send(pointer(0, 0))
	r.tellUnread(100)
	require.NotEmpty(t, r.input)
	r.unread = false
	r.until(func() bool { return len(r.input) == 0 })
}
