//go:build long || external

package e2e

import (
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

const failoverAfter = 3 * time.Second

// impatient is a world on loopback that soon gives up on a node.
func impatient(t *testing.T, northNodes int) *world {
	sites := threeSites()
	sites[0].Nodes = northNodes
	return newWorld(t, testbed.Options{Sites: sites, Loopback: true, FailoverAfter: failoverAfter})
}

// rebooted waits until the desktop has booted so many times more than once, and writes again.
func (d *desktop) rebooted(times int) {
	d.t.Helper()
	require.Eventually(d.t, func() bool { return d.reboots() >= times }, patience, poll, "%s did not boot again", d.name)
	d.writes()
	require.Equal(d.t, times, d.reboots())
}

func TestADeadNodesDesktopBootsElsewhereInTime(t *testing.T) {
	w := impatient(t, 4)
	d := w.boot("alice", light())
	for i := range 2 {
		d.writes()
		host, killed := d.host(), clock.Now()
		revive := w.hit(w.Kill, host)
		d.rebooted(i + 1)
		require.Less(t, d.runs()[i+1].At.Sub(killed), failoverAfter+4*time.Second)
		d.stall(`yes +its node fell silent \(` + string(host))
		w.eventually(func(c *assert.CollectT) { // the spare node takes the lost replica
			replicas := d.show().GetReplicas()
			assert.Len(c, replicas, 3)
			assert.NotContains(c, replicas, string(host))
		})
		revive()
		w.whole()
	}
	d.judge()
}

func TestARequestedMoveOutlivesEitherEnd(t *testing.T) {
	w := impatient(t, 3)
	for _, end := range []string{"source", "destination"} {
		w.each(end, func(w *world) {
			d := w.boot(newName(), light())
			source := d.host()
			trap := d.trap("check", nil, func(s step) { w.hit(w.Kill, map[string]cluster.Node{"source": source, "destination": s.Node}[end]) })
			id := request(d, south)
			w.sprung(trap)
			d.ends(id, arrived)
			d.writes()
			d.judge()
		})
	}
}

// Each of two nodes comes back changed, and then the third dies, so that all rests on what those two have caught up on.
func TestNodesWithOldOrEmptyDisksCatchUp(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*world) nodeFault{
		"old":   func(w *world) nodeFault { return w.Rollback },
		"empty": func(w *world) nodeFault { return w.Wipe },
	} {
		t.Run(name, func(t *testing.T) {
			w := impatient(t, 3)
			d := w.boot("alice", light())
			for _, node := range w.Nodes(north) {
				require.NoError(t, w.Snapshot(node))
			}
			later := w.idle("bob").open(baseImage(baseKey))
			later.scribble()
			first := d.host()
			w.hit(fault(w), first)()
			d.rebooted(1)
			d.stall(`yes +its node restarted`)
			w.whole()

			w.hit(fault(w), w.others(first)[0])()
			w.whole()
			w.hit(w.Kill, w.others(first)[1])
			w.alarm(north, "its desktops and replicas go to other nodes")
			d.writes()
			d.judge()
			later.compare()
		})
	}
}

func TestACrashedDaemonRebootsNobody(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	for _, down := range []time.Duration{0, consensus.Lease + time.Second} {
		w.hit(w.KillDaemon, d.host()).after(down)
		d.writes()
		w.whole()
	}
	w.hit(w.KillDaemon, w.Nodes(north)...)()
	d.writes()
	d.stall(`no +\w+`)
	move(d, south)
	require.Equal(t, 1, d.judge().CutoversCompared)
	require.Zero(t, d.reboots())
}

func TestAStoppedDaemonsDesktopStopsWithItsLease(t *testing.T) {
	w := impatient(t, 3)
	d := w.boot("alice", light())
	wake := w.hit(w.PauseDaemon, d.host())
	stopped := clock.Now()
	d.rebooted(1)
	d.await("report that its lease ended", func() bool { return d.expired != 0 })
	require.LessOrEqual(t, d.expired.Sub(stopped), consensus.Lease)
	wake()
	w.whole()
	w.eventually(func(c *assert.CollectT) { assert.Len(c, w.guests(north), 1) })
	d.judge()
	require.Len(t, d.runs(), 2)
}

func TestEveryLongStopIsShownWithItsCause(t *testing.T) {
	w := onLoopback(t)
	for name, c := range map[string]struct {
		fault  func(*desktop) heal
		length time.Duration
	}{
		"daemon stopped past its lease":   {func(d *desktop) heal { return d.hit(d.PauseDaemon, d.host()) }, 3 * time.Second},
		"daemon stopped inside its lease": {func(d *desktop) heal { return d.hit(d.PauseDaemon, d.host()) }, time.Second},
		"daemon dead inside its lease":    {func(d *desktop) heal { return d.hit(d.KillDaemon, d.host()) }, time.Second},
		"node stopped inside its lease":   {func(d *desktop) heal { return d.hit(d.Pause, d.host()) }, time.Second},
		"both peers stopped":              {func(d *desktop) heal { return d.hit(d.Pause, d.others(d.host())...) }, time.Second},
	} {
		w.each(name, func(w *world) {
			d := w.boot(newName(), light())
			c.fault(d).after(c.length)
			d.writes()
			w.eventually(func(t *assert.CollectT) {
				var longest time.Duration
				for _, stall := range d.show().GetStalls() {
					longest = max(longest, stall.GetLength().AsDuration())
					assert.NotEmpty(t, stall.GetCause())
					assert.False(t, stall.GetRebooted())
				}
				assert.Greater(t, longest, c.length*3/4)
			})
		})
	}
}

func TestASiteWithADeadNodeTakesMoves(t *testing.T) {
	w := impatient(t, 3)
	d := w.boot("alice", light())
	revive := w.hit(w.Kill, "south/2")
	w.alarm(south, "south/2 is silent, and its desktops and replicas go to other nodes")
	require.NotContains(t, w.must("move", d.name, "south", "--dry-run"), "would wait")
	require.Len(t, move(d, south).GetDestinationReplicas(), 2)
	d.writes()
	w.alarm(south, "fewer than three current replicas: alice")
	move(d, north)
	move(d, south)
	revive()
	w.whole()
	require.Len(t, d.show().GetReplicas(), 3)
	require.Equal(t, 3, d.judge().CutoversCompared)
}

func TestADesktopOnTwoReplicasWritesAndLeavesAndGetsAThird(t *testing.T) {
	w := impatient(t, 3)
	leaver, stayer := w.boot("alice", light()), w.boot("bob", light())
	move(leaver, south)
	move(stayer, south)
	dead := slices.DeleteFunc(w.others(leaver.host()), func(n cluster.Node) bool { return n == stayer.host() })[0]
	revive := w.hit(w.Kill, dead)
	w.alarm(south, string(dead)+" is silent, and its desktops and replicas go to other nodes")
	w.alarm(south, "fewer than three current replicas: alice and bob")
	leaver.writes()
	move(leaver, north)
	stayer.writes()
	revive()
	w.whole()
	require.Len(t, stayer.show().GetReplicas(), 3)
	move(leaver, south)
	require.Equal(t, 3, leaver.judge().CutoversCompared)
	require.Empty(t, stayer.judge().Outages)
}

func TestASitesDrainPassesOverASiteWithADeadNode(t *testing.T) {
	w := impatient(t, 3)
	d := w.boot("alice", light())
	w.must("prepare", d.name, "south") // so that south is tried first
	w.hit(w.Kill, "south/2")
	w.alarm(south, "south/2 is silent")
	require.Contains(t, w.must("site", "drain", "north"), "north is empty")
	d.writes()
	require.Equal(t, west, d.host().Site())
	require.Zero(t, d.reboots())
}

func TestDropTheLastReply(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	source := d.host()
	var restart sync.WaitGroup
	defer restart.Wait()
	d.trap("received Verdict", nil, func(step) {
		end := w.hit(w.KillDaemon, source)
		restart.Go(func() { end.after(time.Second) })
	})
	for range 2 {
		m := decode(w.on(source), new(apiv1.Move), "move", "alice", "south", "--id", "monday")
		require.Equal(t, arrived, m.GetState())
	}
	w.whole()
	require.Len(t, d.show().GetMoves(), 1)
	d.judge()
	require.Len(t, d.runs(), 2)
}

// guests returns the folders of a site's desktop processes.
func (w *world) guests(site cluster.Site) (folders []string) {
	for _, node := range w.Nodes(site) {
		found, _ := filepath.Glob(filepath.Join(w.nodes[node].RunDir, "guests", "*"))
		folders = append(folders, found...)
	}
	return folders
}
