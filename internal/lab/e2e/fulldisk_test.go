//go:build external

package e2e

import (
	"context"
	"crypto/rand"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// Free space on a testbed's disk.
const belowTheFloor, belowHalfTheFloor = 110 * mib, 40 * mib

func TestADesktopThatFillsItsSiteWaitsAndTheOthersGoOn(t *testing.T) {
	w := onOwnDisks(t)
	other, hog := w.boot("alice", light()), w.idle("hog").open(baseImage(baseKey))
	free := w.hit(func(node cluster.Node) (testbed.Undo, error) { return w.CrowdDisk(node, belowTheFloor) }, w.Nodes(north)...)
	w.alarm(north, "north/1 has only .* of disk free")

	var err error
	for off := 0; err == nil; off += mib {
		require.Less(t, off, diskBytes, "no write has waited")
		ctx, cancel := context.WithTimeout(t.Context(), failoverAfter+time.Second)
		_, _ = rand.Read(hog.want[off:][:mib])
		err = hog.device.WriteAt(ctx, hog.want[off:][:mib], int64(off))
		cancel()
		if err != nil {
			require.ErrorIs(t, err, context.DeadlineExceeded)
			other.writes()
			require.NoError(t, hog.device.ReadAt(w.soon(), make([]byte, mib), 0))
			require.Contains(t, w.must("site", "drain", "north", "--to", "south"), "north is empty")
			require.NoError(t, hog.device.WriteAt(w.soon(), hog.want[off:][:mib], int64(off)))
		}
	}
	hog.compare()
	free()
	other.judge()
	require.Zero(t, other.reboots())
}

func TestAnImportIsPassedOnByANodeThatLacksRoom(t *testing.T) {
	w := onOwnDisks(t)
	w.hit(func(node cluster.Node) (testbed.Undo, error) { return w.CrowdDisk(node, belowHalfTheFloor) }, "north/1")
	w.eventually(func(c *assert.CollectT) { // in that node's own ledger
		status, err := w.Client("north/1").Status(t.Context(), &apiv1.StatusRequest{Site: string(north)})
		require.NoError(c, err)
		assert.Contains(c, strings.Join(status.GetSites()[0].GetAlarms(), "\n"), "north/1 has only")
	})
	image, err := w.at("north/1").Import(w.soon(), "large", "", stalledDisk{noise(8 * mib), func() {}})
	require.NoError(t, err)
	require.EqualValues(t, north, image.GetSite())
	require.Contains(t, w.must("image", "list"), "large")
}

// A sparseDisk has a long hole after its content.
type sparseDisk struct{ stalledDisk }

func (sparseDisk) Size() int64 { return 1024 * mib }

func TestAnImportIsNotPassedToADiskThatRefusesIt(t *testing.T) {
	w := onOwnDisks(t)
	w.hit(func(node cluster.Node) (testbed.Undo, error) { return w.CrowdDisk(node, 512*mib) }, "north/1", "north/2")
	w.hit(func(node cluster.Node) (testbed.Undo, error) { return w.SealFolder(node, "layers") }, "north/3")
	disk := sparseDisk{stalledDisk{noise(2 * mib), func() {}}}
	var refusal error
	w.eventually(func(c *assert.CollectT) { // the ledger has the nodes' room
		if _, refusal = w.at("north/1").Import(w.soon(), newName(), "", disk); refusal == nil {
			log, err := os.ReadFile(w.LogPath("north/1"))
			require.NoError(c, err)
			assert.Regexp(c, "could not begin an import.*north/3", string(log))
		}
	})
	require.NoError(t, refusal)
}

func TestADesktopWhoseWritesWaitForRoomCanBeMoved(t *testing.T) {
	w := onOwnDisks(t)
	d := w.boot("alice", light())
	free := w.hit(func(node cluster.Node) (testbed.Undo, error) { return w.CrowdDisk(node, belowHalfTheFloor) }, w.Nodes(north)...)
	w.alarm(north, "north/1 has only .* of disk free")
	move(d, w.others(d.host())[0])
	move(d, south)
	d.writes()
	free()
	d.judge()
	require.Zero(t, d.reboots())
}

func TestADesktopLeavesANearlyFullHostWithItsMemory(t *testing.T) {
	options := shaped(100)
	options.OwnDisks = true
	w := newWorld(t, options)
	d := w.boot("alice", light())
	host := d.host()
	free := w.hit(func(node cluster.Node) (testbed.Undo, error) { return w.CrowdDisk(node, belowHalfTheFloor) }, host)
	w.alarm(north, string(host)+" has a nearly full disk.*its desktops are moved")
	d.leaves(host)
	d.writes()
	free()
	w.eventually(func(c *assert.CollectT) { assert.NotContains(c, w.on(desk).run("status").stdout, "drained") })
	d.judge()
	require.Zero(t, d.reboots())
}

func TestARescueGoesOnThoughItsChecksAreLate(t *testing.T) {
	w := onOwnDisks(t)
	d := w.boot("alice", light())
	host, checks := d.host(), d.delayChecks()
	free := w.hit(func(node cluster.Node) (testbed.Undo, error) { return w.CrowdDisk(node, belowHalfTheFloor) }, host)
	d.leaves(host)
	d.writes()
	free()
	require.Greater(t, checks.Load(), int32(2), "the pause that follows two late checks has one too")
	require.Zero(t, d.reboots())
}

func TestTheLedgerTakesOrdersWhenEveryDiskIsFull(t *testing.T) {
	w := onOwnDisks(t)
	d, user := w.boot("alice", writer()), newName()
	w.give(user, "bob", north)
	theirs, id := w.issue(user, desk)
	free := w.hit(w.FillDisk, w.Nodes(north)...)
	w.alarm(north, "north/1 has only .* of disk free")

	for range 30 { // more than the ledger's file has room for
		w.must("desktop", "pin", "bob")
		w.must("desktop", "unpin", "bob")
	}
	w.must("token", "revoke", user, "--id", id)
	theirs.fails(refused, "desktop", "show", "bob")
	w.must("desktop", "delete", "bob")
	w.must("desktop", "erase", "bob")
	for _, node := range w.Nodes(north) {
		require.NotContains(t, w.log(node), "cannot write the ledger")
	}
	free()
	w.whole()
	d.writes()
	d.judge()
	require.Zero(t, d.reboots())
}

// leaves waits until the desktop runs on another node.
func (d *desktop) leaves(host cluster.Node) {
	d.await("leave "+string(host), func() bool { return d.starts[len(d.starts)-1].node != host })
}
