package testbed

import (
	"bufio"
	"context"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

var oneSite = []Site{{Name: "north", Nodes: 3, Link: network.Conditions{Mbit: 100}}}

const (
	victim  = "north/1"
	silence = 100 * time.Millisecond // with no answer for this long, a process counts as stopped
)

func start(t testing.TB, options Options) *Cluster {
	options.Dir = t.TempDir()
	if options.Sites == nil {
		options.Sites = oneSite
	}
	if options.OnExit == nil {
		options.OnExit = func(_ cluster.Node, err error) { t.Error(err) }
	}
	c, err := Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func answers(t *testing.T, c *Cluster) bool {
	ctx, cancel := context.WithTimeout(t.Context(), silence)
	defer cancel()
	return c.byName[victim].unready(ctx) == nil
}

func TestFaultsOnLoopback(t *testing.T) { testFaults(t, Options{Loopback: true}) }

func testFaults(t *testing.T, options Options) {
	c := start(t, options)
	runDir, bystander := c.nodes[0].runDir, desktop(t, c.nodes[1].runDir)
	_, err := c.Rollback(victim)
	require.ErrorContains(t, err, "no snapshot")
	require.Empty(t, tell(t, c, victim, "write old"))
	require.NoError(t, c.Snapshot(victim))
	require.Empty(t, tell(t, c, victim, "write new"))
	used, err := c.Usage(victim)
	require.NoError(t, err)
	require.Positive(t, used.CPU)
	require.Greater(t, used.AnonBytes, int64(64<<10))

	for _, step := range []struct {
		name    string
		begin   func(cluster.Node) (Undo, error)
		desktop error // from a ping during the fault
		files   string
	}{
		{"pause-daemon", c.PauseDaemon, nil, "new old"},
		{"kill-daemon", c.KillDaemon, nil, "new old"},
		{"pause", c.Pause, os.ErrDeadlineExceeded, "new old"}, // the desktop is an orphan by now
		{"kill", c.Kill, syscall.EPIPE, "new old"},
		{"wipe", c.Wipe, syscall.EPIPE, ""},
		{"rollback", c.Rollback, syscall.EPIPE, "old"},
	} {
		t.Run(step.name, func(t *testing.T) {
			conn := desktop(t, runDir)
			undo, err := step.begin(victim)
			require.NoError(t, err)
			_, err = c.Kill(victim)
			require.ErrorContains(t, err, "has a fault already")
			require.False(t, answers(t, c))
			if step.desktop == nil {
				require.NoError(t, ping(conn, time.Minute))
			} else {
				require.ErrorIs(t, ping(conn, silence), step.desktop)
			}
			if step.desktop == syscall.EPIPE { //nolint:errorlint // It is the table's own value.
				require.NoDirExists(t, runDir)
				conn = bystander
			}
			require.NoError(t, undo())
			require.Equal(t, step.files, tell(t, c, victim, "list"))
			require.NoError(t, ping(conn, time.Minute))
		})
	}
}

func TestLoopbackSaysWhatItLacks(t *testing.T) {
	c := start(t, Options{Loopback: true})
	require.Equal(t, []cluster.Node{"north/1", "north/2", "north/3"}, c.Nodes("north"))
	require.Equal(t, "none", c.Shaper())
	require.NotEmpty(t, c.DataFS())
	_, err := c.Network()
	require.ErrorIs(t, err, ErrLoopback)
	_, err = c.PowerLoss(victim)
	require.ErrorIs(t, err, errNoOwnDisk)
	_, err = Start(t.Context(), Options{Dir: t.TempDir(), Sites: oneSite, Loopback: true, OwnDisks: true})
	require.ErrorIs(t, err, ErrLoopback)
	_, err = Start(t.Context(), c.options)
	require.ErrorContains(t, err, "in use by another cluster")
}

func TestStartQuotesADaemonThatFails(t *testing.T) {
	dir := t.TempDir()
	_, err := Start(t.Context(), Options{Dir: dir, Sites: oneSite, Loopback: true, Env: []string{"FAKE_BROKEN=north/2"}})
	require.ErrorContains(t, err, "north/2 ended by itself (exit status 3)")
	require.ErrorContains(t, err, "broken on request")
	require.NoDirExists(t, filepath.Join(dir, "lab-cluster"))
	require.FileExists(t, filepath.Join(dir, "logs", "north-2.log"))
}

func TestExitIsNoticed(t *testing.T) {
	exits := make(chan error, 1)
	c := start(t, Options{Loopback: true, OnExit: func(_ cluster.Node, err error) { exits <- err }})
	_, err := c.Client(victim).GetDesktop(t.Context(), &apiv1.GetDesktopRequest{Name: "exit"})
	require.Error(t, err)
	require.ErrorContains(t, <-exits, "north/1 ended by itself (exit status 7)")
}

func TestNothingOutlivesAKilledLabOnLoopback(t *testing.T) { testKilledLab(t, "loopback", t.TempDir()) }

func testKilledLab(t *testing.T, mode, dir string) {
	lab := exec.Command("/proc/self/exe", "lab", mode, dir)
	lab.Stderr = os.Stderr
	_, err := lab.StdinPipe()
	require.NoError(t, err)
	stdout, err := lab.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, lab.Start())
	runDir, _, err := bufio.NewReader(stdout).ReadLine()
	require.NoError(t, err)
	conn := desktop(t, string(runDir))

	require.NoError(t, lab.Process.Kill())
	require.Error(t, lab.Wait())
	_, err = conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Dir(string(runDir)))
		return err != nil
	}, time.Minute, 5*time.Millisecond)
}

func TestUpAndDownOnLoopback(t *testing.T) { testUpAndDown(t, Options{Loopback: true}) }

func testUpAndDown(t *testing.T, options Options) {
	options.Dir, options.Sites = t.TempDir(), oneSite
	require.ErrorIs(t, Down(options.Dir), ErrNotUp)
	running, err := Up(t.Context(), options)
	require.NoError(t, err)
	defer func() { require.ErrorIs(t, Down(options.Dir), ErrNotUp) }()
	_, err = Up(t.Context(), options)
	require.ErrorContains(t, err, "already")

	admin, err := config.LoadClient(running.ClientPath)
	require.NoError(t, err)
	api := client.New(admin)
	defer api.Close()
	third, _, err := api.At(t.Context(), "north/3")
	require.NoError(t, err)
	status, err := third.Status(t.Context(), &apiv1.StatusRequest{})
	require.NoError(t, err)
	require.Equal(t, "north/3", status.GetNode())

	require.NoError(t, Down(options.Dir))
	require.NoFileExists(t, running.ClientPath)
}

func TestMirrorCopiesOnlyWhatChanged(t *testing.T) {
	src, dst := t.TempDir(), t.TempDir()
	write := func(name, text string) {
		require.NoError(t, os.MkdirAll(filepath.Join(src, filepath.Dir(name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(src, name), []byte(text), 0o600))
	}
	copied := func(since time.Time) map[string]string {
		require.NoError(t, mirror(dst, src, since, writeOut))
		files := map[string]string{}
		names, err := fs.Glob(os.DirFS(dst), "*/*")
		require.NoError(t, err)
		for _, name := range names {
			text, err := os.ReadFile(filepath.Join(dst, name))
			require.NoError(t, err)
			files[name] = string(text)
		}
		return files
	}
	write("a/kept", "1")
	write("b/gone", "1")
	require.Equal(t, map[string]string{"a/kept": "1", "b/gone": "1"}, copied(always))
	write("a/kept", "2")
	write("a/added", "2")
	require.NoError(t, os.RemoveAll(filepath.Join(src, "b")))
	require.Equal(t, map[string]string{"a/kept": "1", "a/added": "2"}, copied(time.Now().Add(time.Hour)))
	require.Equal(t, map[string]string{"a/kept": "2", "a/added": "2"}, copied(time.Now().Add(-time.Hour)))
}

func TestASlowDiskDelaysEverySyncUntilItIsUndone(t *testing.T) {
	c := start(t, Options{Loopback: true, SlowDisks: true})
	restart, err := c.KillDaemon(victim)
	require.NoError(t, err)
	require.NoError(t, restart())
	require.Empty(t, tell(t, c, victim, "write file"))

	undo, err := c.SlowDisk(victim, silence)
	require.NoError(t, err)
	began := time.Now()
	require.Empty(t, tell(t, c, victim, "sync file"))
	require.GreaterOrEqual(t, time.Since(began), 2*silence, "for the file and its folder")
	require.NoError(t, undo())

	undo, err = c.SlowDisk(victim, time.Hour)
	require.NoError(t, err)
	undone := make(chan error)
	time.AfterFunc(silence, func() { undone <- undo() })
	require.Empty(t, tell(t, c, victim, "sync file"))
	require.NoError(t, <-undone)
}
