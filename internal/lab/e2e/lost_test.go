//go:build long || external

package e2e

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestDeclareLostListsEveryDesktopOfTheSite(t *testing.T) {
	w := onLoopback(t)
	want := map[string][]string{"visitor": {"north"}}
	for i := range 9 {
		name := fmt.Sprint("d", i)
		w.must("desktop", "create", name, "--image", "base", "--site", "north", "--memory", "1MiB", "--workload", "off")
		w.must("move", name, "south")
		want[name] = []string{"north"}
	}
	move(w.idle("visitor"), south)
	left := w.idle("left")
	move(left, south)
	move(left, west)
	move(w.idle("erased"), south)
	w.must("desktop", "delete", "erased", "--keep", "0")
	w.must("image", "push", "base", "--site", "south")
	w.must("desktop", "create", "native", "--image", "base", "--site", "south", "--memory", "1MiB", "--workload", "off")
	want["native"] = nil
	w.whole()

	w.hit(w.Kill, w.Nodes(south)...)
	got := map[string][]string{}
	for _, d := range decode(w.on(desk), new(apiv1.DeclareLostResponse), "site", "declare-lost", "south").GetDesktops() {
		got[d.GetName()] = d.GetStandbySites()
	}
	require.Equal(t, want, got)
	require.Regexp(t, `(?s)d0 +- +south .*d8 +- +south +north.*visitor`, w.must("site", "declare-lost", "south", "--yes", "--any-plan"))
}

// checkpointed waits until each node of the site has kept a checkpoint of the desktop that is no older than the given time.
func (d *desktop) checkpointed(site cluster.Site, since time.Time) {
	d.t.Helper()
	for _, node := range d.Nodes(site) {
		d.eventually(func(c *assert.CollectT) {
			kept, err := d.Client(node).ListCheckpoints(d.soon(), &apiv1.ListCheckpointsRequest{Names: []string{d.name}})
			require.NoError(c, err)
			require.Len(c, kept.GetCheckpoints(), 1)
			require.False(c, kept.GetCheckpoints()[0].GetAsOf().AsTime().Before(since))
		})
	}
}

func TestALostSitesDesktopsAreRecoveredFromTheirStandbys(t *testing.T) {
	w := onLoopback(t)
	require.Contains(t, w.fails(refused, "desktop", "recover"), "no site has been declared lost")
	alice := w.idle("alice").open(baseImage(baseKey))
	w.must("desktop", "assign", "alice", "--user", "ann")
	user, _ := w.issue("ann", desk)
	alice.scribble()
	left, began := slices.Clone(alice.want), time.Now()
	w.must("site", "uplink", "north", "--copy-ahead=false")
	move(alice.desktop, south)
	alice.checkpointed(north, began)
	alice.scribble()
	require.Regexp(t, `north +north/\d .*\d+s`, w.must("desktop", "standbys", "alice"))
	seen, session := alice.revision(), user.connect("alice", "--follow=false")
	session.dial()
	move(w.idle("leaver"), south)
	w.must("image", "push", "base", "--site", "south")
	w.must("desktop", "create", "native", "--image", "base", "--site", "south", "--memory", "1MiB", "--workload", "off")
	w.whole()

	wake := w.hit(w.Pause, w.Nodes(south)...)
	require.Contains(t, w.fails(refused, "desktop", "recover", "--site", "south"), "has not been declared lost")
	w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")
	w.alarm(north, "lost with their site.*alice and leaver")
	require.Regexp(t, `(?s)alice +ann +south +north +north/\d .*native.*no checkpoint.*2 of 3 can be recovered.*Nothing has changed`, w.must("desktop", "recover"))
	require.Contains(t, w.fails(refused, "desktop", "show", "alice"), "does not exist unless it is recovered")
	_, missing := w.api.GetDesktop(w.soon(), &apiv1.GetDesktopRequest{Name: "alice"})
	require.True(t, client.Recoverable(missing), "so an operator's session waits")
	user.through(desk).fails(unreachable, "desktop", "show", "alice", "--retry-for", "0s")
	create := func(name string) []string {
		return []string{"desktop", "create", name, "--image", "base", "--site", "north", "--memory", "1MiB", "--workload", "off"}
	}
	require.Contains(t, w.fails(refused, create("leaver")...), "see 'driftdesk desktop recover leaver'")
	w.must(create("native")...)

	// The first choice of node has lost its checkpoint's files.
	plan := decode(w.on(desk), new(apiv1.Recoveries), "desktop", "recover", "alice")
	first := cluster.Node(plan.GetRecoveries()[0].GetLost().GetCheckpoints()[0].GetNode())
	segments, _ := filepath.Glob(filepath.Join(w.nodes[first].DataDir, "desktops", "alice.*", "checkpoints", "*", "*.seg"))
	require.NoError(t, os.Remove(segments[0]))
	require.Regexp(t, "alice +running +north/", w.must("desktop", "recover", "alice", "--yes", "--any-plan"))
	require.NotEqual(t, string(first), alice.show().GetHost())
	require.Greater(t, alice.show().GetEpoch(), plan.GetRecoveries()[0].GetLost().GetEpoch())
	alice = alice.open(left)
	alice.compare()
	alice.stall("its site was lost")
	alice.refusesAll(seen)
	session.says("reboot")
	session.dial()
	stream, err := w.api.OpenDisk(w.soon())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&apiv1.OpenDiskRequest{Name: "alice", Seen: seen}))
	_, err = stream.Receive()
	require.ErrorContains(t, err, "recovered or rolled back since its disk was opened")
	require.Contains(t, w.fails(refused, "desktop", "recover", "alice", "--yes", "--any-plan"), "no lost desktop is named")

	require.Regexp(t, "leaver +discarded", w.must("desktop", "recover", "leaver", "--discard", "--yes", "--any-plan"))
	w.eventually(func(c *assert.CollectT) { assert.Equal(c, w.Nodes(south), w.having("leaver")) })
	w.must(create("leaver")...)
	require.Contains(t, w.must("desktop", "recover"), "No lost desktop is left")
	move(alice.desktop, west)
	alice.compare()

	wake()
	w.threeQuit("declared this node's site lost")
	require.Subset(t, w.having("alice"), w.Nodes(south))
}

// threeQuit waits until three daemons have ended by themselves, for the given reason.
func (w *world) threeQuit(reason string) {
	w.eventually(func(c *assert.CollectT) {
		w.mu.Lock()
		defer w.mu.Unlock()
		require.Len(c, w.exits, 3)
		for node, err := range w.exits {
			assert.ErrorContains(w.t, err, reason)
			delete(w.exits, node)
		}
	})
}

// Copying ahead leaves out the blocks that never settle, and sends later ones that do. So the standby's own disk is a mixture when the site ends.
func TestADiskThatNeverRestsIsRecoveredAsItWasAtOneMoment(t *testing.T) {
	const slots, stride = 64, 37 // write n goes to block n*stride % slots
	w := onLoopback(t)
	m := w.idle("alice").open(baseImage(baseKey))
	write := func(disk []byte, n int) (block []byte, off int64) {
		block = page.At(disk, n*stride%slots)
		_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(n >> 16)}).Read(block)
		binary.BigEndian.PutUint64(block, uint64(n))
		return block, int64(n * stride % slots * page.Size)
	}
	var acknowledged []time.Time
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	first := make(chan struct{})
	writer.Go(func() {
		for n, disk := 0, slices.Clone(m.want); clock.Sleep(ctx, 5*time.Millisecond) == nil; n++ {
			if block, off := write(disk, n); m.device.WriteAt(ctx, block, off) != nil {
				return
			}
			if acknowledged = append(acknowledged, time.Now()); n == slots {
				close(first)
			}
		}
	})
	<-first
	w.must("prepare", "alice", "south")
	m.checkpointed(south, time.Now())
	before, late := m.standbyRoot(south), make([]byte, 64*page.Size)
	_, _ = m.source.Read(late)
	require.NoError(t, m.device.WriteAt(w.soon(), late, slots*page.Size))
	lateAt := time.Now()
	w.eventually(func(c *assert.CollectT) { assert.NotEqual(c, before, m.standbyRoot(south)) })
	w.hit(w.Kill, w.Nodes(north)...)
	stop()
	writer.Wait()

	w.must("site", "declare-lost", "north", "--switched-off", "--yes", "--any-plan")
	asOf := decode(w.on(desk), new(apiv1.Recoveries), "desktop", "recover", "--yes", "--any-plan").GetRecoveries()[0].GetLost().GetCheckpoints()[0].GetAsOf().AsTime()
	m = m.open(baseImage(baseKey))
	got, last := make([]byte, slots*page.Size), 0
	require.NoError(t, m.device.ReadAt(w.soon(), got, 0))
	for i := range slots {
		last = max(last, int(binary.BigEndian.Uint64(page.At(got, i))))
	}
	require.Less(t, last, len(acknowledged)+1)
	require.True(t, last+1 >= len(acknowledged) || acknowledged[last+1].After(asOf), "a write from before the checkpoint's time is missing")
	for n := range last + 1 {
		write(m.want, n)
	}
	if asOf.After(lateAt) { // only on a machine so slow that a second checkpoint came first
		copy(m.want[slots*page.Size:], late)
	}
	m.compare()
}

func (d *desktop) standbyRoot(site cluster.Site) []byte {
	answer, err := d.Client(d.Nodes(site)[0]).ListStandbys(d.soon(), &apiv1.ListStandbysRequest{Name: d.name, ThisSite: true})
	require.NoError(d.t, err)
	return answer.GetContent().GetDiskRoot()
}

func TestAssigningADesktopWhileTheSiteWithItsUsersTokenIsSilent(t *testing.T) {
	w := onLoopback(t)
	move(w.idle("first"), south)
	w.idle("second")
	w.must("desktop", "assign", "first", "--user", "ann")
	user, _ := w.issue("ann", desk)
	back := w.hit(w.KillDaemon, w.Nodes(south)...)
	require.Contains(t, w.on("north/1").fails(refused, "desktop", "assign", "second", "--user", "ann"), "add --same-user")
	w.on("north/1").must("desktop", "assign", "second", "--user", "ann", "--same-user")
	back()
	w.whole()
	require.Eventually(t, func() bool { return user.run("desktop", "show", "second").code == 0 }, time.Minute, 50*time.Millisecond,
		"the command succeeded, and the user's token does not open the desktop")
}

func TestDeclareLostGivesUpNoDesktopThatItsPlanDidNotList(t *testing.T) {
	w := onLoopback(t)
	w.must("image", "push", "base", "--site", "south")
	restart := w.hit(w.Kill, w.Nodes(south)...)
	w.must("site", "declare-lost", "south")
	restart()
	w.whole()
	move(w.idle("bob"), south)
	w.hit(w.Kill, w.Nodes(south)...)
	require.Contains(t, w.fails(refused, "site", "declare-lost", "south", "--yes"), "bob")
	w.must("site", "declare-lost", "south", "--yes")
}

// withOutgrownPlan returns a cluster in which losing south gives up more than in the plan that was read, on a machine that has forgotten it.
func withOutgrownPlan(t *testing.T) *world {
	w := onLoopback(t)
	w.must("image", "push", "base", "--site", "south")
	restart := w.hit(w.Kill, w.Nodes(south)...)
	w.on("north/1").must("site", "declare-lost", "south")
	restart()
	w.whole()
	move(w.idle("bob"), south)
	w.hit(w.Kill, w.Nodes(south)...)
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	plans := filepath.Join(cache, "driftdesk", "plans-"+w.api.Cluster())
	require.DirExists(t, plans)
	require.NoError(t, os.RemoveAll(plans))
	return w
}

func TestAPlanBindsAYesAtANodeThatHasRestarted(t *testing.T) {
	w := withOutgrownPlan(t)
	w.hit(w.Kill, "west/2")()
	w.eventually(func(c *assert.CollectT) {
		status, err := w.Client("west/2").Status(t.Context(), &apiv1.StatusRequest{Site: "west"})
		require.NoError(c, err)
		require.NotEmpty(c, status.GetSites()[0].GetLeader())
	})
	order := w.on("west/2").run("site", "declare-lost", "south", "--yes")
	require.Equal(t, refused, order.code)
}

func TestAPlanBindsAYesFromAnotherMachineAtAnotherNode(t *testing.T) {
	w := withOutgrownPlan(t)
	require.Contains(t, w.on("west/2").fails(refused, "site", "declare-lost", "south", "--yes"), "bob")
	w.on("west/2").must("site", "declare-lost", "south", "--yes")
}

// Among four sites, the witnesses of a move could say where a desktop may have gone.
func TestARecoveryWaitsForNoSiteThatItsDesktopNeverVisited(t *testing.T) {
	const east = "east"
	w := newWorld(t, testbed.Options{Sites: append(threeSites(), testbed.Site{Name: east, Nodes: 3}), Loopback: true})
	alice, began := w.idle("alice"), time.Now()
	move(alice, south)
	alice.checkpointed(north, began)
	w.hit(w.Kill, w.Nodes(south)...)
	w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")
	w.hit(w.Kill, w.Nodes(east)...)
	order := w.on(desk).run("desktop", "recover", "alice", "--yes", "--any-plan")
	openbug.Shows(t, "silent-site-blocks-orders", func(t openbug.T) { require.Zero(t, order.code, order.stderr) })
}
