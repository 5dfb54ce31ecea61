//go:build external

package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// onOwnDisks is a world whose nodes can lose power and run out of space.
func onOwnDisks(t *testing.T) *world {
	options := shaped(100)
	options.OwnDisks, options.FailoverAfter = true, failoverAfter
	return newWorld(t, options)
}

// fillNorth boots a desktop on each node of north.
func (w *world) fillNorth() (desktops []*desktop) {
	var hosts []cluster.Node
	for range w.Nodes(north) {
		d := w.boot(newName(), light())
		desktops, hosts = append(desktops, d), append(hosts, d.host())
	}
	require.ElementsMatch(w.t, w.Nodes(north), hosts)
	return desktops
}

func TestASiteOutlivesAPowerCut(t *testing.T) {
	w := onOwnDisks(t)
	desktops := w.fillNorth()
	for cuts := 1; cuts <= 2; cuts++ {
		w.hit(w.PowerLoss, w.Nodes(north)...)()
		for _, d := range desktops {
			d.rebooted(cuts)
		}
	}
	w.whole()
	for _, d := range desktops {
		d.judge()
	}
}

func TestALANOutageRebootsNobody(t *testing.T) {
	options := shaped(100)
	options.FailoverAfter = 5 * time.Second
	w := newWorld(t, options)
	desktops := w.fillNorth()
	var ports []heal
	for _, node := range w.Nodes(north) {
		ports = append(ports, w.hit(w.links().IsolateNode, node))
	}
	w.eventually(func(c *assert.CollectT) {
		answer, err := w.Client("north/1").Status(w.soon(), &apiv1.StatusRequest{Site: string(north)})
		require.NoError(c, err)
		alarms := strings.Join(answer.GetSites()[0].GetAlarms(), "\n")
		assert.Contains(c, alarms, "nothing answers from north/2 and north/3")
		require.NotContains(t, alarms, "site recover", "a network fault heals without loss")
	})
	// The last port comes back long after failover_after has passed, but not so long after the quorum has.
	ports[0].after(2 * options.FailoverAfter)
	ports[1].after(options.FailoverAfter)
	ports[2].after(options.FailoverAfter / 2)
	w.whole()
	for _, d := range desktops {
		d.writes()
		d.stall("no +its node could not renew its lease")
		d.judge()
		require.Zero(t, d.reboots())
	}
}

func (w *world) isolate(site cluster.Site) heal {
	return w.strike(check.Fault{}, func() (testbed.Undo, error) { return w.links().IsolateSite(site) })
}

func TestASiteCutOffFromTheWANCarriesOn(t *testing.T) {
	options := shaped(100)
	options.FailoverAfter = failoverAfter
	w := newWorld(t, options)
	steady, unlucky := w.boot("alice", light()), w.boot("bob", light())
	reconnect := w.isolate(north)
	inside := w.on(steady.host())
	inside.must("move", "alice", "south", "--detach", "--id", "later")
	require.Contains(t, w.fails(unreachable, "desktop", "list"), "no answer from north")
	require.Regexp(t, "state +running", inside.must("desktop", "show", "bob"))

	revive := w.hit(w.Kill, unlucky.host())
	unlucky.rebooted(1)
	revive()
	steady.writes()
	require.Len(t, steady.runs(), 1)

	reconnect()
	steady.ends("later", arrived)
	require.Empty(t, steady.judge().Outages)
	unlucky.judge()
}

func TestAFullDisk(t *testing.T) {
	w := onOwnDisks(t)
	const full = ` cannot write to its disk`
	w.each("on a peer", func(w *world) {
		d := w.boot(newName(), writer())
		peer := w.others(d.host())[0]
		free := w.hit(w.FillDisk, peer)
		w.alarm(north, string(peer)+".*"+full)
		w.eventually(func(c *assert.CollectT) {
			assert.Contains(c, w.on(peer).run("status").stdout, "no space left on device")
		})
		d.writes()
		free()
		w.whole()
		require.Empty(w.t, d.judge().Outages)
	})
	w.each("on the host", func(w *world) {
		d := w.boot(newName(), writer())
		host := d.host()
		free := w.hit(w.FillDisk, host)
		d.leaves(host) // with its memory, unless that takes longer than this world's short failover_after
		d.writes()
		if d.reboots() > 0 {
			d.rebooted(1)
			d.stall("yes +.*disk")
		}
		free()
		w.whole()
		d.judge()
	})
	w.each("at the destination", func(w *world) {
		d := w.boot(newName(), light())
		free := w.hit(w.FillDisk, w.Nodes(south)...)
		id := request(d, south)
		w.eventually(func(c *assert.CollectT) {
			reason := d.show().GetMoves()[0].GetReason()
			assert.Regexp(c, "south/.*(disk|space)", reason)
			assert.Regexp(c, "is full|no space left", reason)
		})
		d.writes()
		free()
		// The move waits if south's ledger could not record that its disks were full, and is refused if it could.
		w.eventually(func(c *assert.CollectT) {
			if m := d.follow(id); !assert.Equal(c, arrived, m.GetState()) {
				require.Contains(w.t, m.GetReason(), "site south is full")
				id = request(d, south)
			}
		})
		require.Empty(w.t, d.judge().Outages)
	})
}

func TestASiteThatIsShortOfDiskRefusesBeforeItRunsOut(t *testing.T) {
	w := onOwnDisks(t)
	d := w.boot("alice", light())
	w.importBase(south)
	free := w.hit(func(node cluster.Node) (testbed.Undo, error) { return w.CrowdDisk(node, diskBytes/2) }, "south/2")
	const reason = "site south is full: south/2 has .* of disk free"
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, reason, w.on(desk).run("desktop", "create", newName(), "--image", "base", "--site", "south", "--memory", "1MiB", "--workload", "off").stderr)
	})
	require.Regexp(t, reason, d.ends(request(d, south), apiv1.MoveState_MOVE_STATE_REFUSED).GetReason())
	free()
	w.eventually(func(c *assert.CollectT) { assert.Equal(c, arrived, d.follow(request(d, south)).GetState()) })
	d.judge()
}

func TestAStallWhileAnAttemptIsOpenTravelsWithTheDesktop(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	source := d.host()
	trap := d.trap("received Prepare", nil, func(step) { w.hit(w.PauseDaemon, source).after(700 * time.Millisecond) })
	id := request(d, south)
	w.sprung(trap)
	d.ends(id, arrived)
	d.stall("was down, stopped or starved")
	d.judge()
}
