package e2e

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// give creates an idle desktop for a user.
func (w *world) give(user, name string, site cluster.Site) *desktop {
	w.t.Helper()
	w.on("north/1").must("desktop", "create", name, "--user", user, "--image", "base", "--site", string(site), "--memory", "16MiB", "--workload", "off")
	return &desktop{world: w, name: name}
}

// issue returns a user's shell on a machine, which has nothing but the file of a new token, and that token's ID.
func (w *world) issue(user string, machine cluster.Node, flags ...string) (_ shell, id string) {
	w.t.Helper()
	path := filepath.Join(w.t.TempDir(), "client.toml")
	said := w.must(append([]string{"token", "issue", user, "--out", path}, flags...)...)
	settings, err := config.LoadClient(path)
	require.NoError(w.t, err)
	return shell{w, machine, settings}, strings.Fields(said)[1]
}

// through makes a shell call only one node.
func (s shell) through(node cluster.Node) shell {
	s.client.API = []string{s.nodes[node].APIListen}
	return s
}

// A connector is a running "driftdesk connect" to a desktop's echo service, unless its flags name another.
type connector struct {
	shell
	address string
	stderr  string // a file's path
	process *os.Process
	exited  chan struct{}
	code    int
}

// connect returns once the command listens. If it is still running when the test ends, Ctrl-C must end it well.
func (s shell) connect(name string, flags ...string) *connector {
	s.t.Helper()
	dir := s.t.TempDir()
	c := &connector{shell: s, stderr: filepath.Join(dir, "stderr"), exited: make(chan struct{})}
	create := func(path string) io.Writer {
		f, err := os.Create(path)
		require.NoError(s.t, err)
		s.t.Cleanup(func() { f.Close() })
		return f
	}
	ctx, interrupt := context.WithCancel(context.Background())
	if !slices.Contains(flags, "--port") {
		flags = append([]string{"--service", "echo", "--interval", "20ms"}, flags...)
	}
	cmd := s.command(ctx, slices.Concat([]string{"connect"}, strings.Fields(name), []string{"--listen", "127.0.0.1:0"}, flags)...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = create(filepath.Join(dir, "stdout")), create(c.stderr), patience
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGINT) }
	s.t.Cleanup(interrupt)
	require.NoError(s.t, s.start(cmd))
	c.process = cmd.Process
	go func() {
		defer close(c.exited)
		_ = cmd.Wait() // the exit code tells
		c.code = cmd.ProcessState.ExitCode()
	}()
	s.t.Cleanup(func() {
		interrupt()
		<-c.exited
		assert.Zero(s.t, c.code)
		s.t.Log("connect said:\n" + c.said())
	})
	s.eventually(func(t *assert.CollectT) {
		address, whole := strings.CutSuffix(string(s.read(filepath.Join(dir, "stdout"))), "\n")
		assert.True(t, whole)
		c.address = address
	})
	return c
}

func (c *connector) said() string { return string(c.read(c.stderr)) }

// says waits until all that the command has told its user matches. A dot matches the end of a line too.
func (c *connector) says(pattern string) {
	c.t.Helper()
	c.eventually(func(t *assert.CollectT) { assert.Regexp(t, regexp.MustCompile("(?s)"+pattern), c.said()) })
}

// quits waits until the command has been refused for the reason.
func (c *connector) quits(reason string) {
	c.t.Helper()
	c.says(reason)
	<-c.exited
	require.Equal(c.t, refused, c.code)
	c.code = 0
}

// dial opens a connection that has been seen to echo.
func (c *connector) dial() net.Conn {
	c.t.Helper()
	conn := c.open()
	c.works(conn)
	return conn
}

// open is an ordinary TCP client on the user's machine.
func (c *connector) open() net.Conn {
	c.t.Helper()
	dial := new(net.Dialer).DialContext
	if links, err := c.Network(); err == nil {
		dial = func(ctx context.Context, protocol, address string) (net.Conn, error) {
			return links.Dial(ctx, c.node, protocol, address)
		}
	}
	conn, err := dial(c.soon(), "tcp", c.address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	require.NoError(c.t, conn.SetDeadline(time.Now().Add(5*patience)))
	return conn
}

func (w *world) works(conn net.Conn) {
	w.t.Helper()
	require.NoError(w.t, echoed(conn, []byte(newName())))
}

// cut waits until a connection is reset, which no client can take for its natural end.
func (w *world) cut(conn net.Conn) {
	w.t.Helper()
	_, err := io.ReadAll(conn)
	require.ErrorIs(w.t, err, syscall.ECONNRESET)
}
