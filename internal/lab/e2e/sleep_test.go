//go:build long || external

package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// expectAtSouth says that a desktop's user lives at north, and has booked south for a day on which they leave in three hours.
func (w *world) expectAtSouth(name string) {
	now := time.Now()
	timeOfDay := func(in time.Duration) *durationpb.Duration {
		return durationpb.New(now.Add(in).Sub(now.Add(in).Truncate(24 * time.Hour)))
	}
	_, err := w.api.SetCommute(w.soon(), &apiv1.SetCommuteRequest{
		Name: name, HomeSite: string(north), WorkSite: string(south), LeavesHome: timeOfDay(3 * time.Hour), LeavesWork: timeOfDay(12 * time.Hour),
	})
	require.NoError(w.t, err)
	_, err = w.api.Book(w.soon(), &apiv1.BookRequest{Name: name, Bookings: []*apiv1.Booking{{
		Date: now.Add(7 * time.Hour).UTC().Format(time.DateOnly), Begins: timestamppb.New(now.Add(-5 * time.Hour)), Ends: timestamppb.New(now.Add(19 * time.Hour)),
	}}})
	require.NoError(w.t, err)
}

// savedAt waits until the desktop is asleep at the site, and only two of that site's nodes that are up have a file of its memory.
func (d *desktop) savedAt(site cluster.Site, down ...cluster.Node) (shown *apiv1.Desktop) {
	d.t.Helper()
	d.eventually(func(c *assert.CollectT) {
		shown = d.show()
		require.Equal(c, apiv1.DesktopState_DESKTOP_STATE_ASLEEP, shown.GetState())
		require.EqualValues(c, site, shown.GetSite())
		require.Len(c, shown.GetSavedOn(), 2)
		require.Contains(c, shown.GetSavedOn(), shown.GetHost())
		require.ElementsMatch(c, shown.GetSavedOn(), d.haveSaves(down...))
	})
	return shown
}

func (d *desktop) isAwake() {
	d.t.Helper()
	d.eventually(func(c *assert.CollectT) {
		assert.Equal(c, apiv1.DesktopState_DESKTOP_STATE_RUNNING, d.show().GetState())
	})
}

func (d *desktop) haveSaves(but ...cluster.Node) (nodes []string) {
	for _, node := range d.Nodes("") {
		if files, _ := filepath.Glob(filepath.Join(d.nodes[node].DataDir, "saves", d.name+"*")); len(files) > 0 && !slices.Contains(but, node) {
			nodes = append(nodes, string(node))
		}
	}
	return nodes
}

func TestASleeperKeepsItsMemoryThroughMovesAndTheLossOfNodes(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, FailoverAfter: failoverAfter})
	w.must("site", "uplink", "south", "--move-ahead=false")
	w.must("site", "uplink", "north", "--move-ahead=false")
	d := w.boot("ann", light())
	require.Contains(t, w.must("desktop", "sleep", d.name), "ann is asleep at north/")
	d.savedAt(north)
	require.Regexp(t, `ASLEEP\nnorth .* 1\n`, w.must("status", "--site", "north"))
	require.Contains(t, w.fails(refused, "desktop", "set", d.name, "--memory", "4MiB"), "is asleep")
	_, err := w.api.Disk(w.soon(), d.name)
	require.ErrorContains(t, err, "is asleep")

	require.Regexp(t, "checksums +match", w.must("move", d.name, "south"))
	first := d.show().GetMoves()[0].GetBytesSent()
	d.savedAt(south)
	w.must("move", d.name, "north")
	w.must("move", d.name, "south")
	require.Less(t, d.show().GetMoves()[2].GetBytesSent(), first/10, "the standby had it all")

	w.must("node", "drain", d.savedAt(south).GetHost())
	host := cluster.Node(d.savedAt(south).GetHost())
	restart := w.hit(w.Kill, host)
	d.savedAt(south, host)
	restart()
	w.hit(w.Kill, w.Nodes(south)...)()

	w.must("desktop", "wake", d.name)
	d.writes()
	require.Zero(t, d.reboots())
	require.False(t, slices.ContainsFunc(d.show().GetStalls(), (*apiv1.Stall).GetRebooted))

	w.must("desktop", "sleep", d.name)
	w.must("desktop", "stop", d.name)
	require.Contains(t, w.fails(1, "desktop", "wake", d.name), "has no memory to wake")
	w.must("desktop", "start", d.name)
	w.eventually(func(c *assert.CollectT) { assert.Equal(c, 1, d.reboots()) })

	w.must("desktop", "sleep", d.name)
	w.must("desktop", "delete", d.name)
	w.must("desktop", "erase", d.name)
	w.eventually(func(c *assert.CollectT) { assert.Empty(c, d.haveSaves()) })
}

func TestAnIdleDesktopSleepsAndItsUsersConnectionWakesIt(t *testing.T) {
	w := onLoopback(t)
	w.must("settings", "set", "sleep_after", "1s")
	d := w.give("ann", "anns", north)
	user, _ := w.issue("ann", desk)
	d.savedAt(north)

	c := user.connect(d.name, "--follow=false")
	conn := c.dial()
	epoch := d.show().GetEpoch()
	other := w.give("bob", "bobs", north)
	other.savedAt(north)
	require.Equal(t, epoch, d.show().GetEpoch(), "it has had a user for longer than the other has been idle")

	require.NoError(t, c.process.Signal(syscall.SIGSTOP)) // as when a laptop's lid is shut
	w.eventually(func(c *assert.CollectT) {               // a last packet may be on its way
		w.on(desk).run("desktop", "sleep", d.name)
		assert.Equal(c, apiv1.DesktopState_DESKTOP_STATE_ASLEEP, d.show().GetState())
	})
	require.NoError(t, c.process.Signal(syscall.SIGCONT))
	w.works(conn)
	require.NotContains(t, c.said(), "rebooted")

	user.fails(refused, "desktop", "stay-awake", other.name)
	bob, _ := w.issue("bob", desk)
	require.Contains(t, bob.must("desktop", "stay-awake", other.name), "bobs sleeps once idle for 1s, but not before")
	third := w.give("cy", "cys", north)
	third.savedAt(north)
	other.isAwake()
	bob.must("desktop", "stay-awake", other.name, "--cancel")
	host := cluster.Node(other.savedAt(north).GetHost())

	w.expectAtSouth(third.name)
	soon := time.Now().Add(10 * time.Minute)
	_, err := w.api.SetCommute(w.soon(), &apiv1.SetCommuteRequest{
		Name: other.name, HomeSite: string(north), WorkSite: string(north), LeavesHome: durationpb.New(soon.Sub(soon.Truncate(24*time.Hour)).Truncate(time.Minute) + time.Second),
	})
	require.NoError(t, err)
	w.eventually(func(c *assert.CollectT) { assert.Contains(c, w.log(host), "loaded a sleeper ahead of its user") })
	w.must("desktop", "expect-reboot", other.name, "--at", "1s")
	other.isAwake()
	require.Equal(t, 1, strings.Count(w.must("events", "--site", "north"), "for its patch window"))
	require.Contains(t, w.log(host), "desktop=bobs ahead=true")
	require.Equal(t, apiv1.MoveKind_MOVE_KIND_AHEAD, third.savedAt(south).GetMoves()[0].GetKind())
}

func TestASleepersMoveWaitsForADestinationThatHasYetToReadItsLedger(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("ann", light())
	w.must("desktop", "sleep", d.name)
	nodes := w.Nodes(south)
	restartRest := w.hit(w.KillDaemon, nodes[1:]...)
	w.hit(w.Wipe, nodes[0])() // alone, it cannot join, and its ledger stays in the first version
	w.must("move", d.name, string(nodes[0]), "--detach")
	var move *apiv1.Move
	w.eventually(func(c *assert.CollectT) {
		move = d.show().GetMoves()[0]
		assert.Regexp(c, "yet to join|newer release", move.GetReason())
	})
	require.NotEqual(t, apiv1.MoveState_MOVE_STATE_REFUSED, move.GetState(), move.GetReason())
	restartRest()
	d.savedAt(south)
}
