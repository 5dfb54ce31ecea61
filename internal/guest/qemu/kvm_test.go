//go:build external

package qemu

import (
	"context"
	"os/exec"
	"path/filepath"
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
	require.ErrorContains(t, err, "it runs under tcg")
}
