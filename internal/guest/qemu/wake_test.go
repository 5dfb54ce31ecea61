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
	v.Kill()
	require.NoError(v, next.Wake(v.Context()))
	next.run()
	return next
}

const clockSource = "/sys/devices/system/clocksource/clocksource0/current_clocksource"

// night ends in the second half of a turn of the HPET, which Linux would take for a step back.
const night = 1200*hpetTurn + 25*time.Second

// Linux may come to distrust its cycle counter when its node is busy. That guest is of no more use here, and another takes its place.
func TestAGuestThatWakesHasTheRightTimeAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, process.TrackAuto)
	sleepsTwice := func() bool {
		v := r.running("(while sleep 0.1; do echo up $(cat /proc/uptime) $(cat " + clockSource + "); done)")
		defer func() { v.Kill() }()
		v.says("up ", 5)
		want := v.lag()
		for range 2 {
			v.pause()
			if said := string(v.said()); strings.LastIndex(said, "tsc") <= strings.LastIndex(said, "hpet") {
				return false
			}
			v, want = v.sleep(night), want-night
			v.says("\n", 1) // which may have been begun before the sleep
			require.InDelta(t, want.Seconds(), v.lag().Seconds(), 10)
		}
		return true
	}
	for guests := 1; !sleepsTwice(); guests++ {
		require.Less(t, guests, 5, "no guest stays on its cycle counter")
	}
}

func TestAGuestOnTheHPETWakesWithItsTimersRightAndIsAskedToSetItsClock(t *testing.T) {
	t.Parallel()
	const agent = `port=$(echo /dev/vport*p2); (read asked <&3; echo '{"return": 1}' >&3; cat <&3) 3<>$port & `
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
