//go:build external

package e2e

import (
	"cmp"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

var upgradeFrom = flag.String("upgrade-from", "", "the `binary` of an earlier release, in place of the test's own")

// commute moves the desktop round the sites until ctx ends, and counts its arrivals.
func (d *desktop) commute(ctx context.Context, arrivals *atomic.Int64) {
	for i := 0; ctx.Err() == nil; i++ {
		q := &apiv1.RequestMoveRequest{Id: rand.Text(), Name: d.name, To: string([]cluster.Site{south, west, north}[i%3])}
		wait, cancel := context.WithTimeout(d.t.Context(), patience)
		_, err := d.api.RequestMove(wait, q)
		var m *apiv1.Move
		if err == nil {
			m, err = d.api.FollowMove(wait, d.name, q.GetId(), func(*apiv1.Move) {})
		}
		if cancel(); !assert.NoError(d.t, err) || !assert.Equal(d.t, arrived.String(), m.GetState().String(), m.GetReason()) {
			return
		}
		arrivals.Add(1)
	}
}

func TestRestartingEveryDaemonOnANewBinaryRebootsNoDesktop(t *testing.T) {
	installed := filepath.Join(t.TempDir(), "driftdesk")
	old, err := os.ReadFile(cmp.Or(*upgradeFrom, "/proc/self/exe"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(installed, old, 0o700))
	built, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", installed+".new", "../../../cmd/driftdesk").CombinedOutput()
	require.NoError(t, err, string(built))

	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, Executable: installed})
	var desktops []*desktop
	for i := range 6 {
		desktops = append(desktops, w.boot(fmt.Sprint("d", i), light()))
	}
	move(desktops[2], south)
	move(desktops[3], west)
	disk := w.idle("bob").open(baseImage(baseKey))

	ctx, stop := context.WithCancel(t.Context())
	var commuters sync.WaitGroup
	var arrivals atomic.Int64
	defer commuters.Wait()
	defer stop()
	for _, d := range desktops[4:] {
		commuters.Go(func() { d.commute(ctx, &arrivals) })
	}
	require.NoError(t, os.Rename(installed+".new", installed)) // as a package manager does
	for _, node := range w.Nodes("") {
		w.restart(node)
		disk.scribble()
		before := arrivals.Load()
		w.eventually(func(c *assert.CollectT) { assert.Greater(c, arrivals.Load(), before+2) })
	}
	stop()
	commuters.Wait()
	t.Logf("%d moves arrived meanwhile", arrivals.Load())

	disk.compare()
	require.EqualValues(t, 1, disk.show().GetEpoch())
	for _, d := range desktops {
		d.writes()
		d.judge()
		require.Zero(t, d.reboots(), d.name)
	}
	move(desktops[0], south) // a process of the old binary's hands over to one of the new
	desktops[0].judge()
}

// restart restarts a daemon. The checker may excuse a stall until the node is back in its site.
func (w *world) restart(node cluster.Node) {
	w.hit(func(node cluster.Node) (testbed.Undo, error) {
		start, err := w.StopDaemon(node)
		return func() error { return cmp.Or(start(), w.WaitReady(w.soon())) }, err
	}, node)()
}
