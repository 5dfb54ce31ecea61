package vnc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGuestThatHasJustArrivedIsSentFewerKeysInASecondThanLinuxKeeps(t *testing.T) {
	r, now := new(Relay), time.Unix(1, 0)
	r.GuestIsCold(now)
	var taken [3]int
	for i := range 300 {
		if r.cold.takesKey(now.Add(time.Duration(i) * keyGap)) {
			taken[i/100]++
		}
	}
	require.Equal(t, [3]int{8, 8, 100}, taken)
}

func TestOnlyANewKeyWaitsForAColdGuest(t *testing.T) {
	r := newRig(t)
	r.open()
	r.send(keyAt(0x1e, true))
	r.until(func() bool { return len(r.server.heard()) == 1 })
	r.relay.cold = coldGuest{time.Now().Add(time.Hour), time.Now().Add(time.Hour)}
	r.send(keyAt(0x1e, true), keyAt(0x1e, false), keyAt(0x30, true))
	r.until(func() bool { return len(r.server.heard()) >= 3 && r.relay.typeahead.takesKey() })
	due := time.Now().Add(3 * keyGap)
	r.until(func() bool { return time.Now().After(due) })
	require.Equal(t, keyAt(0x30, true), r.input)
	r.relay.cold.until = time.Now()
	r.until(func() bool { return len(r.server.heard()) == 4 })
}

func TestAColdGuestIsSentKeys(t *testing.T) {
	r := typing(t, keyPositions)
	r.relay.cold.until = time.Now().Add(time.Hour)
	r.gives("+1e -1e +30 -30", tapAt(0x1e, 'a'), tapAt(0x30, 'b'))
}
