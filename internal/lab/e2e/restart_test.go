//go:build external

package e2e

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

var (
	restartDesktops = flag.Int("restart-desktops", 0, "print what restarts of their daemons cost so many desktops on three nodes")
	restartGiB      = flag.Int64("restart-gib", 0, "what each of those has written")
	restartBinary   = flag.String("restart-binary", "", "their daemon, in place of the present source")
)

// timeDisk returns a function that waits for more writes, and returns the longest wait for the disk since it was last called.
func (d *desktop) timeDisk() func() time.Duration {
	sent := map[uint64]clock.Time{}
	var longest time.Duration
	d.mu.Lock()
	defer d.mu.Unlock()
	d.listen = func(e probe.Event) {
		if at, ok := sent[e.Request.ID]; e.Kind == probe.Sent {
			sent[e.Request.ID] = e.At
		} else if e.Kind == probe.Answered && ok {
			longest = max(longest, e.At.Sub(at))
			delete(sent, e.Request.ID)
		}
	}
	return func() time.Duration {
		d.writes()
		d.mu.Lock()
		defer d.mu.Unlock()
		defer func() { longest = 0 }()
		return longest
	}
}

// An office is desktops at north, whose disks are timed, and connections to some of them.
type office struct {
	*world
	disks []func() time.Duration
	conns []net.Conn
}

// waitsIn returns the longest waits, for a disk and on a connection, that a node's restart causes.
func (o *office) waitsIn(restart func()) (disk, connection time.Duration) {
	longest := func() (wait time.Duration) {
		for _, since := range o.disks {
			wait = max(wait, since())
		}
		return wait
	}
	longest()
	connection = requestWhile(o.t, o.conns, poll, func() { restart(); disk = longest() }).at(1)
	return disk, connection
}

// The faults are not on record, so the checker excuses no wait either.
func TestAPlannedRestartOrReloadHoldsNoWriteAndNoConnection(t *testing.T) {
	o := &office{world: newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, Executable: buildDriftdesk(t, repository)})}
	var desktops []*desktop
	for i := range 3 {
		d := o.boot(fmt.Sprint("d", i), light())
		desktops, o.disks = append(desktops, d), append(o.disks, d.timeDisk())
		o.conns = append(o.conns, d.visit(gateway.Config{Site: north}).echo())
	}
	for _, way := range []nodeFault{o.StopDaemon, o.ReloadDaemon} {
		for _, node := range o.Nodes(north) {
			disk, connection := o.waitsIn(func() { o.plainly(way, node) })
			assert.LessOrEqual(t, max(disk, connection), check.Limit, "%s: the disk waited %v", node, disk)
		}
	}

	t.Log("A stranger's sign-in is always under way, since each is refused only after a second.")
	ctx, stop := context.WithCancel(t.Context())
	var strangers sync.WaitGroup
	defer strangers.Wait()
	defer stop()
	for _, node := range o.Nodes(north) {
		settings := o.on(desk).through(node).client
		settings.Token, _ = pki.NewUserToken(time.Now().Add(time.Hour))
		strangers.Go(func() {
			stranger := client.New(settings)
			defer stranger.Close()
			for clock.Sleep(ctx, poll) == nil {
				_, _ = stranger.ListOwnDesktops(ctx, new(apiv1.ListOwnDesktopsRequest))
			}
		})
	}
	for _, node := range o.Nodes(north) {
		disk, connection := o.waitsIn(func() { o.plainly(o.ReloadDaemon, node) })
		assert.LessOrEqual(t, max(disk, connection), check.Limit, "%s: the disk waited %v", node, disk)
	}

	taken, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer taken.Close()
	settings := config.LocalNodePath(o.dir+"/lab-cluster", "north/1")
	sound := o.read(settings)
	for _, key := range []string{"no_such_setting", "metrics_listen"} {
		require.NoError(t, os.WriteFile(settings, append(fmt.Appendf(nil, "%s = %q\n", key, taken.Addr()), sound...), 0o600))
		_, err := o.ReloadDaemon("north/1")
		require.Error(t, err)
		require.Contains(t, o.log("north/1"), key)
	}
	o.plainly(o.StopDaemon, "north/1") // which goes without metrics for now
	for _, d := range desktops {
		d.writes()
		d.judge()
		require.Zero(t, d.reboots())
	}
}

// That is what installing the package does.
func TestAReloadOverTheLastReleaseRebootsNoDesktop(t *testing.T) {
	w, install := onOldBinary(t, lastReleaseBinary(t))
	desktops := []*desktop{w.boot("ann", light()), w.boot("bob", light()), w.boot("cy", light())}
	install()
	for _, node := range w.Nodes(north) {
		w.hit(func(node cluster.Node) (testbed.Undo, error) {
			done, err := w.ReloadDaemon(node)
			return func() error { return cmp.Or(done(), w.WaitReady(w.soon())) }, err
		}, node)()
	}
	for _, d := range desktops {
		d.writes()
		d.judge()
		require.Zero(t, d.reboots(), d.name)
	}
}

// plainly restarts a daemon, and waits until the node is back in its site.
func (w *world) plainly(stop nodeFault, node cluster.Node) {
	start, err := stop(node)
	require.NoError(w.t, err)
	require.NoError(w.t, start())
	require.NoError(w.t, w.WaitReady(w.soon()))
}

// fatten gives a desktop's disk blocks that take little room, and as long to index as any.
func (d *desktop) fatten(gib int64) {
	d.must("desktop", "stop", d.name)
	d.must("desktop", "set", d.name, "--disk", "60GiB")
	disk, err := d.at("north/1").Disk(d.soon(), d.name)
	require.NoError(d.t, err)
	part := bytes.Repeat([]byte{1}, mib)
	for at := range gib << 10 {
		require.NoError(d.t, disk.WriteAt(d.soon(), part, diskBytes+at*mib))
	}
	require.NoError(d.t, disk.Close())
	d.must("desktop", "start", d.name)
}

func TestMeasureRestarts(t *testing.T) {
	if *restartDesktops == 0 {
		t.Skip("needs -restart-desktops")
	}
	options := farAndLossy()
	if options.Executable = *restartBinary; *restartBinary == "" {
		options.Executable = buildDriftdesk(t, repository)
	}
	o := &office{world: newWorld(t, options)}
	for i := range *restartDesktops {
		d := o.boot(fmt.Sprint("d", i), light())
		if *restartGiB > 0 {
			d.fatten(*restartGiB)
		}
		if o.disks = append(o.disks, d.timeDisk()); i < 3 {
			o.conns = append(o.conns, d.visitFromSeat().echo())
		}
	}
	for _, way := range []struct {
		name string
		stop nodeFault
	}{{"restart", o.StopDaemon}, {"kill", o.KillDaemon}, {"reload", o.ReloadDaemon}} {
		var disks, conns waits
		for i := range 9 {
			<-time.After(2 * time.Second)
			disk, connection := o.waitsIn(func() { o.plainly(way.stop, o.Nodes(north)[i%3]) })
			disks, conns = append(disks, disk), append(conns, connection)
		}
		t.Logf("%s: disks %v; connections of 80 ms %v", way.name, disks, conns)
	}
}
