//go:build external

package e2e

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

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

// This one starts with all that only the present release keeps, such as checkpoints.
func TestRestartingEveryDaemonOnANewBinaryRebootsNoDesktop(t *testing.T) {
	upgrade(t, "/proc/self/exe")
}

func TestAnUpgradeFromTheLastReleaseRebootsNoDesktop(t *testing.T) {
	w := upgrade(t, lastReleaseBinary(t))
	w.upgraded()
	w.must("operator", "issue", "bea", "--role", "admin", "--out", filepath.Join(w.dir, "bea.toml"), "--client", filepath.Join(w.dir, earlierAdmin))
}

// earlierAdmin is the client file of an admin whom the old binary has given a credential.
const earlierAdmin = "ada.toml"

// onOldBinary starts a cluster. Daemons that start after install is called run the present source.
func onOldBinary(t *testing.T, from string) (w *world, install func()) {
	built := buildDriftdesk(t, repository)
	w, replace := onBinary(t, from)
	return w, func() { replace(built) }
}

// onBinary starts a cluster. Daemons that start after install is called run the binary that it is given.
func onBinary(t *testing.T, first string, more ...testbed.Site) (w *world, install func(binary string)) {
	installed := filepath.Join(t.TempDir(), "driftdesk")
	install = func(binary string) {
		content, err := os.ReadFile(binary)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(installed+".new", content, 0o700))
		require.NoError(t, os.Rename(installed+".new", installed)) // as a package manager does
	}
	install(first)
	return newWorld(t, testbed.Options{Sites: append(threeSites(), more...), Loopback: true, Executable: installed}), install
}

// upgrade starts a cluster on an old binary, and restarts each daemon on the present source while desktops write and move.
func upgrade(t *testing.T, from string) *world {
	w, install := onOldBinary(t, from)
	var desktops []*desktop
	for i := range 6 {
		desktops = append(desktops, w.boot(fmt.Sprint("d", i), light()))
	}
	move(desktops[2], south)
	move(desktops[3], west)
	disk := w.idle("bob").open(baseImage(baseKey))
	w.must("operator", "issue", "ada", "--role", "admin", "--out", filepath.Join(w.dir, earlierAdmin))
	w.give("ann", "anns", south)
	user, _ := w.issue("ann", desk)
	conn := user.connect("anns", "--follow=false").dial()

	ctx, stop := context.WithCancel(t.Context())
	var commuters sync.WaitGroup
	var arrivals atomic.Int64
	defer commuters.Wait()
	defer stop()
	for _, d := range desktops[4:] {
		commuters.Go(func() { d.commute(ctx, &arrivals) })
	}
	install()
	for _, node := range w.Nodes("") {
		w.restart(node)
		disk.scribble()
		w.works(conn)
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
	move(w.desktop("anns"), west)
	w.works(conn)
	return w
}

// restart restarts a daemon. The checker may excuse a stall until the node is back in its site.
func (w *world) restart(node cluster.Node) {
	w.hit(func(node cluster.Node) (testbed.Undo, error) {
		start, err := w.StopDaemon(node)
		return func() error { return cmp.Or(start(), w.WaitReady(w.soon())) }, err
	}, node)()
}

func TestAnUpgradeWithholdsNothingThatTheLastReleaseHas(t *testing.T) {
	w, install := onOldBinary(t, lastReleaseBinary(t))
	bob, want := w.idle("bob"), baseImage(baseKey)
	install()
	for _, node := range w.Nodes(north) {
		w.restart(node)
	}
	w.whole()

	want = append(want, make([]byte, mib)...)
	w.must("desktop", "stop", "bob")
	w.must("desktop", "set", "bob", "--disk", fmt.Sprint(len(want)))
	w.must("desktop", "start", "bob")
	move(bob, south)
	bob.open(want).compare()
}

func TestAServedDiskFollowsItsDesktopThroughNodesOfTheLastRelease(t *testing.T) {
	w, _ := onOldBinary(t, lastReleaseBinary(t))
	bob := w.idle("bob")
	disk, err := w.at("west/1").Disk(w.soon(), "bob") // whose calls are this release's
	require.NoError(t, err)
	defer disk.Close()
	for _, to := range []cluster.Site{south, north} {
		move(bob, to)
		require.NoError(t, disk.WriteAt(w.soon(), make([]byte, 4096), 0))
	}
}

// West is upgraded, and north is held back by its last node. So the others there get what only the new release makes.
func TestADesktopMovesInsideASiteOfTwoReleases(t *testing.T) {
	w, install := onOldBinary(t, lastReleaseBinary(t))
	install()
	nodes := w.Nodes(north)
	w.restart(nodes[0])
	w.restart(nodes[1])
	d := w.bulky()
	d.leave()
	d.mended("") // so that an heir has a copy
	for _, to := range []cluster.Node{nodes[0], nodes[2], nodes[1], nodes[0]} {
		move(d, to)
		d.writes()
	}
	require.Equal(t, 5, d.judge().CutoversCompared)
}

func TestANodeGoesBackToTheLastReleaseUntilItsSiteIsUpgraded(t *testing.T) {
	last, built := lastReleaseBinary(t), buildDriftdesk(t, repository)
	w, install := onBinary(t, last)
	stays, travels := w.idle("bob").open(baseImage(baseKey)), w.idle("eve").open(baseImage(baseKey))
	install(built)
	undecided := w.Nodes(north)[:2]
	for _, node := range append(w.Nodes(west), undecided...) {
		w.restart(node)
	}
	w.give("ann", "anns", north)
	user, _ := w.issue("ann", desk)
	for _, to := range []cluster.Site{west, north, west} {
		move(travels.desktop, to)
		travels.scribble()
		stays.scribble()
	}
	written := time.Now()
	w.must("prepare", "eve", string(north))
	travels.checkpointed(north, written)
	for _, name := range []string{"bob", "anns"} { // whose processes may be of the new release
		w.must("desktop", "stop", name)
	}

	install(last)
	for _, node := range undecided {
		w.restart(node)
	}
	w.hit(w.Kill, w.Nodes(north)...)()
	w.whole()
	w.must("desktop", "start", "bob")
	stays.open(stays.want).compare()
	move(travels.desktop, north)
	travels.compare()
	w.must("desktop", "start", "anns")
	w.works(user.connect("anns", "--follow=false").dial())
	for _, node := range w.Nodes("") {
		require.Empty(t, w.list(node, "aside"), node)
	}
}

// The two cannot run side by side.
func TestAClusterOfAReleaseBeforeTheLastIsUpgradedAllAtOnce(t *testing.T) {
	t.Parallel()
	t.Run("7abad894", func(t *testing.T) { upgradeAllAtOnce(t, "7abad894") })
	t.Run("044f7a6", func(t *testing.T) { upgradeAllAtOnce(t, "044f7a6") })
	t.Run("bd0bd81", func(t *testing.T) { upgradeAllAtOnce(t, "bd0bd81") })
	t.Run("cf2d4c0", func(t *testing.T) { // whose admins have no keys yet
		w := upgradeAllAtOnce(t, "cf2d4c0")
		w.eventually(func(c *assert.CollectT) {
			assert.Contains(c, w.must("events", "--action", "operator.keyed", "--client", filepath.Join(w.dir, earlierAdmin)), "can now sign")
		})
	})
}

func upgradeAllAtOnce(t *testing.T, release string) *world {
	old := releaseBinary(t, "testdata/release/"+release+".tar.gz")
	w, install := onOldBinary(t, old)
	disk := w.idle("bob").open(baseImage(baseKey))
	disk.scribble()
	issue := w.on(desk).command(w.soon(), "operator", "issue", "ada", "--role", "admin", "--out", filepath.Join(w.dir, earlierAdmin))
	issue.Path = old // which alone can make such a credential
	issued := finish(t, issue, w.on(desk).start)
	require.Zero(t, issued.code, issued.stderr)
	install()
	w.hit(w.Kill, w.Nodes("")...)()
	w.whole()

	w.upgraded()
	w.eventually(func(c *assert.CollectT) {
		assert.Equal(c, apiv1.DesktopState_DESKTOP_STATE_RUNNING, disk.show().GetState())
	})
	move(disk.desktop, south)
	disk.open(disk.want).compare()
	return w
}

// upgraded waits until every site is in the present version.
func (w *world) upgraded() {
	w.eventually(func(c *assert.CollectT) {
		assert.Equal(c, 3, strings.Count(w.must("events", "--action", "site.upgraded"), fmt.Sprint("to protocol version ", wan.Version)))
	})
}
