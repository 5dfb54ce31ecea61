package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// The command's exit codes.
const (
	failed      = 1
	refused     = 3
	unreachable = 4
)

// An outcome is what a command left behind.
type outcome struct {
	code           int
	stdout, stderr string
}

func driftdesk(ctx context.Context, clientFile string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.Env = append(os.Environ(), "DRIFTDESK_CLIENT="+clientFile)
	return cmd
}

// finish starts a command in the given way, and waits for it.
func finish(t *testing.T, cmd *exec.Cmd, start func(*exec.Cmd) error) outcome {
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	require.NoError(t, start(cmd))
	_ = cmd.Wait() // the exit code tells
	return outcome{cmd.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// A shell runs the driftdesk command on a node's machine, with a client file that lists that node first.
type shell struct {
	*world
	node   cluster.Node
	client config.Client
}

func (w *world) on(node cluster.Node) shell {
	s := shell{w, node, w.admin}
	s.client.API = slices.Clone(w.admin.API)
	i := slices.Index(s.client.API, w.nodes[node].APIListen)
	s.client.API[0], s.client.API[i] = s.client.API[i], s.client.API[0]
	return s
}

func (s shell) command(ctx context.Context, args ...string) *exec.Cmd {
	text, err := toml.Marshal(s.client)
	require.NoError(s.t, err)
	cmd := driftdesk(ctx, s.write("client-"+rand.Text(), text), args...)
	cmd.Env = append(cmd.Env, s.env...)
	return cmd
}

func (s shell) start(cmd *exec.Cmd) error {
	if s.node == "" { // on this machine itself
		return cmd.Start()
	}
	if links, err := s.Network(); err == nil {
		return links.Do(s.node, cmd.Start)
	}
	return cmd.Start()
}

func (s shell) run(args ...string) outcome { return finish(s.t, s.command(s.soon(), args...), s.start) }

// must returns the standard output of a command that succeeds.
func (s shell) must(args ...string) string {
	s.t.Helper()
	o := s.run(args...)
	require.Zero(s.t, o.code, "driftdesk %q: %s%s", args, o.stdout, o.stderr)
	return o.stdout
}

// fails returns the standard error of a command that ends with the code.
func (s shell) fails(code int, args ...string) string {
	s.t.Helper()
	o := s.run(args...)
	require.Equal(s.t, code, o.code, "driftdesk %q: %s%s", args, o.stdout, o.stderr)
	return o.stderr
}

func (w *world) must(args ...string) string {
	w.t.Helper()
	return w.on(desk).must(args...)
}

func (w *world) fails(code int, args ...string) string {
	w.t.Helper()
	return w.on(desk).fails(code, args...)
}

// decode fills m from a command's --json.
func decode[M proto.Message](s shell, m M, args ...string) M {
	s.t.Helper()
	require.NoError(s.t, protojson.Unmarshal([]byte(s.must(append(args, "--json")...)), m))
	return m
}
