//go:build long || external

package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// guestsAt returns the processes that hold a folder of a node's stand-ins, even one that has been removed.
func (w *world) guestsAt(node cluster.Node) (pids []int) {
	folders, err := filepath.Glob("/proc/[0-9]*/fd/4")
	require.NoError(w.t, err)
	for _, link := range folders {
		if dir, _ := os.Readlink(link); strings.HasPrefix(dir, filepath.Join(w.nodes[node].RunDir, "guests")+"/") {
			pid, _ := strconv.Atoi(strings.Split(link, "/")[2])
			pids = append(pids, pid)
		}
	}
	return pids
}

func TestAGuestThatIsSlowToAnswerANewDaemonIsWaitedFor(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, FailoverAfter: patience})
	d := w.idle("alice")
	host, epoch := cluster.Node(d.show().GetHost()), d.show().GetEpoch()
	guests := w.guestsAt(host)
	require.Len(t, guests, 1)
	testbed.StopProcesses(guests[0])
	w.hit(w.StopDaemon, host)()
	require.NoError(t, w.WaitReady(w.soon()))
	require.Contains(t, w.log(host), "cannot adopt a guest yet")
	w.alarm(host.Site(), "does not run because no process of it has answered.*: alice")
	require.NoError(t, syscall.Kill(guests[0], syscall.SIGCONT))
	w.eventually(func(c *assert.CollectT) {
		assert.Equal(c, apiv1.DesktopState_DESKTOP_STATE_RUNNING, d.show().GetState())
	})
	require.Equal(t, epoch, d.show().GetEpoch())
	require.Equal(t, guests, w.guestsAt(host))
}

func TestAGuestThatNoDaemonCanFindEnds(t *testing.T) {
	w := onLoopback(t)
	host := cluster.Node(w.idle("alice").show().GetHost())
	require.Len(t, w.guestsAt(host), 1)
	w.hit(w.KillDaemon, host)
	w.eventually(func(c *assert.CollectT) {
		assert.NoError(c, os.RemoveAll(filepath.Join(w.nodes[host].RunDir, "guests")))
	})
	w.eventually(func(c *assert.CollectT) { assert.Empty(c, w.guestsAt(host)) })
}
