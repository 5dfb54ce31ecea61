//go:build external && wine

// This needs Debian's wine and binutils, which CI does not install.

package e2e

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheWindowsProgramConnectsThroughAMove(t *testing.T) {
	w, folder := onLoopback(t), t.TempDir()
	w.give("ann@example.com", "anns", north)
	w.must("token", "issue", "ann@example.com", "--out", filepath.Join(folder, "ann.toml"))

	tool := func(ctx context.Context, name string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, name, args...)
		cmd.Dir, cmd.Env = folder, append(os.Environ(), "GOOS=windows", "WINEPREFIX="+filepath.Join(folder, "wine"), "WINEDEBUG=-all")
		return cmd
	}
	must := func(name string, args ...string) {
		said, err := tool(t.Context(), name, args...).CombinedOutput()
		require.NoError(t, err, "%s: %s", name, said)
	}
	root, err := filepath.Abs(repository)
	require.NoError(t, err)
	must("go", "build", "-C", root, "-o", filepath.Join(folder, "driftdesk.exe"), "./cmd/driftdesk")
	t.Cleanup(func() {
		_ = tool(context.Background(), "wineserver", "--kill").Run() // of this prefix alone, which may have ended
		_ = tool(context.Background(), "wineserver", "--wait").Run()
	})
	must("wine", "wineboot")
	// Go needs one function that Wine 8 has only under an older name.
	forward := w.write("forward.def", []byte("EXPORTS\nProcessPrng = advapi32.SystemFunction036\n"))
	must("ld", "-m", "i386pep", "--shared", "--entry", "0", "-o", "wine/drive_c/windows/system32/bcryptprimitives.dll", forward)

	connect := tool(t.Context(), "wine", "driftdesk.exe", "connect", "--client", "ann.toml", "--listen", "127.0.0.1:0", "--service", "echo", "--follow=false")
	connect.Stderr = t.Output()
	stdout, err := connect.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, connect.Start())
	address, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	conn, err := net.Dial("tcp", strings.TrimSpace(address))
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(3*patience)))
	w.works(conn)
	w.must("move", "anns", "south")
	require.NoError(t, echoed(conn, bytes.Repeat([]byte(rand.Text()), 10_000)))
	w.must("token", "revoke", "ann@example.com")
	require.Error(t, connect.Wait())
	require.Equal(t, refused, connect.ProcessState.ExitCode())
}
