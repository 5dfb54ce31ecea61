//go:build external

package qemu

import (
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

var uptimes = regexp.MustCompile(`up (\d+\.\d+) `)

// ticking returns a guest that keeps telling its uptime, as long as its timers work.
func (r *rig) ticking(source string) vm {
	v := r.running(tickBy(source))
	v.says("up ", 5)
	return v
}

func tickBy(source string) string {
	return "echo " + source + " >/sys/devices/system/clocksource/clocksource0/current_clocksource; while sleep 0.1; do echo up $(cat /proc/uptime); done"
}

// lag is how far the guest's next uptime is behind this machine's clock.
func (v vm) lag() time.Duration {
	v.says("\n", 2)
	now, told := clock.Now(), uptimes.FindAllSubmatch(v.said(), -1)
	seconds, err := strconv.ParseFloat(string(told[len(told)-1][1]), 64)
	require.NoError(v, err)
	return time.Duration(now) - time.Duration(seconds*float64(time.Second))
}

func (v vm) comesToLag(want time.Duration) {
	lag := v.lag()
	for began := time.Now(); (lag-want).Abs() > time.Second && time.Since(began) < time.Minute; {
		lag = v.lag()
	}
	require.InDelta(v, want.Seconds(), lag.Seconds(), 1)
}

func TestAGuestsClockIsRightAfterALapseOfOverHalfItsCounter(t *testing.T) {
	t.Parallel()
	const renewed = time.Second
	v := newRig(t, process.TrackAuto).ticking("hpet")
	before := v.lag()
	v.Lease(clock.Now().Add(renewed))
	time.Sleep(renewed + halfTheHPET + time.Second)
	v.Lease(clock.Now().Add(time.Hour))
	v.comesToLag(before)
}

func TestAGuestsClockIsRightAfterItsNodeWasFrozenForOneTurnOfItsCounter(t *testing.T) {
	t.Parallel()
	v := newRig(t, process.TrackAuto).ticking("hpet")
	before := v.lag()
	group, err := syscall.Getpgid(v.emulators()[0])
	require.NoError(t, err)
	require.NotEqual(t, syscall.Getpgrp(), group)
	require.NoError(t, syscall.Kill(-group, syscall.SIGSTOP))
	time.Sleep(2*halfTheHPET + time.Second)
	require.NoError(t, syscall.Kill(-group, syscall.SIGCONT))
	time.Sleep(5 * time.Second) // in which a loss that the supervisor knows of is made up
	after := v.lag()
	openbug.Shows(t, "frozen-guest-loses-time", func(t openbug.T) { require.InDelta(t, before.Seconds(), after.Seconds(), 10) })
}

func TestOneMoveMakesUpALongLoss(t *testing.T) {
	const loss = 3 * time.Minute
	for _, source := range []string{"hpet", "tsc"} {
		v := newRig(t, process.TrackAuto).ticking(source)
		before := v.lag()
		v.pause()
		next, now := v.successor(), time.Now() // which takes longer than any freeze, and would pass for two nodes' clocks differing
		next.clock = reading{v.clock.due + loss + now.Sub(time.Unix(0, v.clock.at)), now.UnixNano()}
		require.NoError(t, next.Restore(t.Context()))
		next.run()
		next.comesToLag(before - loss)

		next.pause()
		time.Sleep(2 * time.Second) // as in a move that is given up
		next.Resume()
		next.comesToLag(before - loss)
	}
}

// The monitor's stop succeeds on a machine that has suspended itself, and may leave its clocks running. Their words then mean something else.
func TestNoStepIsWrittenIntoAMachineWhoseClocksRun(t *testing.T) {
	t.Parallel()
	v, monitor := watched(t, "")
	d := openDial(v.emulators()[0])
	require.NotNil(t, d)
	defer d.memory.Close()
	words := func() []byte {
		variable := make([]byte, d.size)
		_, err := d.memory.ReadAt(variable, d.from)
		require.NoError(t, err)
		return variable[8:] // the first is the last reading of the cycles
	}
	lapse := func() {
		v.Lease(clock.Now().Add(2 * restAhead))
		time.Sleep(restAhead + 2*leastLoss)
		v.Lease(clock.Now().Add(time.Hour))
		time.Sleep(2 * leastLoss)
	}
	time.Sleep(settleFor)
	lapse() // whose steps find the clocks

	const suspendToRAM = "o /h 0x604 0x2400" // as a guest could, though its firmware offers no such state
	require.NoError(t, monitor.Execute("human-monitor-command", qmp.Args{"command-line": suspendToRAM}, nil))
	require.NoError(t, monitor.Await("SUSPEND", func(qmp.Event) bool { return true }))
	before := words()
	lapse()
	require.Equal(t, before, words())
}
