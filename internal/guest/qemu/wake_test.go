//go:build external

package qemu

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/process"
)

// sleep returns the guest that goes on from v, once v has seemed to sleep for so much longer than it has.
func (v vm) sleep(length time.Duration) vm {
	v.pause()
	next := v.successor()
	next.clock.at -= int64(length)
	require.NoError(v, next.Wake(v.Context()))
	next.run()
	return next
}

// night ends in the second half of a turn of the HPET, which Linux would take for a step back.
const night = 1200*hpetTurn + 25*time.Second

func TestAGuestThatWakesHasTheRightTimeAtOnce(t *testing.T) {
	t.Parallel()
	v := newRig(t, process.TrackAuto).ticking("tsc")
	before := v.lag()
	for nights := range time.Duration(2) {
		v = v.sleep(night)
		v.says("\n", 1) // which may have been begun before the sleep
		require.InDelta(t, (before - (nights+1)*night).Seconds(), v.lag().Seconds(), 10)
	}
}

func TestAGuestOnTheHPETWakesWithItsTimersRightAndIsAskedToSetItsClock(t *testing.T) {
	t.Parallel()
	const agent = "cat /dev/vport*p2 & "
	v := newRig(t, process.TrackAuto).running(agent + tickBy("hpet"))
	v.says("up ", 5)
	before := v.lag()
	v = v.sleep(night)
	require.Eventually(t, func() bool { return strings.Contains(string(v.said()), "guest-set-time") }, patience, time.Millisecond)
	v.says("up ", 20)
	require.InDelta(t, before.Seconds(), v.lag().Seconds(), 10)
}

func TestAGuestThatComputesHasWorked(t *testing.T) {
	t.Parallel()
	began, v := time.Now(), newRig(t, process.TrackAuto).running("yes >/dev/null")
	var worked time.Duration
	require.Eventually(t, func() bool { worked, _ = v.Worked(); return worked > 2*time.Second }, patience, 10*time.Millisecond)
	require.Less(t, worked, 2*time.Since(began))
}
