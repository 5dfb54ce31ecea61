//go:build external

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// slowSyncs slows the disks of a site. It is a fault on no node, so it excuses no stop.
func (w *world) slowSyncs(site cluster.Site, takes time.Duration) (heals []heal) {
	for _, node := range w.Nodes(site) {
		heals = append(heals, w.strike(check.Fault{}, func() (testbed.Undo, error) { return w.syncs(takes.String())(node) }))
	}
	return heals
}

// farApart returns a world whose sites have the longest round trip for which the freeze is promised.
func farApart(t *testing.T) *world {
	options := shaped(100)
	for i := range options.Sites {
		options.Sites[i].Link.Delay = 20 * time.Millisecond
	}
	return newWorld(t, options)
}

func TestTheFreezeHoldsWithTheSlowestSyncsAndPathThatArePromised(t *testing.T) {
	w := farApart(t)
	d := w.boot("alice", light())
	w.slowSyncs(north, 50*time.Millisecond)
	w.slowSyncs(south, 50*time.Millisecond)
	for range 3 {
		move(d, south)
		move(d, north)
	}
	require.Equal(t, 6, d.judge().CutoversCompared)
}

func TestTheFreezeHoldsThroughAFaultWithTheSlowestSyncsAndPath(t *testing.T) {
	t.Parallel()
	for _, fault := range nodeFaults() {
		if fault.name != "cut destination" && fault.name != "kill peer" {
			continue
		}
		t.Run(fault.name, func(t *testing.T) {
			w := farApart(t)
			for _, name := range []string{"send Ready", "send Release", "send Open"} {
				w.each(name, func(w *world) {
					w.slowSyncs(north, 50*time.Millisecond)
					w.slowSyncs(south, 50*time.Millisecond)
					w.cutOver(name, detours[0], fault)
				})
			}
		})
	}
}

func TestADestinationWithSlowDisksCostsAttemptsAndNoLongFreeze(t *testing.T) {
	w := newWorld(t, shaped(100))
	d := w.boot("alice", light())
	var heals []heal
	trap := d.trap("received Prepared", nil, func(step) { heals = w.slowSyncs(south, 300*time.Millisecond) })
	id := request(d, south)
	w.sprung(trap)
	<-time.After(faultLength)
	require.Equal(t, north, d.host().Site())
	for _, heal := range heals {
		heal()
	}
	d.ends(id, arrived)
	require.Empty(t, d.judge().Outages)
}

// slowNode slows one disk. It is a fault on no node, so it excuses no stop.
func (w *world) slowNode(node cluster.Node, takes time.Duration) heal {
	return w.strike(check.Fault{}, func() (testbed.Undo, error) { return w.syncs(takes.String())(node) })
}

func TestOneSlowDiskIsNamedAndStallsNobody(t *testing.T) {
	w := newWorld(t, shaped(100))
	d := w.boot("alice", light())
	move(d, south)
	keeper := d.host()
	move(d, north)
	host := d.host()
	heals := []heal{w.slowNode(host, 2*time.Second), w.slowNode(keeper, 2*time.Second)}
	w.alarm(north, string(host)+" has a slow disk")
	d.writes()
	move(d, south)
	require.NotEqual(t, keeper, d.host())
	for _, heal := range heals {
		heal()
	}
	w.eventually(func(c *assert.CollectT) { assert.NotContains(c, w.on(desk).run("status").stdout, "slow disk") })
	require.Empty(t, d.judge().Outages)
}

func TestAMoveThatNamesANodeWithASlowDiskIsRefusedWithoutAPause(t *testing.T) {
	w := newWorld(t, shaped(100))
	d := w.boot("alice", light())
	for _, node := range []cluster.Node{w.Nodes(south)[0], d.others(d.host())[0]} {
		mend := w.slowNode(node, 300*time.Millisecond)
		reason := string(node) + " has a slow disk"
		w.alarm(node.Site(), reason)
		require.Contains(t, w.fails(refused, "move", "alice", string(node), "--dry-run"), reason)
		m := d.ends(request(d, node), apiv1.MoveState_MOVE_STATE_REFUSED)
		require.Contains(t, m.GetReason(), reason)
		require.Zero(t, m.GetAttempts())
		mend()
		w.eventually(func(c *assert.CollectT) { assert.NotContains(c, w.on(desk).run("status").stdout, "slow disk") })
	}
	move(d, w.Nodes(south)[0])
	require.Empty(t, d.judge().Outages)
}

func TestAMoveEndsSoonAfterTheDiskOfItsNamedNodeTurnsSlow(t *testing.T) {
	w := newWorld(t, shaped(100))
	d, node := w.boot("alice", light()), w.Nodes(south)[0]
	trap := d.trap("received Prepared", nil, func(step) { w.slowNode(node, 300*time.Millisecond) })
	id := request(d, node)
	w.sprung(trap)
	m := d.ends(id, apiv1.MoveState_MOVE_STATE_REFUSED)
	require.Contains(t, m.GetReason(), string(node)+" has a slow disk")
	require.LessOrEqual(t, m.GetAttempts(), uint32(5))
	t.Log("pauses:", m.GetAttempts())
}

func TestWritesAheadOfASlowDiskOutliveTheDaemon(t *testing.T) {
	w := newWorld(t, shaped(100))
	m := w.idle("alice").open(baseImage(baseKey))
	host := cluster.Node(m.show().GetHost())
	mend := w.slowNode(host, time.Hour)
	m.scribble()
	m.compare()
	restart := w.hit(w.KillDaemon, host)
	mend()
	restart()
	w.whole()
	require.EqualValues(t, host, m.show().GetHost())
	m.desktop.open(m.want).compare()
}

func TestAFailedSyncLosesNothingAndIsRepaired(t *testing.T) {
	w := impatient(t, 3)
	for name, victim := range map[string]func(*desktop) cluster.Node{
		"host": (*desktop).host,
		"peer": func(d *desktop) cluster.Node { return d.others(d.host())[0] },
	} {
		w.each(name, func(w *world) {
			d := w.boot(newName(), light())
			node := victim(d)
			mend := w.hit(w.syncs("fail"), node)
			w.eventually(func(c *assert.CollectT) { assert.Contains(c, w.log(node), "input/output error") })
			d.writes()
			require.NotEqual(w.t, node, d.host())
			mend()
			w.whole()
			move(d, node)
			d.judge()
		})
	}
}
