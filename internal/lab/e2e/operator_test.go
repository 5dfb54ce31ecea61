//go:build external

package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestSiteRecoverGoesOnWithoutANodeThatNeverRestarts(t *testing.T) {
	w := impatient(t, 3)
	d := w.boot("alice", light())
	missing := d.host()
	comeBack := w.hit(w.Kill, missing)
	w.hit(w.Kill, w.others(missing)...)()
	w.alarm(north, "waits to hear from "+string(missing)+".*site recover")
	require.Contains(t, w.must("site", "recover", "north"), "Nothing has changed")
	require.Zero(t, d.reboots())

	require.Contains(t, w.must("site", "recover", "north", "--yes", "--any-plan"), "Done")
	d.rebooted(1)
	comeBack()
	w.whole()
	move(d, south)
	d.judge()
}

func TestSiteRecoverGoesOnWithoutTwoOfADisksReplicas(t *testing.T) {
	w := impatient(t, 5)
	disk := w.idle("alice").open(baseImage(baseKey))
	disk.scribble()
	replicas := disk.show().GetReplicas()
	w.hit(w.Kill, cluster.Node(replicas[0]), cluster.Node(replicas[1]))
	w.alarm(north, "site recover")
	w.eventually(func(c *assert.CollectT) { // an election raises that alarm too, before there is anything to recover
		assert.Contains(c, w.on(desk).run("site", "recover", replicas[2]).stdout, "acknowledged write")
	})
	disk.recoverFrom(replicas[2], replicas[0])
}

func TestSiteRecoverFreesAFailoverThatLacksAQuorumOfDisks(t *testing.T) {
	w := impatient(t, 5)
	w.whole()
	status, err := w.Client(w.Nodes(north)[0]).Status(t.Context(), &apiv1.StatusRequest{Site: string(north)})
	require.NoError(t, err)
	votes := map[string]bool{}
	for _, node := range status.GetSites()[0].GetNodes() {
		votes[node.GetName()] = node.GetVoter()
	}
	// The ledger must keep its majority, so the host is one that does not vote.
	d := w.idle(newName())
	for votes[d.show().GetReplicas()[0]] {
		d = w.idle(newName())
	}
	disk := d.open(baseImage(baseKey))
	disk.scribble()
	replicas := disk.show().GetReplicas()
	w.hit(w.Kill, cluster.Node(replicas[0]), cluster.Node(replicas[1]))
	w.alarm(north, "a failover is stuck because it needs the disk of .*site recover north")
	require.NotEqual(t, apiv1.DesktopState_DESKTOP_STATE_RUNNING, disk.show().GetState())
	disk.recoverFrom(replicas[2], replicas[0])
}

func TestADesktopThatLosesEveryReplicaBootsItsCheckpoint(t *testing.T) {
	w := impatient(t, 5)
	disk := w.idle("alice").open(baseImage(baseKey))
	disk.scribble()
	began := time.Now()
	w.must("prepare", "alice", "south")
	disk.checkpointed(south, began)
	replicas := disk.show().GetReplicas()
	w.hit(w.Kill, cluster.Node(replicas[0]), cluster.Node(replicas[1]), cluster.Node(replicas[2]))
	left := slices.DeleteFunc(slices.Clone(w.Nodes(north)), func(n cluster.Node) bool { return slices.Contains(replicas, string(n)) })
	w.eventually(func(c *assert.CollectT) {
		w.on(desk).run("site", "recover", string(left[0]), "--yes", "--any-plan")
		for _, node := range replicas { // which that has done, unless the ledger kept its quorum
			w.on(desk).run("site", "declare-lost", node, "--yes", "--any-plan", "--retry-for", "0s")
		}
		assert.Contains(c, w.on(desk).run("desktop", "recover").stdout, "1 of 1 can be recovered")
	})
	require.Regexp(t, "alice +running +south/", w.must("desktop", "recover", "alice", "--yes", "--any-plan"))
	disk.open(disk.want).compare()
}

// recoverFrom has an operator give up a host's disk, and checks that the survivor's has every write.
func (d *mirror) recoverFrom(survivor, host string) {
	require.Contains(d.t, d.must("site", "recover", survivor, "--yes", "--any-plan"), "acknowledged write")
	d.eventually(func(c *assert.CollectT) {
		assert.Equal(c, apiv1.DesktopState_DESKTOP_STATE_RUNNING, d.show().GetState())
		assert.NotContains(c, d.show().GetReplicas(), host)
	})
	require.ErrorContains(d.t, d.device.ReadAt(d.soon(), make([]byte, 1), 0), "recovered or rolled back since its disk was opened", "its client may have cached writes that were lost")
	d.open(d.want).compare()
}

func TestANodeDeclaredLostIsLockedOut(t *testing.T) {
	w := newWorld(t, shaped(100))
	d := w.boot("alice", light())
	host := d.host()
	require.Contains(t, w.fails(refused, "site", "declare-lost", string(host), "--yes", "--any-plan"), "is up")
	wake := w.hit(w.links().IsolateNode, host) // it hears nothing of its fate until it is back
	w.alarm(north, string(host)+" is silent")
	require.Contains(t, w.must("site", "declare-lost", string(host)), "lose their memory")
	w.must("site", "declare-lost", string(host), "--yes", "--any-plan")
	d.rebooted(1)

	wake()
	w.eventually(func(c *assert.CollectT) {
		w.mu.Lock()
		defer w.mu.Unlock()
		require.ErrorContains(c, w.exits[host], "declared this node lost")
		delete(w.exits, host)
	})
	d.judge()
	require.Len(t, d.runs(), 2)
}

func TestDeclaringASiteLostEndsTheDoubtAboutACutover(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	require.Contains(t, w.fails(refused, "site", "declare-lost", "south", "--yes", "--any-plan"), "still answers")
	trap := d.trap("send Release", nil, func(step) {
		w.strike(check.Fault{Severed: []cluster.Site{north, south}}, func() (testbed.Undo, error) {
			w.hit(w.Pause, w.Nodes(south)...)
			return func() error { return nil }, nil
		})
	})
	id := request(d, south)
	w.sprung(trap)
	runs := len(d.runs()) // more than one if a busy machine cost an earlier attempt
	w.alarm(north, "waits for the verdict of site south.*declare-lost south.*alice")
	require.Len(t, d.runs(), runs, "nothing automatic resumes it")
	require.Contains(t, w.on("north/1").must("desktop", "show", d.name), "may already run at south")

	require.Contains(t, w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan"), "resume at north from the moment of the pause")
	require.Contains(t, d.ends(id, apiv1.MoveState_MOVE_STATE_FAILED).GetReason(), "lost")
	d.writes()
	d.stall("in doubt")
	move(d, west)
	d.judge()
	require.Zero(t, d.reboots())
}

func TestADesktopThatMovedOnFromALostSiteIsNotResumed(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	_, restart := d.arriveUnheard(w.KillDaemon)
	w.on("south/1").must("move", "alice", "west")
	w.hit(w.Pause, w.Nodes(south)...)
	restart()
	w.alarm(north, "waits for the verdict of site south")

	require.Contains(t, w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan"), "have moved on to site west")
	d.writes()
	require.Equal(t, west, d.host().Site())
	move(d, north)
	require.Zero(t, d.reboots())
}
