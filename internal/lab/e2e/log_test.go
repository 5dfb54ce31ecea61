//go:build long || external

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

// A full pipe is what a daemon has when journald stalls.
func TestADaemonWhoseLogIsNotReadServesAllTheSame(t *testing.T) {
	w := twoSites(t)
	unread, log, err := os.Pipe()
	require.NoError(t, err)
	defer unread.Close()
	defer log.Close()
	room, err := unix.FcntlInt(log.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = log.Write(make([]byte, room))
	require.NoError(t, err)

	w.hit(w.StopDaemon, desk)
	daemon := exec.Command("/proc/self/exe", "node", "--config", config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), desk))
	daemon.Stderr = log
	require.NoError(t, daemon.Start())
	defer func() {
		require.NoError(t, daemon.Process.Kill())
		require.ErrorContains(t, daemon.Wait(), "killed")
	}()
	w.whole()
}
