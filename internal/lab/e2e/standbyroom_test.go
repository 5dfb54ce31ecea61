//go:build external

package e2e

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

const (
	smallDisk = 256 * mib // of which the file system leaves about 170 MiB for files
	keptFree  = 40 * mib  // what standbys leave free of it

	evictionsEnd = 3 * time.Second // a node checks its disk every second
)

// onSmallDisks is a world with the given number of nodes at south, and no copying ahead, which would hide a loss.
func onSmallDisks(t *testing.T, nodes int) *world {
	options := shaped(1000)
	options.OwnDisks, options.DiskBytes, options.Sites[1].Nodes = true, smallDisk, nodes
	w := newWorld(t, options)
	w.copyAhead(false, north, south)
	return w
}

// filled creates an idle desktop at north, whose disk has 12 MiB that cannot be compressed.
func (w *world) filled(name string) *mirror {
	m := w.idle(name).open(baseImage(baseKey))
	m.fill(baseBytes, 12*mib)
	return m
}

// visited is filled, with a standby at south.
func (w *world) visited(name string) *mirror {
	m := w.filled(name)
	move(m.desktop, south)
	move(m.desktop, north)
	return m
}

func (w *world) crowd(free int64, nodes ...cluster.Node) {
	w.hit(func(node cluster.Node) (testbed.Undo, error) { return w.CrowdDisk(node, free) }, nodes...)
}

func TestStandbysMayTakeOverHalfOfADisk(t *testing.T) {
	w := onSmallDisks(t, 3)
	var mirrors []*mirror
	for range 8 {
		mirrors = append(mirrors, w.visited(newName()))
	}
	time.Sleep(evictionsEnd)
	for _, m := range mirrors {
		require.Less(t, move(m.desktop, south).GetBytesSent(), little)
	}
}

// evicted returns the desktops whose standbys south's nodes have logged with the given words, once no more follow.
func (w *world) evicted(words string) (names []string) {
	line := regexp.MustCompile(words + `.* desktop=(\S+)`)
	read := func() []string {
		for _, node := range w.Nodes(south) {
			for _, match := range line.FindAllStringSubmatch(w.log(node), -1) {
				names = append(names, match[1])
			}
		}
		return slices.Compact(slices.Sorted(slices.Values(names)))
	}
	w.eventually(func(c *assert.CollectT) { assert.NotEmpty(c, read()) })
	time.Sleep(evictionsEnd)
	return read()
}

func TestANodeThatRunsShortOfDiskPassesOnOnlyTheStandbysThatItMust(t *testing.T) {
	w := onSmallDisks(t, 4)
	mirrors := []*mirror{w.visited("alice"), w.visited("bob"), w.visited("carol")}
	w.crowd(keptFree-4*mib, cluster.Node(mirrors[0].standby(south).GetKeeper()))
	require.Equal(t, []string{"alice"}, w.evicted("(?:passed|gave up) a standby"))
	for _, m := range mirrors {
		require.Less(t, move(m.desktop, south).GetBytesSent(), little)
		m.compare()
	}
}

func TestOnFullDisksTheLeastWorthGoesAndARequestedMoveDisplacesTheRest(t *testing.T) {
	w := onSmallDisks(t, 3)
	names := []string{"alice", "bob", "carol", "erin", "frank", "grace"} // each leaves later, and so is worth more
	for _, name := range names {
		w.visited(name)
	}
	w.crowd(keptFree-4*mib, w.Nodes(south)...)
	require.Equal(t, []string{"alice"}, w.evicted("gave up a standby"))

	// Its disk and the copy of its memory do not fit beside the standbys.
	w.must("desktop", "create", "dave", "--image", "base", "--site", string(north), "--memory", "160MiB", "--workload", "off")
	first := w.desktop("dave").open(baseImage(baseKey))
	first.fill(baseBytes, 12*mib)
	move(first.desktop, south)
	first.compare()
	gone := w.evicted("gave up a standby")
	require.Contains(t, gone, "bob")
	require.Equal(t, names[:len(gone)], gone)
}

func TestOneNodeWhoseDiskIsFilledByOthersCostsItsSiteNoStandby(t *testing.T) {
	w := onSmallDisks(t, 3)
	m := w.visited("alice")
	free := w.hit(w.FillDisk, cluster.Node(m.standby(south).GetKeeper()))
	time.Sleep(2 * evictionsEnd)
	free()
	w.whole()
	require.Less(t, move(m.desktop, south).GetBytesSent(), little)
	m.compare()
}

func TestASiteThatIsCutOffGivesUpStandbysMemoryAndKeepsTheirCheckpoints(t *testing.T) {
	keepsItsCheckpoint(t, func(d *desktop) heal { return d.isolate(south) })
}

func TestAStandbyIsNotGivenUpWhileItsDesktopHasNoHost(t *testing.T) {
	keepsItsCheckpoint(t, func(d *desktop) heal {
		host := d.host()
		revive := d.hit(d.KillDaemon, host)
		d.alarm(north, string(host)+" is silent")
		return revive
	})
}

// keepsItsCheckpoint fills the disks under a standby during a fault that may make it the last copy.
func keepsItsCheckpoint(t *testing.T, begin func(*desktop) heal) {
	w := onSmallDisks(t, 3)
	p := dense(40)
	p.DiskWriteKiBS = 0
	d, began := w.boot(newName(), p), time.Now()
	move(d, south)
	move(d, north)
	d.checkpointed(south, began)
	end := begin(d)
	w.crowd(keptFree/4, w.Nodes(south)...)
	w.eventually(func(c *assert.CollectT) {
		var logs string
		for _, node := range w.Nodes(south) {
			logs += w.log(node)
		}
		assert.Regexp(c, `gave up the memory of a standby.* bytes=\d{8}`, logs)
		assert.NotContains(c, logs, "gave up a standby")
	})
	for _, node := range w.Nodes(south) {
		kept, err := w.at(node).ListCheckpoints(w.soon(), &apiv1.ListCheckpointsRequest{Names: []string{d.name}})
		require.NoError(t, err)
		require.Len(t, kept.GetCheckpoints(), 1)
	}
	end()
}
