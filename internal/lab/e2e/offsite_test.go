//go:build long || external

package e2e

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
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
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// offsite waits until each desktop of the site has an off-site copy that is no older than the given time, and returns them.
func (w *world) offsite(site cluster.Site, since time.Time) map[string]*apiv1.OffsiteCopy {
	w.t.Helper()
	copies := map[string]*apiv1.OffsiteCopy{}
	w.eventually(func(c *assert.CollectT) {
		list, err := w.api.ListDesktops(w.soon(), &apiv1.ListDesktopsRequest{Site: string(site), WithDeleted: true})
		require.NoError(c, err)
		require.NotEmpty(c, list.GetDesktops())
		for _, d := range list.GetDesktops() {
			require.True(c, d.GetOffsite().GetAsOf().AsTime().After(since), "%s has %v", d.GetName(), d.GetOffsite())
			copies[d.GetName()] = d.GetOffsite()
		}
	})
	return copies
}

// A diarist writes numbered blocks in order, so that a disk shows the moment that it is of.
type diarist struct {
	*mirror
	acknowledged []time.Time
}

const diarySlots = 64

func diaryEntry(disk []byte, n int) (block []byte, off int64) {
	slot := n * 37 % diarySlots
	block = page.At(disk, slot)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(n >> 16)}).Read(block)
	binary.BigEndian.PutUint64(block, uint64(n))
	return block, int64(slot * page.Size)
}

// writeOn goes on until ctx ends or a write fails.
func (d *diarist) writeOn(ctx context.Context, gap time.Duration) {
	for disk := slices.Clone(d.want[:diarySlots*page.Size]); clock.Sleep(ctx, gap) == nil; d.acknowledged = append(d.acknowledged, time.Now()) {
		if block, off := diaryEntry(disk, len(d.acknowledged)+1); d.device.WriteAt(ctx, block, off) != nil {
			return
		}
	}
}

// recoveredAsOf checks that the disk is exactly its first writes, and that none from before the time is missing.
func (d *diarist) recoveredAsOf(shown time.Time) {
	m := d.open(d.want)
	got, last := make([]byte, len(m.want)), 0
	require.NoError(d.t, m.device.ReadAt(d.soon(), got, 0))
	for i := range diarySlots {
		last = max(last, int(binary.BigEndian.Uint64(page.At(got, i))))
	}
	require.LessOrEqual(d.t, last, len(d.acknowledged)+1)
	require.True(d.t, last >= len(d.acknowledged) || d.acknowledged[last].After(shown), "%s lacks a write from before the time shown", d.name)
	for n := range last {
		diaryEntry(m.want, n+1)
	}
	m.compare()
}

// loseBusyNorth destroys north while so many desktops write that have never left it, and recovers them. Each also has so many bytes at rest.
func (w *world) loseBusyNorth(desktops, resting int) map[string]*apiv1.Recoveries_Recovery {
	t := w.t
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	var diarists []*diarist
	for i := range desktops {
		d := &diarist{mirror: w.idle(fmt.Sprint("d", i)).open(make([]byte, diarySlots*page.Size+resting))}
		_, _ = rand.NewChaCha8([32]byte{3: byte(i), 4: 1}).Read(d.want[diarySlots*page.Size:])
		require.NoError(t, d.device.WriteAt(w.soon(), d.want, 0))
		diarists = append(diarists, d)
		writing.Go(func() { d.writeOn(ctx, 100*time.Millisecond) })
	}
	w.offsite(north, time.Now())
	promised := w.offsite(north, time.Now()) // so each has been renewed
	w.hit(w.Kill, w.Nodes(north)...)
	lost := time.Now()
	stop()
	writing.Wait()

	ordered := time.Now()
	w.must("site", "declare-lost", "north", "--switched-off", "--yes", "--any-plan")
	declared, recovered := time.Now(), map[string]*apiv1.Recoveries_Recovery{}
	for _, r := range decode(w.on(desk), new(apiv1.Recoveries), "desktop", "recover", "--yes", "--any-plan").GetRecoveries() {
		recovered[r.GetLost().GetName()] = r
	}
	t.Logf("%d desktops ran %v after the order, of which declaring the loss took %v", len(recovered), time.Since(ordered), declared.Sub(ordered))
	hosts, oldest, writes := map[string]int{}, time.Duration(0), 0
	for _, d := range diarists {
		r := recovered[d.name]
		require.Equal(t, apiv1.DesktopState_DESKTOP_STATE_RUNNING, r.GetDesktop().GetState(), d.name)
		shown := r.GetLost().GetCheckpoints()[0].GetAsOf().AsTime()
		require.False(t, shown.Before(promised[d.name].GetAsOf().AsTime()), "%s has an older copy than its site said", d.name)
		d.recoveredAsOf(shown)
		hosts[r.GetDesktop().GetHost()]++
		oldest, writes = max(oldest, lost.Sub(shown)), writes+len(d.acknowledged)
	}
	t.Logf("they had made %d writes, lost at most %v, and run on %v", writes, oldest, hosts)
	return recovered
}

func TestDesktopsThatNeverLeftALostSiteComeBack(t *testing.T) {
	w := onLoopback(t)
	require.Regexp(t, `offsite_goal +4h +default +all`, w.must("offsite", "goal"))
	require.Contains(t, w.fails(2, "offsite", "goal", "1s"), "must be from 10s")
	require.Regexp(t, `offsite_goal +16s .* all`, w.must("offsite", "goal", "16s"))
	resting := map[string]*mirror{}
	for _, name := range []string{"stopped", "deleted"} {
		resting[name] = w.idle(name).open(baseImage(baseKey))
		resting[name].scribble()
	}
	w.must("desktop", "stop", "stopped")
	w.must("desktop", "delete", "deleted")
	w.offsite(north, time.Now())
	require.Contains(t, w.must("offsite", "list", "--site", "north"), "2 of 2 could be recovered")

	recovered := w.loseBusyNorth(6, 0)
	require.Equal(t, apiv1.DesktopState_DESKTOP_STATE_STOPPED, recovered["stopped"].GetDesktop().GetState())
	require.Equal(t, apiv1.DesktopState_DESKTOP_STATE_DELETED, recovered["deleted"].GetDesktop().GetState())
	require.True(t, recovered["deleted"].GetLost().GetCheckpoints()[0].GetDeleted())
	w.must("desktop", "restore", "deleted")
	for _, m := range resting {
		m.open(m.want).compare()
	}
	for site, other := range map[cluster.Site]cluster.Site{south: west, west: south} { // both took some, and now cover each other
		for _, c := range w.offsite(site, time.Now()) {
			require.EqualValues(t, other, c.GetSite())
		}
	}
	for _, node := range w.Nodes("") {
		require.Empty(t, w.memories(node), "a copy of the disk alone has touched a memory")
	}
}

func (w *world) memories(node cluster.Node) []string {
	folders, _ := filepath.Glob(filepath.Join(w.nodes[node].DataDir, "standbys", "*"))
	return folders
}

func TestAStandbyIsTheOffsiteCopyUntilItsDesktopIsErased(t *testing.T) {
	w := onLoopback(t)
	w.must("site", "uplink", "south", "--copy-ahead=false")
	m, began := w.idle("alice").open(baseImage(baseKey)), time.Now()
	m.scribble()
	move(m.desktop, south)
	require.EqualValues(t, north, w.offsite(south, began)["alice"].GetSite())

	w.must("offsite", "goal", "10s", "--site", "south")
	w.alarm(south, "off-site copies at north are over 10s old .copying ahead is off at south.: alice")
	require.Regexp(t, `alice .* north .* misses the goal`, w.must("offsite", "list", "--missing"))
	exposed, err := w.api.SearchDesktops(w.soon(), &apiv1.SearchDesktopsRequest{Filter: apiv1.DesktopFilter_DESKTOP_FILTER_EXPOSED})
	require.NoError(t, err)
	require.EqualValues(t, 1, exposed.GetMatches())

	w.must("prepare", "alice", "north")
	w.must("site", "uplink", "south", "--copy-ahead")
	m.scribble()
	require.EqualValues(t, north, w.offsite(south, time.Now())["alice"].GetSite())

	w.must("site", "uplink", "south", "--copy-ahead=false")
	w.must("desktop", "delete", "alice")
	w.eventually(func(c *assert.CollectT) {
		for _, node := range w.Nodes(north) {
			assert.Empty(c, w.memories(node))
		}
	})
	m.checkpointed(north, began)
	w.must("desktop", "erase", "alice")
	w.eventually(func(c *assert.CollectT) { assert.Empty(c, w.having("alice")) })
}

func TestAClusterOfOneSiteSaysThatItHasNoOffsiteCopies(t *testing.T) {
	takeTurn(t)
	w := emptyWorld(t)
	w.raise(testbed.Options{Sites: []testbed.Site{{Name: west, Nodes: 3}}, Loopback: true})
	w.whole()
	for _, command := range [][]string{{"status"}, {"offsite", "list"}} {
		require.Contains(t, w.must(command...), "no desktop has an off-site copy")
	}
}

func TestADiskThatOutrunsTheLinkStillGetsAnOffsiteCopy(t *testing.T) {
	w := onLoopback(t)
	w.must("site", "uplink", "north", "--mbit", "30", "--copy-ahead=false")
	w.must("offsite", "goal", "10s")
	m, hot := w.idle("alice").open(nil), make([]byte, 6<<20)
	ctx, stop := context.WithCancel(t.Context())
	rewrite := func() error {
		_, _ = m.source.Read(hot)
		return m.device.WriteAt(ctx, hot, 0)
	}
	require.NoError(t, rewrite())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	writing.Go(func() {
		for clock.Sleep(ctx, 400*time.Millisecond) == nil {
			_ = rewrite() // which fails once the test has ended
		}
	})
	w.must("site", "uplink", "north", "--copy-ahead")
	w.offsite(north, time.Now())
}

func TestAnOffsiteCopyFollowsAChangeOfUserOrItsRecoveryGivesNobodyTheLastOnesFilesUnasked(t *testing.T) {
	w := onLoopback(t)
	w.must("offsite", "goal", "10s")
	for _, name := range []string{"early", "late"} {
		w.give("ann", name, north)
	}
	w.offsite(north, time.Now())
	w.must("offsite", "goal", "4h")
	assigned := time.Now()
	w.must("desktop", "assign", "early", "--user", "bob", "--keep-memory")
	w.eventually(func(c *assert.CollectT) {
		assert.True(c, w.desktop("early").show().GetOffsite().GetAsOf().AsTime().After(assigned))
	})
	w.must("site", "uplink", "north", "--copy-ahead=false")
	w.must("desktop", "assign", "late", "--user", "bob", "--keep-memory")

	w.hit(w.Kill, w.Nodes(north)...)
	w.must("site", "declare-lost", "north", "--switched-off", "--yes", "--any-plan")
	plan := w.must("desktop", "recover")
	require.Contains(t, plan, "late goes back to before it was given to bob, and then has the files of its earlier user ann")
	require.NotContains(t, plan, "early goes back")
	done := w.on(desk).run("desktop", "recover", "--yes", "--any-plan")
	require.Regexp(t, `(?s)early +running.*late +lost.*would give bob the files of its earlier user ann`, done.stdout)
	require.Contains(t, done.stderr, "1 of 2 desktops were not recovered")
	require.Regexp(t, "late +running.*earlier user ann", w.must("desktop", "recover", "late", "--other-user", "--yes", "--any-plan"))
}

func TestADeletedDesktopIsNotErasedInACutWhileItsOffsiteCopyCouldBeRecovered(t *testing.T) {
	w := onLoopback(t)
	w.must("offsite", "goal", "10s")
	w.idle("alice")
	w.offsite(north, time.Now())
	w.must("desktop", "delete", "alice")
	w.waitsOn()
	defer w.hit(w.KillDaemon, slices.Concat(w.Nodes(south), w.Nodes(west))...)()
	require.Contains(t, w.on("north/1").fails(refused, "desktop", "erase", "alice"), "add --here-only")
}

// Among four sites each checkpoint waits for witnesses, of which one may be silent.
func TestOffsiteCopiesAreRenewedBehindWitnesses(t *testing.T) {
	const east = "east"
	w := newWorld(t, testbed.Options{Sites: append(threeSites(), testbed.Site{Name: east, Nodes: 3}), Loopback: true})
	w.must("offsite", "goal", "10s")
	m := w.idle("alice").open(baseImage(baseKey))
	renews := func() cluster.Site {
		m.scribble()
		written := time.Now()
		c := w.offsite(north, written)["alice"]
		t.Logf("a copy from %v after the last write was on record after %v", c.GetAsOf().AsTime().Sub(written), time.Since(written))
		return cluster.Site(c.GetSite())
	}
	silent := cluster.Site(east)
	if renews(); renews() == silent {
		silent = south
	}
	defer w.hit(w.KillDaemon, w.Nodes(silent)...)()
	require.NotEqual(t, silent, renews())
}
