//go:build external

package qemu

import (
	"bytes"
	"context"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/process"
)

// feignedKVM is a QEMU that emulates when it is asked for KVM.
const feignedKVM = `for a; do shift; [ "$a" != kvm ] || a=tcg; set -- "$@" "$a"; done; exec qemu-system-x86_64 "$@"`

// script has a shell write the file, since one that this process has open for writing cannot be run while it forks.
func script(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "qemu")
	require.NoError(t, exec.Command("sh", "-c", `printf '#!/bin/sh\n%s\n' "$1" >"$0" && chmod +x "$0"`, path, text).Run())
	return path
}

func TestKVMCountsOnlyIfAGuestRuns(t *testing.T) {
	kvm, err := bootUnderKVM(t.Context(), script(t, feignedKVM))
	require.NoError(t, err)
	require.Equal(t, intel, kvm)

	const lacks = "echo \"qemu: warning: host doesn't support requested feature: "
	for text, want := range map[string]string{
		"exit 0":  "crashes",
		"exit 43": "exit status 43",
		"echo Could not access KVM kernel module: Permission denied >&2; exit 1":                           "Permission denied",
		lacks + `CPUID.01H:ECX.sse4.1 [bit 19]" >&2; ` + lacks + `CPUID.07H:EBX.avx2 [bit 5]" >&2; exit 1`: "x86-64-v3: sse4.1 avx2",
	} {
		_, err := bootUnderKVM(t.Context(), script(t, text))
		require.ErrorContains(t, err, want)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err = TryKVM(ctx, script(t, feignedKVM+" -S"))
	require.ErrorContains(t, err, "hangs", "QEMU starts, and runs no instruction")
}

func TestAnEmulatedGuestOfAnEarlierReleaseIsNotLoadedIntoKVM(t *testing.T) {
	r := newRig(t, process.TrackAuto)
	v := r.create(false)
	v.run()
	require.NoError(t, v.PressPowerButton(t.Context())) // which shows that it runs
	v.pause()
	r.driver.options.Program, r.driver.options.Accelerator = script(t, feignedKVM), OnlyKVM
	r.driver.kvm.try = func() (guest.Accelerator, error) { return intel, nil }
	err := v.successor().Restore(t.Context())
	require.ErrorIs(t, err, guest.ErrUnfit)
	require.ErrorContains(t, err, "booted under emulation")
}

// kvmRig skips the test on a machine where KVM does not work.
func kvmRig(t *testing.T) *rig {
	if _, err := TryKVM(t.Context(), "qemu-system-x86_64"); err != nil {
		t.Skip(err)
	}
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
	require.False(t, v.devices.lack(kvmClockSection))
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
