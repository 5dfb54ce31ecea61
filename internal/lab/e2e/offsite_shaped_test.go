//go:build external

package e2e

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

var (
	lostDesktops = flag.Int("lost-desktops", 0, "how many desktops TestMeasureTheLossOfASite loses")
	lostMiB      = flag.Int("lost-mib", 0, "how much each of those has on its disk, besides the blocks that it keeps writing")
)

func TestMeasureTheLossOfASite(t *testing.T) {
	if *lostDesktops == 0 {
		t.Skip("a measurement: give -lost-desktops")
	}
	w := newWorld(t, shaped(1000)) // which only shortens the wait for the first copies
	w.must("offsite", "goal", "2m")
	w.loseBusyNorth(*lostDesktops, *lostMiB*mib)
}

func TestAnOffsiteCopyThatIsEvictedIsReportedAndMadeElsewhere(t *testing.T) {
	w := onSmallDisks(t, 3)
	w.must("offsite", "goal", "20s")
	m := w.filled("alice")
	w.copyAhead(true, north, south)
	first := cluster.Site(w.offsite(north, time.Now())["alice"].GetSite())

	w.copyAhead(false, north) // so that only the other site can tell
	w.crowd(keptFree-4*mib, w.Nodes(first)...)
	w.alarm(north, "have no off-site copy.*alice")
	require.Contains(t, w.must("events", "--site", "north"), "desktop.offsite-lost")

	w.copyAhead(true, north)
	w.eventually(func(c *assert.CollectT) {
		assert.NotContains(c, []string{"", string(first)}, m.show().GetOffsite().GetSite())
	})
}

func TestOffsiteCopiesGoToASiteOfTheLastRelease(t *testing.T) {
	w, install := onOldBinary(t, lastReleaseBinary(t))
	w.idle("bob").open(baseImage(baseKey)).scribble()
	install()
	for _, node := range w.Nodes(north) {
		w.restart(node)
	}
	w.eventually(func(c *assert.CollectT) {
		assert.Contains(c, w.on("north/1").run("offsite", "goal", "10s").stdout, "10s")
	})
	site := cluster.Site(w.offsite(north, time.Now())["bob"].GetSite())
	require.Contains(t, []cluster.Site{south, west}, site)
	require.Subset(t, slices.Concat(w.Nodes(north), w.Nodes(site)), w.having("bob"))
}

func TestAnOffsiteCopyLeavesASiteThatIsDrainedOrSilent(t *testing.T) {
	w := onLoopback(t)
	w.must("offsite", "goal", "10s")
	m := w.idle("alice").open(baseImage(baseKey))
	m.scribble()
	leaves := func(site string) (next string) {
		w.eventually(func(c *assert.CollectT) {
			next = m.show().GetOffsite().GetSite()
			assert.NotContains(c, []string{"", site}, next)
		})
		return next
	}
	first := leaves("")
	w.must("site", "drain", first, "--to", "north")
	second := leaves(first)
	w.must("site", "undrain", first)
	w.api = w.at("north/1")
	w.hit(w.Kill, w.Nodes(cluster.Site(second))...)
	require.Equal(t, first, leaves(second))
}
