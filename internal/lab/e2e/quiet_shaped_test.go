//go:build external

package e2e

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

var quietFor = flag.Duration("quiet-for", 17*time.Second, "how long to count what standbys cost their link; it takes minutes to include the checks of their keepers")

// quietStandbys is enough to outweigh what the sites say to each other anyway, which is about 200 bytes a second.
const quietStandbys = 8

// prepareAll boots so many idle desktops at north, and asks for their standbys at south.
func (w *world) prepareAll() (all []*desktop) {
	for range quietStandbys {
		d := w.desktop(newName())
		w.must("desktop", "create", d.name, "--image", "base", "--site", string(north), "--memory", "8MiB", "--workload", "off")
		all = append(all, d)
	}
	for _, d := range all {
		w.must("prepare", d.name, string(south))
	}
	return all
}

// southIsQuiet counts all that crosses its uplink, both ways and with headers.
func (w *world) southIsQuiet() {
	time.Sleep(12 * time.Second) // until the connections that carried the test's own calls have been closed
	before := w.carried(south)
	time.Sleep(*quietFor)
	rate := float64(w.carried(south)-before) / quietFor.Seconds() / quietStandbys
	w.t.Logf("%.0f bytes a second for each standby", rate)
	require.Less(w.t, rate, 100.0)
}

func (d *desktop) awaitFresh() {
	d.await("have a fresh standby", func() bool {
		s := d.standby(south)
		return s.GetCompared() != nil && s.GetBytesBehind() == 0
	})
}

func TestUnchangedStandbysCostTheirLinkLittle(t *testing.T) {
	w := newWorld(t, shaped(100))
	all := w.prepareAll()
	for _, d := range all {
		d.awaitFresh()
	}
	w.southIsQuiet()
	require.Less(t, move(all[0], south).GetBytesSent(), little)
}

func TestWaitingStandbysCostTheirLinkLittle(t *testing.T) {
	w := newWorld(t, shaped(100))
	w.importBase(west)
	hog := w.boot("hog", dense(float64(int((*quietFor+patience).Seconds())/8))) // which is how long it holds 1 Mbit/s
	w.must("site", "uplink", string(north), "--mbit", "1")
	request(hog, west)
	all := w.prepareAll()
	w.southIsQuiet()
	require.Nil(t, all[0].standby(south).GetCompared())

	w.must("site", "uplink", string(north), "--mbit", "100")
	for _, d := range all {
		d.awaitFresh()
	}
}

// The hashes of this memory's pages come to 512 KiB, and those of the image's blocks in it to 150.
func TestAHostLearnsCheaplyWhatAStandbyHoldsAfterAReboot(t *testing.T) {
	w := newWorld(t, shaped(100))
	p := dense(64)
	p.MemoryMix, p.DiskWriteKiBS = workload.Mix{Base: 30, Zero: 70}, 0
	d := w.boot("alice", p)
	w.must("prepare", d.name, string(south))
	d.awaitFresh()
	answered := func() uint64 {
		stats, err := w.links().Stats()
		require.NoError(t, err)
		return stats.Traffic[south].Up
	}
	before := answered()
	w.must("desktop", "stop", d.name)
	w.must("desktop", "start", d.name)
	move(d, south)
	t.Log(answered()-before, "bytes came back")
	require.Less(t, answered()-before, uint64(128<<10))
}
