//go:build external

package qemu

import (
	"context"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// runningQEMU returns a guest that runs, its QEMU, and the test of whether that is stopped.
func runningQEMU(t *testing.T) (vm, procfs.ProcStat, func() bool) {
	r := newRig(t, process.TrackAuto)
	v := r.create(false)
	v.run()
	require.NoError(t, v.PressPowerButton(t.Context())) // which shows that it runs, and is too early to be heeded
	all, err := procfs.AllProcs()
	require.NoError(t, err)
	var qemu procfs.Proc
	for _, p := range all {
		if dir, _ := p.Cwd(); dir == filepath.Join(r.driver.options.Dir, v.Config().ID) {
			qemu = p
		}
	}
	stat, err := qemu.Stat()
	require.NoError(t, err)
	return v, stat, func() bool { now, _ := qemu.Stat(); return now.State == "T" }
}

func TestQEMUStopsBeforeItsLeaseEnds(t *testing.T) {
	v, _, stopped := runningQEMU(t)
	require.Eventually(t, func() bool {
		inTime := stopped() && clock.Now() < v.LeaseEnd()
		v.Lease(clock.Now().Add(190 * time.Millisecond))
		return inTime
	}, 20*time.Second, time.Millisecond)
}

func TestAStaleQEMUThatIsWokenWithoutItsSupervisorStopsAgain(t *testing.T) {
	v, stat, stopped := runningQEMU(t)
	v.Lease(0)
	require.Eventually(t, stopped, patience, 10*time.Millisecond)
	require.NoError(t, syscall.Kill(stat.PPID, syscall.SIGSTOP))
	for range 3 {
		require.NoError(t, syscall.Kill(stat.PID, syscall.SIGCONT))
		require.Eventually(t, stopped, 20*time.Second, 10*time.Millisecond)
	}
}

func TestQEMUStopsWithItsLeaseThoughItsSupervisorStandsStill(t *testing.T) {
	v, stat, stopped := runningQEMU(t)
	v.Lease(clock.Now().Add(3 * time.Second))
	time.Sleep(time.Second) // in which the fence passes that on, and which nothing shows
	require.NoError(t, syscall.Kill(stat.PPID, syscall.SIGSTOP))
	require.Eventually(t, stopped, patience, 10*time.Millisecond)

	v.Lease(clock.Now().Add(time.Hour))
	require.NoError(t, syscall.Kill(stat.PPID, syscall.SIGCONT))
	require.Eventually(t, func() bool { return !stopped() }, patience, 10*time.Millisecond)
}

func TestAStaleQEMUThatWakesBeforeTheRestOfItsNodeStops(t *testing.T) {
	v, qemu, stopped := runningQEMU(t)
	v.Lease(0)
	require.Eventually(t, stopped, patience, 10*time.Millisecond)
	require.NoError(t, syscall.Kill(-qemu.PGRP, syscall.SIGSTOP))
	require.Eventually(t, func() bool {
		all, _ := procfs.AllProcs()
		return !slices.ContainsFunc(all, func(p procfs.Proc) bool {
			s, _ := p.Stat()
			// A new backstop forks once, to try pidfds. Stopped then, it waits for that child or leaves it a zombie, and neither ever shows as stopped.
			return s.PGRP == qemu.PGRP && (s.State == "R" || s.State == "S")
		})
	}, patience, 10*time.Millisecond)
	ran := false
	for range 3 { // a last stop may be under way
		require.NoError(t, syscall.Kill(qemu.PID, syscall.SIGCONT))
		time.Sleep(5 * fenceEvery)
		ran = ran || !stopped()
	}
	openbug.Shows(t, "stale-qemu-computes", func(t openbug.T) { require.False(t, ran, "QEMU computes without a lease") })
}

func TestAGuestThatWaitsForALeaseCanBeSavedForAMove(t *testing.T) {
	v, _, stopped := runningQEMU(t)
	v.Lease(0)
	require.Eventually(t, stopped, patience, 10*time.Millisecond)
	v.Pause()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	err := v.Still(ctx)
	openbug.Shows(t, "paused-desktop-cannot-move", func(t openbug.T) { require.NoError(t, err) })
}
