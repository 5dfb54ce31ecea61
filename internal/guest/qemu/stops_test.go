//go:build external

package qemu

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/process"
)

func TestAGuestWithALongQueueOfLargeWritesIsNotStopped(t *testing.T) {
	r := newRig(t, process.TrackAuto)
	r.memory = 512 * mib
	v := r.running(`for i in 1 2 3 4 5 6 7 8; do (sleep 2; dd if=/dev/zero of=/dev/vda bs=36M seek=1 count=1 oflag=direct status=none; echo wro''te) & done; echo read''y`)
	v.says("ready", 1)
	r.stalled.Store(true)
	require.Eventually(t, func() bool { return r.waiting.Load() > 0 }, patience, time.Millisecond)
	var err error
	require.Eventually(t, func() bool { err = v.Checkpoint(t.Context()); return err != nil }, time.Minute, time.Second)
	require.ErrorIs(t, err, guest.ErrDiskBusy)

	r.stalled.Store(false)
	v.says("wrote", 8)
	require.NoError(t, v.Checkpoint(t.Context()))
	require.Positive(t, v.LastStop())
}

func TestThePowerButtonDoesNotKeepAGuestThatWaitsForItsDiskFromPausing(t *testing.T) {
	r := newRig(t, process.TrackAuto)
	v := r.running(`echo read''y; sleep 2; dd if=/dev/zero of=/dev/vda bs=4k seek=16384 count=1 oflag=direct & sleep 1; echo resta''rting; sleep 1; reboot -nf`)
	v.says("ready", 1)
	r.stalled.Store(true)
	v.says("restarting", 1)
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(100 * time.Millisecond) { // nothing shows when QEMU has begun to wait
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if err := v.PressPowerButton(ctx); err != nil { // a press waits for the one before
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		cancel()
	}
	v.pause()
}

func TestAnArrivingGuestSaysWhenItHasGotGoing(t *testing.T) {
	v := newRig(t, process.TrackAuto).running(`echo read''y`)
	v.says("ready", 1)
	v.pause()
	next := v.successor() // which is idle, and writes nothing to its console
	require.NoError(t, next.Restore(t.Context()))
	require.GreaterOrEqual(t, next.WarmUp(), usualWarmUp)
	usual, favoured := niceOf(t, os.Getpid()), niceAllowed(t)
	require.Equal(t, []int{favoured}, next.nices(), "its warm-up has the cores first")
	resumed := clock.Now()
	next.run()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	at, err := next.AwaitWarmUp(ctx)
	require.NoError(t, err)
	require.Greater(t, at, resumed)
	t.Log(at.Sub(resumed))
	require.Eventually(t, func() bool { return slices.Equal([]int{usual}, next.nices()) }, patience, 10*time.Millisecond)
}

func TestAGuestWhoseFolderHasBeenRemovedStillMoves(t *testing.T) {
	r := newRig(t, process.TrackAuto)
	v := r.create(false)
	v.run()
	require.NoError(t, v.PressPowerButton(t.Context())) // which shows that it runs, and is too early to be heeded
	require.NoError(t, os.RemoveAll(filepath.Join(r.driver.options.Dir, v.Config().ID)))
	v.pause()
	require.NoError(t, v.successor().Restore(t.Context()))
}

func niceOf(t *testing.T, thread int) int {
	weight, err := unix.Getpriority(unix.PRIO_PROCESS, thread)
	require.NoError(t, err)
	return 20 - weight
}

// niceAllowed returns the value that an urgent thread gets, which without the privilege is the usual one.
func niceAllowed(t *testing.T) int {
	defer pace.Urgent()()
	return niceOf(t, 0)
}

// nices returns the distinct nice values of the threads of the guest's QEMU.
func (v vm) nices() (values []int) {
	dir, _ := filepath.EvalSymlinks(filepath.Join(v.driver.options.Dir, v.Config().ID))
	all, _ := procfs.AllProcs()
	for _, p := range all { // any of which may end meanwhile
		cwd, _ := p.Cwd()
		if program, _ := p.Executable(); cwd != dir || filepath.Base(program) != v.driver.options.Program {
			continue
		}
		threads, _ := procfs.AllThreads(p.PID)
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil {
				values = append(values, stat.Nice)
			}
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}
