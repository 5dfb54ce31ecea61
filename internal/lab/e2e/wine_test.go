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
	"syscall"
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
	must("go", "build", "-C", root, "-o", folder, "./cmd/driftdesk", "./internal/lab/e2e/testdata/netcat")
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
	address = strings.TrimSpace(address)
	stranger, err := net.Dial("tcp", address) // of no Windows user's
	require.NoError(t, err)
	defer stranger.Close()
	require.NoError(t, stranger.SetDeadline(time.Now().Add(patience)))
	_, err = stranger.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)

	conn, theirs := net.Pipe()
	defer conn.Close()
	client := tool(t.Context(), "wine", "netcat.exe", address)
	client.Stdin, client.Stdout, client.Stderr, client.WaitDelay = theirs, theirs, t.Output(), poll
	require.NoError(t, client.Start())
	t.Cleanup(func() { _ = client.Wait() }) // it has been reset
	require.NoError(t, conn.SetDeadline(time.Now().Add(3*patience)))
	w.works(conn)
	w.must("move", "anns", "south")
	require.NoError(t, echoed(conn, bytes.Repeat([]byte(rand.Text()), 10_000)))
	w.must("token", "revoke", "ann@example.com")
	require.Error(t, connect.Wait())
	require.Equal(t, refused, connect.ProcessState.ExitCode())
}
