//go:build long || external

package e2e

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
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

func TestCommandsThatServeOutliveTheReadersOfTheirOutput(t *testing.T) {
	w := twoSites(t)
	w.give("ann", "ann", north)
	gone, pipe, err := os.Pipe()
	require.NoError(t, errors.Join(err, gone.Close()))
	defer pipe.Close()
	serve := func(cmd *exec.Cmd, serves func()) {
		cmd.Stdout, cmd.Stderr = pipe, pipe
		require.NoError(t, cmd.Start())
		serves()
		require.NoError(t, errors.Join(cmd.Process.Signal(os.Interrupt), cmd.Wait()), cmd.Args)
	}
	// Each says where it listens before it answers.
	for _, args := range [][]string{{"connect", "ann", "--service", "echo"}, {"disk", "serve", "ann"}} {
		path := filepath.Join(t.TempDir(), "s")
		serve(w.on(desk).command(t.Context(), append(args, "--listen", path)...), func() {
			w.eventually(func(t *assert.CollectT) {
				conn, err := net.Dial("unix", path)
				require.NoError(t, err)
				defer conn.Close()
				_, err = conn.Write([]byte{0})
				require.NoError(t, err)
				_, err = conn.Read(make([]byte, 1))
				require.NoError(t, err)
			})
		})
	}
	w.hit(w.StopDaemon, desk)
	serve(exec.CommandContext(t.Context(), "/proc/self/exe", "node", "--config", config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), desk)), w.whole)
}
