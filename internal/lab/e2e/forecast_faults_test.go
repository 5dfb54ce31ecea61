//go:build long || external

package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestADryRunSaysWhatKeepsADesktopFromRunning(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, FailoverAfter: 10 * time.Minute})
	host := cluster.Node(w.idle("alice").show().GetHost())
	process := w.guestsAt(host)[0]
	dryRun := []string{"move", "alice", "south", "--dry-run"}

	testbed.StopProcesses(process)
	w.alarm(north, "its process does not answer")
	assert.Contains(t, w.on(desk).run(dryRun...).stderr, "would be refused: its process does not answer")
	require.NoError(t, syscall.Kill(process, syscall.SIGCONT))

	w.hit(w.KillDaemon, host)
	w.alarm(north, string(host)+" is silent")
	require.Contains(t, w.must(dryRun...), "would wait: its host "+string(host)+" is down")
}

func TestAHungDesktopsMoveBlamesItsGuest(t *testing.T) {
	w := onLoopback(t)
	process := w.guestsAt(cluster.Node(w.idle("alice").show().GetHost()))[0]
	testbed.StopProcesses(process)
	w.alarm(north, "its process does not answer")
	assert.Contains(t, w.on(desk).run("move", "alice", "south").stderr, "its process does not answer")
	require.NoError(t, syscall.Kill(process, syscall.SIGCONT))
}
