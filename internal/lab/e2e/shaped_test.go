//go:build external

package e2e

import (
	"bufio"
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func init() { holdToDeadlines = true }

// shaped returns three sites that are 20 ms of round trip apart.
func shaped(mbit float64) testbed.Options {
	sites := threeSites()
	for i := range sites {
		sites[i].Link = network.Conditions{Mbit: mbit, Delay: 5 * time.Millisecond, Queue: 50 * time.Millisecond}
	}
	return testbed.Options{Sites: sites}
}

// serve runs "disk serve" until the test ends, and returns its URI.
func (s shell) serve(name string) string {
	cmd := s.command(s.t.Context(), "disk", "serve", name)
	var stderr strings.Builder
	cmd.Stderr, cmd.Cancel = &stderr, func() error { return cmd.Process.Signal(syscall.SIGINT) }
	stdout, err := cmd.StdoutPipe()
	require.NoError(s.t, err)
	require.NoError(s.t, s.start(cmd))
	s.t.Cleanup(func() {
		_ = cmd.Wait() // the exit code tells
		assert.Zero(s.t, cmd.ProcessState.ExitCode(), stderr.String())
	})
	uri, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(s.t, err)
	return strings.TrimSpace(uri)
}

// tool runs another program in the world's folder. It may be called from any goroutine.
func (w *world) tool(name string, args ...string) bool {
	cmd := exec.CommandContext(w.soon(), name, args...)
	cmd.Dir = w.dir
	output, err := cmd.CombinedOutput()
	return assert.NoError(w.t, err, "%s", output)
}

func TestFioVerifiesAcrossThreeMoves(t *testing.T) {
	w := newWorld(t, shaped(100))
	d := w.idle("alice")
	uri := w.on(desk).serve("alice")
	reference := w.write("reference.raw", baseImage(baseKey))
	// With a pattern and no headers, a job writes the same bytes wherever it runs.
	job := func(pass byte, target ...string) bool {
		return w.tool("fio", append([]string{
			"--name=check", "--rw=randwrite", "--bsrange=4k-32k", "--size=16m", "--io_size=3m", "--randseed=" + string(pass),
			"--verify=pattern", "--verify_pattern=0x5" + string(pass) + "%o", "--verify_backlog=16", "--verify_fatal=1",
		}, target...)...)
	}
	for i, site := range []cluster.Site{south, west, north} {
		pass, before := byte('1'+i), d.show().GetOverlayBytes()
		var fio sync.WaitGroup
		moving, moved := context.WithCancel(t.Context())
		t.Cleanup(fio.Wait)
		fio.Go(func() {
			// Repeating a job changes nothing, so it runs for as long as the move takes.
			for again := true; again; {
				again = job(pass, "--ioengine=nbd", "--uri="+uri, "--iodepth=8", "--rate=1m") && moving.Err() == nil
			}
		})
		w.eventually(func(c *assert.CollectT) { assert.Greater(c, d.show().GetOverlayBytes(), before) })
		move(d, site)
		moved()
		fio.Wait()
		job(pass, "--filename="+reference)
	}
	w.tool("qemu-img", "compare", "-f", "raw", "-F", "raw", reference, uri)
	require.NotEqual(t, baseImage(baseKey)[baseBytes:], w.read(reference)[baseBytes:])
}

// noisy rewrites its pages with random bytes, which no encoding can shrink.
func noisy(memoryMiB, dirtyMiBS float64) workload.Profile {
	p := light()
	p.MemoryMiB, p.HotMiB, p.HotPercent, p.Zipf, p.DirtyMiBS = memoryMiB, memoryMiB, 100, 0, dirtyMiBS
	p.RewritePercent, p.RewriteMix, p.DiskWriteKiBS = 100, workload.Mix{Random: 100}, 64
	return p
}

func TestADesktopThatCannotConvergeIsRefused(t *testing.T) {
	w := newWorld(t, shaped(20))
	d := w.boot("builder", noisy(4, 12))
	reason := w.fails(refused, "move", "builder", "south")
	require.Regexp(t, `not converge.* change[sd] [\d.]+ .iB/s.* link carries [\d.]+ .iB/s`, reason)
	d.writes()
	require.Len(t, d.runs(), 1, "it was never paused")
	d.judge()
}

func TestLabUpAndDown(t *testing.T) {
	takeTurn(t)
	w := emptyWorld(t)
	lab, clientFile := filepath.Join(w.dir, "lab"), ""
	run := func(args ...string) outcome {
		return finish(t, driftdesk(w.soon(), clientFile, args...), (*exec.Cmd).Start)
	}
	must := func(args ...string) string {
		o := run(args...)
		require.Zero(t, o.code, o.stderr)
		return o.stdout
	}
	t.Cleanup(func() { _ = testbed.Down(lab) })
	clientFile = regexp.MustCompile(`export DRIFTDESK_CLIENT=(.*)`).FindStringSubmatch(must("lab", "up", "--dir", lab))[1]
	require.Contains(t, run("lab", "up", "--dir", lab).stderr, "already")

	require.NotContains(t, must("status"), "ALARM")
	must("image", "import", w.write("base.raw", baseImage(baseKey)), "--name", "base")
	must("desktop", "create", "alice", "--image", "base", "--memory", "8MiB", "--workload", "off", "--user", "ann")
	must("token", "issue", "ann", "--out", filepath.Join(w.dir, "ann.toml"))
	ann, err := config.LoadClient(filepath.Join(w.dir, "ann.toml"))
	require.NoError(t, err)
	t.Run("a user connects from outside the lab", func(t *testing.T) {
		conn, err := net.Dial("tcp", shell{world: &world{w.stage, t}, client: ann}.connect("alice", "--follow=false").address)
		require.NoError(t, err)
		defer conn.Close()
		require.Contains(t, must("move", "alice", "downtown"), "match")
		require.NoError(t, echoed(conn, []byte("still here")))
	})
	require.Regexp(t, `alice +running +downtown`, must("desktop", "list"))

	must("lab", "down", "--dir", lab)
	require.NoFileExists(t, clientFile)
	require.Contains(t, run("lab", "down", "--dir", lab).stderr, "no cluster is up")
	noProcessNames(t, lab)
}

func noProcessNames(t *testing.T, dir string) {
	commands, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(t, err)
	for _, path := range commands {
		command, _ := os.ReadFile(path) // a process that has ended has none
		require.NotContains(t, string(command), dir)
	}
}
