package rig

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// Patience is how long a client waits for an answer.
const Patience = time.Minute

// A Shell runs driftdesk on one machine, with one client file.
type Shell struct {
	Machine string
	cluster *Cluster
	binary  string
	client  func() (string, error)
}

// At returns an admin's shell on a node's machine, which calls only that node. So it reaches the node even while that is cut off.
func (c *Cluster) At(node string) Shell {
	return c.shell(node, func() (string, error) { return c.adminFile(node) })
}

// Near is At, but turns to the other nodes when that one does not answer.
func (c *Cluster) Near(node string) Shell {
	others := slices.DeleteFunc(c.Nodes(""), func(other string) bool { return other == node })
	return c.shell(node, func() (string, error) { return c.adminFile(append([]string{node}, others...)...) })
}

// Laptop returns a shell on the machine of a desktop's user.
func (c *Cluster) Laptop(desktop, clientFile string) Shell {
	return c.shell(string(laptop(desktop).Node()), func() (string, error) { return clientFile, nil })
}

// shell uses either release, for as long as some node runs the old one.
func (c *Cluster) shell(machine string, client func() (string, error)) Shell {
	s := Shell{Machine: machine, cluster: c, binary: c.Binary, client: client}
	if len(c.OldNodes()) > 0 && rand.N(2) == 0 {
		s.binary = c.Old
	}
	return s
}

// Upgraded returns the shell with the release that is being audited.
func (s Shell) Upgraded() Shell {
	s.binary = s.cluster.Binary
	return s
}

func (s Shell) start(ctx context.Context, stdout, stderr io.Writer, args ...string) (*exec.Cmd, error) {
	client, err := s.client()
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, s.binary, args...)
	cmd.Env = append(os.Environ(), "DRIFTDESK_CLIENT="+client, "GOMAXPROCS=2")
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = stdout, stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, 5*time.Second
	return cmd, s.cluster.links.Do(cluster.Node(s.Machine), cmd.Start)
}

// A Result is a command's outcome, and its standard output.
type Result struct {
	history.Outcome
	Output []byte
}

// Failure is nil if the command was granted.
func (r Result) Failure() error {
	if r.Granted() {
		return nil
	}
	return fmt.Errorf("exit code %d through %s, after %d tries: %s", r.Exit, r.Via, r.Tries, r.Err)
}

// Decode reads the JSON that a command printed, which a move does also when it fails.
func (r Result) Decode(into any) error {
	if len(r.Output) == 0 {
		return fmt.Errorf("no output: %w", r.Failure())
	}
	return json.Unmarshal(r.Output, into)
}

// Run runs a command once. It counts as answered if the cluster did it, refused it, or said how it ended.
func (s Shell) Run(ctx context.Context, args ...string) Result {
	var stdout, stderr bytes.Buffer
	r := Result{Outcome: history.Outcome{Via: s.Machine, Tries: 1, Exit: -1}}
	cmd, err := s.start(ctx, &stdout, &stderr, args...)
	if err != nil {
		r.Err = err.Error()
		return r
	}
	_ = cmd.Wait() // the exit code says it all
	if r.Exit, r.Output = cmd.ProcessState.ExitCode(), stdout.Bytes(); r.Exit != 0 {
		text := strings.TrimSpace(stderr.String())
		r.Err = text[strings.LastIndexByte(text, '\n')+1:]
	}
	r.Answered = r.Exit == 0 || r.Exit == history.ExitRefused || r.Exit == 1 && len(r.Output) > 0
	return r
}

// Ask runs an admin's command through nodes drawn at random, until one answers or Patience runs out.
func (c *Cluster) Ask(ctx context.Context, args ...string) (r Result) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	for tries := 1; ; tries++ {
		nodes := c.Nodes("")
		r = c.At(nodes[rand.N(len(nodes))]).Run(ctx, append(slices.Clip(args), "--retry-for", "200ms")...)
		if r.Tries = tries; r.Answered || clock.Sleep(ctx, 100*time.Millisecond) != nil {
			return r
		}
	}
}

// A Server is a command that goes on running.
type Server struct {
	Socket string
	Exited <-chan struct{}
	Exit   int // its code, once it has
	stop   context.CancelFunc
}

// Serve starts a command that takes --listen, and returns once it listens or has exited. Each line of its standard error goes to tell.
func (s Shell) Serve(ctx context.Context, tell func(string), args ...string) (*Server, error) {
	ctx, stop := context.WithCancel(ctx)
	exited := make(chan struct{})
	server := &Server{Socket: s.cluster.Path(".sock"), Exited: exited, stop: stop}
	printed, stdout := io.Pipe()
	told, stderr := io.Pipe()
	cmd, err := s.start(ctx, stdout, stderr, append(args, "--listen", server.Socket)...)
	if err != nil {
		stop()
		return nil, err
	}
	go func() {
		_ = cmd.Wait() // the exit code says it all
		stdout.Close()
		stderr.Close()
	}()
	var last string
	go func() {
		defer close(exited)
		for lines := bufio.NewScanner(told); lines.Scan(); tell(last) {
			last = lines.Text()
		}
		server.Exit = cmd.ProcessState.ExitCode()
	}()
	defer printed.Close()
	if _, err := bufio.NewReader(printed).ReadString('\n'); err != nil {
		server.Stop()
		return server, fmt.Errorf("driftdesk %s exited with %d: %s", strings.Join(args, " "), server.Exit, last)
	}
	return server, nil
}

// Stop interrupts the command, and waits for it.
func (s *Server) Stop() {
	s.stop()
	<-s.Exited
}

// Rest reports whether ctx outlasted the wait.
func Rest(ctx context.Context, d time.Duration) bool { return clock.Sleep(ctx, d) == nil }

// Eventually returns nil as soon as try does, and otherwise its last error once Patience has run out.
func Eventually(ctx context.Context, try func(context.Context) error) error {
	for end := time.Now().Add(Patience); ; {
		if err := try(ctx); err == nil || time.Now().After(end) || !Rest(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// Pick draws one of some things.
func Pick[T any](draw *rand.Rand, from []T) T { return from[draw.IntN(len(from))] }

// UpTo draws a duration.
func UpTo(draw *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(draw.Int64N(int64(most)))
}
