//go:build external

package qemu

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// watched returns a guest that has booted, and a second monitor of its QEMU.
func watched(t *testing.T, flags string) (vm, *qmp.Client) {
	r := newRig(t, process.TrackAuto)
	r.driver.options.Program = filepath.Join(t.TempDir(), "qemu")
	wrapper := fmt.Sprintf("#!/bin/sh\nexec qemu-system-x86_64 \"$@\" -qmp unix:watch,server=on,wait=off %s\n", flags)
	require.NoError(t, os.WriteFile(r.driver.options.Program, []byte(wrapper), 0o700))
	v := r.create(false)
	v.run()
	v.says("small# ", 1)
	conn, err := socket.Dial(t.Context(), filepath.Join(r.driver.options.Dir, v.Config().ID, "watch"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	monitor, err := qmp.Open(conn)
	require.NoError(t, err)
	return v, monitor
}

func TestAMachineThatHasHaltedGoesOnWithItsMemory(t *testing.T) {
	v, monitor := watched(t, "")
	require.NoError(t, monitor.Execute("stop", nil, nil))
	require.Eventually(t, func() bool {
		var machine struct{ Running bool }
		return monitor.Execute("query-status", nil, &machine) == nil && machine.Running && v.Trouble() == ""
	}, time.Minute, 10*time.Millisecond)
	require.False(t, v.Exited())
}

// With this flag a power-off leaves QEMU in a state that it will not leave, as an internal error of KVM does.
func TestAMachineThatCannotGoOnEndsWithTheReason(t *testing.T) {
	v, _ := watched(t, "-no-shutdown")
	require.NoError(t, v.PressPowerButton(t.Context()))
	require.Eventually(t, v.Exited, time.Minute, 10*time.Millisecond)
	require.ErrorContains(t, v.AwaitPowerOff(t.Context()), "QEMU halted the machine for good, in the state shutdown")
}

// emulators returns the process IDs of the guest's QEMU.
func (v vm) emulators() (pids []int) {
	all, err := procfs.AllProcs()
	require.NoError(v, err)
	for _, p := range all { // any of which may end meanwhile
		dir, _ := p.Cwd()
		if program, _ := p.Executable(); dir == filepath.Join(v.driver.options.Dir, v.Config().ID) && filepath.Base(program) == "qemu-system-x86_64" {
			pids = append(pids, p.PID)
		}
	}
	return pids
}

func TestAQEMUThatHangsIsReportedUntilItAnswers(t *testing.T) {
	v, _ := watched(t, "")
	signal := func(s syscall.Signal) {
		for _, pid := range v.emulators() {
			require.NoError(t, syscall.Kill(pid, s))
		}
	}
	signal(syscall.SIGSTOP)
	require.Eventually(t, func() bool { return v.Trouble() == "its QEMU does not answer" }, time.Minute, 10*time.Millisecond)
	signal(syscall.SIGCONT)
	require.Eventually(t, func() bool { return v.Trouble() == "" }, time.Minute, 10*time.Millisecond)
}

func TestARestartJustBeforeAPauseTurnsOffALockThatHasNoLight(t *testing.T) {
	const capsLock = 4
	v, monitor := watched(t, "")
	v.locks.On = capsLock
	require.NoError(t, monitor.Execute("system_reset", nil, nil))
	require.NoError(t, monitor.Await("RESET", func(qmp.Event) bool { return true }))
	v.pause()
	require.Zero(t, v.locks.On)
}

func TestAGuestThatResetsWithoutEndIsReported(t *testing.T) {
	t.Parallel()
	r := newRig(t, process.TrackAuto)
	r.memory = MinMemory // too little for its kernel
	v := r.create(false)
	v.run()
	require.Eventually(t, func() bool { return strings.Contains(v.Trouble(), "keeps restarting") }, patience, 10*time.Millisecond)
}
