//go:build long || external

package e2e

import (
	"bufio"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestADiskIsNeverSharedWithItsGuest(t *testing.T) {
	w := onLoopback(t)
	w.must("desktop", "create", "alice", "--image", "base", "--site", "north", "--memory", "1MiB", "--guest", "standin")
	require.Contains(t, w.fails(refused, "disk", "serve", "alice"), "alice is running and uses its disk")

	w.must("desktop", "stop", "alice")
	m := w.desktop("alice").open(nil)
	block := make([]byte, page.Size)
	require.NoError(t, m.device.ReadAt(w.soon(), block, 0))
	w.must("desktop", "start", "alice")
	require.ErrorContains(t, m.device.WriteAt(w.soon(), block, 0), "alice is running and uses its disk")
}

func TestADiskThatWasOpenBeforeItsGuestRanIsNeverWrittenAfter(t *testing.T) {
	w := onLoopback(t)
	w.must("desktop", "create", "alice", "--image", "base", "--site", "north", "--memory", "1MiB", "--guest", "standin")
	w.must("desktop", "stop", "alice")
	alice := w.desktop("alice")
	seen, idle := alice.revision(), alice.open(nil)
	w.must("desktop", "start", "alice")
	select {
	case <-idle.device.Done():
	case <-w.soon().Done():
		require.Fail(t, "the start has not ended a client that is idle")
	}
	w.must("desktop", "stop", "alice")
	require.Error(t, idle.device.WriteAt(w.soon(), make([]byte, page.Size), 0))

	stream, err := w.api.OpenDisk(w.soon()) // as a client that was cut off meanwhile
	require.NoError(t, err)
	require.NoError(t, stream.Send(&apiv1.OpenDiskRequest{Name: "alice", Seen: seen}))
	_, err = stream.Receive()
	require.ErrorContains(t, err, "started or stopped since its disk was opened")
	require.NoError(t, alice.open(nil).device.ReadAt(w.soon(), make([]byte, page.Size), 0))
}

func TestADeletionEndsADisksClientThatIsIdle(t *testing.T) {
	w := onLoopback(t)
	w.idle("alice")
	idle := w.desktop("alice").open(nil)
	w.must("desktop", "delete", "alice")
	select {
	case <-idle.device.Done():
	case <-w.soon().Done():
	}
	require.ErrorContains(t, idle.device.Err(), "has been deleted")
}

func TestDiskServeLeavesNothingWhenItsTerminalIsClosed(t *testing.T) {
	w := onLoopback(t)
	w.idle("alice")
	folder, err := os.MkdirTemp("", "run") //nolint:usetesting // a test's own folder has a name too long for a socket's path
	require.NoError(t, err)
	defer os.RemoveAll(folder)
	user := w.on("north/1")
	cmd := user.command(w.soon(), "disk", "serve", "alice")
	cmd.Env = append(cmd.Env, "XDG_RUNTIME_DIR="+folder)
	stdout, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, user.start(cmd))
	_, err = bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)

	require.NoError(t, cmd.Process.Signal(syscall.SIGHUP))
	require.NoError(t, cmd.Wait())
	left, err := os.ReadDir(folder)
	require.NoError(t, err)
	require.Empty(t, left)
}
