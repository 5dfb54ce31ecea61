package e2e

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestABCAComparingEverythingAtEachHop(t *testing.T) {
	w := onLoopback(t)
	busy, disk := w.boot("alice", light()), w.idle("bob").open(baseImage(baseKey))
	for _, site := range []cluster.Site{south, west, north} {
		busy.writes()
		disk.scribble()
		move(busy, site)
		require.Contains(t, w.must("move", "bob", string(site)), "match")
		disk.compare()
		require.Equal(t, site, busy.host().Site())
		require.EqualValues(t, site, disk.show().GetSite())
	}
	require.Equal(t, 3, busy.judge().CutoversCompared)
}

func TestMovesOverLinksThatOutrunZstd(t *testing.T) {
	w := onLoopback(t)
	for _, site := range []cluster.Site{north, south} {
		w.must("site", "uplink", string(site), "--mbit", "10000")
	}
	p := light()
	p.MemoryMiB = 16 // so that half of it is more than the desktop changes, however long it is away
	busy, disk := w.boot("alice", p), w.idle("bob").open(baseImage(baseKey))
	var sent []uint64
	for _, site := range []cluster.Site{south, north, west} {
		busy.writes()
		disk.scribble()
		sent = append(sent, move(busy, site).GetBytesSent())
		require.Contains(t, w.must("move", "bob", string(site)), "match")
		disk.compare()
	}
	require.Less(t, sent[1], sent[0]/2, "the return found no standby")
	require.Equal(t, len(sent), busy.judge().CutoversCompared)
}

func TestAMoveInsideASite(t *testing.T) {
	sites := threeSites()
	sites[0].Nodes = 4 // so that one node has no replica
	w := newWorld(t, testbed.Options{Sites: sites, Loopback: true})
	d, disk := w.boot("alice", light()), w.idle("bob").open(baseImage(baseKey))
	hops := 0
	for _, node := range append(w.Nodes(north), d.host()) {
		if d.writes(); node != d.host() {
			move(d, node)
			hops++
		}
		w.eventually(func(c *assert.CollectT) { assert.Equal(c, node, d.host()) }) // its own word may come after the API's
		require.Len(t, d.show().GetReplicas(), 3)
		disk.scribble()
		w.must("move", "bob", string(node))
		disk.compare()
	}
	require.Contains(t, w.must("move", "alice", "north"), "already at north")
	require.Equal(t, hops, d.judge().CutoversCompared)
}

func TestAStoppedDesktopMovesAndStaysStopped(t *testing.T) {
	w := onLoopback(t)
	disk := w.idle("alice").open(baseImage(baseKey))
	disk.scribble()
	w.must("desktop", "stop", "alice")
	move(disk.desktop, south)
	require.Regexp(t, `alice +stopped +south`, w.must("desktop", "list"))
	disk.compare()
	require.Contains(t, w.must("desktop", "start", "alice"), "running at south/")
	disk.compare()
}

func TestARepeatedRequestStartsNothing(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	release := d.hold()
	w.on("north/2").must("move", "alice", "south", "--id", "monday", "--detach")
	w.on("south/3").must("move", "alice", "south", "--id", "monday", "--detach")
	release()
	d.ends("monday", arrived)
	move(d, west)

	require.Equal(t, arrived, decode(w.on("north/1"), new(apiv1.Move), "move", "alice", "south", "--id", "monday").GetState())
	require.Contains(t, w.fails(refused, "move", "alice", "north", "--id", "monday"), "to somewhere else")
	require.Len(t, d.show().GetMoves(), 2)
	require.Equal(t, 2, d.judge().CutoversCompared)
	require.Equal(t, west, d.host().Site())
}

func TestANewerRequestSupersedes(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	release := d.hold()
	older, newer := request(d, south), request(d, west)
	release()
	d.ends(newer, arrived)
	d.ends(older, superseded)
	require.Contains(t, w.fails(failed, "move", "alice", "south", "--id", older), "superseded")
	require.Equal(t, 1, d.judge().CutoversCompared)
	require.Equal(t, west, d.host().Site())
}

func TestCancelTwice(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	release := d.hold()
	id := request(d, south)
	for range 2 {
		require.Contains(t, w.must("move", "cancel", "alice"), "cancelled")
	}
	release()
	d.ends(id, cancelled)
	d.writes()
	require.Len(t, d.runs(), 1, "it was never paused")

	move(d, south)
	require.Contains(t, w.fails(refused, "move", "cancel", "alice"), "too late")
	require.Equal(t, 1, d.judge().CutoversCompared)
}

// blank is light with a memory of zeros that it leaves alone, so that a page that is spoilt is not sent again by chance.
func blank() workload.Profile {
	p := light()
	p.DirtyMiBS, p.MemoryMix = 0, workload.Mix{Zero: 100}
	return p
}

// spoiler flips a byte at each of the first few checks, in a page that the sender has no reason to doubt.
func spoiler(times uint32) func(step) order {
	var checks atomic.Uint32
	return func(s step) order {
		if s.Name != "check" || checks.Add(1) > times {
			return order{}
		}
		return order{Spoil: page.Number(256 + checks.Load())}
	}
}

func TestAFlippedByteFailsTheChecksum(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", blank())
	source := d.host()
	d.onStep(spoiler(255))
	m := d.ends(request(d, south), apiv1.MoveState_MOVE_STATE_REFUSED)
	require.Contains(t, m.GetReason(), "the checksums differ: the memory's is")
	d.writes()
	for _, run := range d.runs() {
		require.Equal(t, source, run.node)
	}
	w.eventually(func(c *assert.CollectT) {
		assert.Equal(c, apiv1.DesktopState_DESKTOP_STATE_RUNNING, d.show().GetState())
	})

	d.onStep(nil)
	move(d, south)
	require.Equal(t, 1, d.judge().CutoversCompared)
	require.Zero(t, d.reboots())
}

func TestASourceDoesNotGoBackOnAnArrival(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	source := w.Client(d.host())
	// The verdict is kept from the source until the answer has come, or has plainly been waiting for it.
	answered, answer := context.WithCancel(t.Context())
	defer answer()
	arriving := make(chan struct{})
	d.trap("send Verdict", nil, func(step) {
		close(arriving)
		select {
		case <-answered.Done():
		case <-time.After(200 * time.Millisecond):
		}
	})
	request(d, south)
	w.sprung(arriving)
	shown, err := source.GetDesktop(w.soon(), &apiv1.GetDesktopRequest{Name: d.name})
	answer()
	require.NoError(t, err)
	require.Equal(t, arrived, shown.GetDesktop().GetMoves()[0].GetState())
	d.judge()
}
