//go:build external && kvm

package qemu

import (
	"bytes"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/process"
)

// These tests need a machine where KVM works, and have never had one.
func kvmRig(t *testing.T) *rig {
	_, err := TryKVM(t.Context(), "qemu-system-x86_64")
	require.NoError(t, err)
	r := newRig(t, process.TrackAuto)
	r.driver.options.Accelerator = OnlyKVM
	return r
}

func TestUnderKVMAGuestMovesWholeAndWarmsUp(t *testing.T) {
	v := kvmRig(t).checking()
	require.Equal(t, "kvm", v.Config().Accelerator.Name())
	for range 3 {
		v.pause()
		next := v.successor()
		v.copyTo(next)
		v.Resume()
		v.says("checked", 2)
		v.pause()
		v.copyTo(next)
		require.True(t, bytes.Equal(v.memory(), next.memory()), "the tracker missed a write")
		require.NoError(t, next.Restore(t.Context()))
		next.run()
		_, err := next.AwaitWarmUp(t.Context())
		require.NoError(t, err)
		next.says("checked", 2)
		v = next
	}
	require.True(t, bytes.Contains(v.devices.plain(), []byte(kvmClockSection)))
}

func TestUnderKVMAMoveMakesUpTheTimeThatWasLost(t *testing.T) {
	const lost = 5 * time.Second
	uptime := func(v vm) float64 {
		v.says(" is up", 3)
		all := regexp.MustCompile(`([\d.]+) [\d.]+ is up`).FindAllSubmatch(v.said(), -1)
		seconds, err := strconv.ParseFloat(string(all[len(all)-1][1]), 64)
		require.NoError(t, err)
		return seconds
	}
	v := kvmRig(t).running("while usleep 50000; do echo $(cat /proc/uptime) is up; done")
	before, began := uptime(v), time.Now()
	v.pause()
	time.Sleep(lost)
	v.Resume()
	v.says(" is up", 1)
	v.pause()
	next := v.successor()
	require.NoError(t, next.Restore(t.Context()))
	next.run()
	passed := uptime(next) - before
	require.Greater(t, passed, lost.Seconds())
	require.Less(t, passed, time.Since(began).Seconds()+1)
}

func TestUnderKVMAGuestRunsOnlyUnderItsLease(t *testing.T) { kvmRig(t).checking().obeysItsLease() }
