//go:build external

package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A showing is a running "driftdesk demo", in a process group of its own as under a shell.
type showing struct {
	t      *testing.T
	cmd    *exec.Cmd
	home   string
	lines  *bufio.Scanner
	said   strings.Builder
	stderr strings.Builder
}

// startDemo runs it as the given user, or as the test's if that is nil.
func startDemo(t *testing.T, user *syscall.Credential, flags ...string) *showing {
	takeTurn(t)
	w := emptyWorld(t)
	program, home := filepath.Join(w.dir, "driftdesk"), filepath.Join(w.dir, "home")
	// Another user cannot reach the test's own file. A copy written by this process could be busy, if a fork held it open.
	require.True(t, w.tool("cp", fmt.Sprintf("/proc/%d/exe", os.Getpid()), program))
	require.NoError(t, os.Mkdir(home, 0o700))
	if user != nil {
		require.NoError(t, os.Chown(home, int(user.Uid), int(user.Gid)))
	}
	for _, path := range []string{filepath.Dir(w.dir), w.dir, program} {
		require.NoError(t, os.Chmod(path, 0o755))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*patience)
	t.Cleanup(cancel)
	s := &showing{t: t, home: home, cmd: exec.CommandContext(ctx, program, append([]string{"demo", "--dir", home}, flags...)...)}
	s.cmd.Stderr, s.cmd.SysProcAttr = &s.stderr, &syscall.SysProcAttr{Credential: user, Setpgid: true}
	output, err := s.cmd.StdoutPipe()
	require.NoError(t, err)
	s.lines = bufio.NewScanner(io.TeeReader(output, &s.said))
	require.NoError(t, s.cmd.Start())
	return s
}

// says reads on until a line matches, and returns the match.
func (s *showing) says(pattern string) string {
	s.t.Helper()
	for wanted := regexp.MustCompile(pattern); s.lines.Scan(); {
		if match := wanted.FindString(s.lines.Text()); match != "" {
			return match
		}
	}
	err := s.cmd.Wait()
	s.t.Fatalf("the demo ended (%v) without saying %q:\n%s%s", err, pattern, &s.said, &s.stderr)
	return ""
}

func (s *showing) interrupt() { require.NoError(s.t, syscall.Kill(-s.cmd.Process.Pid, syscall.SIGINT)) }

// ends waits for the exit code, and finds that nothing is left.
func (s *showing) ends(code int) {
	s.t.Helper()
	for s.lines.Scan() {
	}
	_ = s.cmd.Wait() // the exit code tells
	s.t.Log(&s.said)
	require.Equal(s.t, code, s.cmd.ProcessState.ExitCode(), s.stderr.String())
	left, err := os.ReadDir(s.home)
	require.NoError(s.t, err)
	require.Empty(s.t, left)
	noProcessNames(s.t, s.home)
}

func TestDemo(t *testing.T) {
	t.Parallel()
	const figures = `round trip before +\d\d+ ms +\d\d+ ms`
	t.Run("as an ordinary user", func(t *testing.T) {
		const nobody = 65534
		s := startDemo(t, &syscall.Credential{Uid: nobody, Gid: nobody})
		s.says("made by delays in her client's socket")
		s.says(figures)
		s.ends(0)
	})
	t.Run("on shaped links, staying until Ctrl-C", func(t *testing.T) {
		s := startDemo(t, nil, "--stay")
		s.says("on shaped links")
		s.says(figures)
		response, err := (&http.Client{Timeout: patience}).Get(s.says(`http://127\.0\.0\.1:\d+/`))
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		s.says("the round trip went from")
		s.interrupt()
		s.ends(0)
	})
	t.Run("whose terminal is closed", func(t *testing.T) {
		s := startDemo(t, nil, "--stay")
		s.says("Ctrl-C ends the demo")
		require.NoError(t, syscall.Kill(-s.cmd.Process.Pid, syscall.SIGHUP))
		s.ends(0)
	})
	t.Run("interrupted in a move", func(t *testing.T) {
		const interrupted = 130
		s := startDemo(t, nil)
		s.says("asked for the desktop to move")
		s.interrupt()
		s.ends(interrupted)
	})
}
