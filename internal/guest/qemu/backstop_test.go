//go:build external

package qemu

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/process"
)

func TestQEMUStopsWithItsLeaseThoughItsSupervisorStandsStill(t *testing.T) {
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
	stopped := func() bool { now, _ := qemu.Stat(); return now.State == "T" }

	v.Lease(clock.Now().Add(3 * time.Second))
	time.Sleep(time.Second) // in which the fence passes that on, and which nothing shows
	require.NoError(t, syscall.Kill(stat.PPID, syscall.SIGSTOP))
	require.Eventually(t, stopped, patience, 10*time.Millisecond)

	v.Lease(clock.Now().Add(time.Hour))
	require.NoError(t, syscall.Kill(stat.PPID, syscall.SIGCONT))
	require.Eventually(t, func() bool { return !stopped() }, patience, 10*time.Millisecond)
}
