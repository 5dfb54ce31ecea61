package cli

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test stands for systemd, a second run of it for 'node reload', and a shell for the new daemon.
func TestUnderSystemdTheNewDaemonIsSystemdsChild(t *testing.T) {
	const socket = "@nobody listens"
	if os.Getenv("NOTIFY_SOCKET") == socket {
		daemon := exec.Command("sh", "-c", "echo $$ $PPID")
		daemon.SysProcAttr = outliving()
		out, err := daemon.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, daemon.Start())
		_, err = os.Stdout.ReadFrom(out)
		require.NoError(t, err)
		return
	}
	program, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), program, "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), "NOTIFY_SOCKET="+socket)
	said, err := command.Output()
	require.NoError(t, err, "%s", said)

	var daemon, parent int
	_, err = fmt.Sscan(string(said), &daemon, &parent)
	require.NoError(t, err, "%s", said)
	require.Equal(t, os.Getpid(), parent)
	_, _ = syscall.Wait4(daemon, nil, 0, nil) // which only tidies up
}
