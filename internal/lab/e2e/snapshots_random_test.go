//go:build long || external

package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

var (
	historySteps = flag.Int("history-steps", 30, "how many orders and faults TestRandomSnapshotsReadBackExactly plays")
	historySeed  = flag.Uint64("history-seed", 1, "which they are")
)

// A chronicle is a desktop, with every state that its disk has had, and what its snapshots must hold.
type chronicle struct {
	*mirror
	states    map[uint64]bool
	named     map[string][]byte
	scheduled map[string]bool // that have been listed
	undo      string          // the latest
}

func (w *world) chronicle() *chronicle {
	c := &chronicle{mirror: w.idle(newName()).open(baseImage(baseKey)), states: map[uint64]bool{}, named: map[string][]byte{}, scheduled: map[string]bool{}}
	c.note()
	return c
}

func (c *chronicle) note() { c.states[xxhash.Sum64(c.want)] = true }

// audit reads the schedule's new snapshots, and waits until every one that it knows of is on three nodes.
func (c *chronicle) audit() {
	for _, s := range c.snapshots(c.t) {
		if s.GetKind() == "hourly" && len(s.GetNodes()) > 1 && !c.scheduled[s.GetName()] {
			device, err := c.api.Disk(c.soon(), c.name+"@"+s.GetName())
			require.NoError(c.t, err)
			got := make([]byte, device.Size())
			require.NoError(c.t, device.ReadAt(c.soon(), got, 0))
			device.Close()
			require.True(c.t, c.states[xxhash.Sum64(got)], "%s is no state that the disk has had", s.GetName())
			c.scheduled[s.GetName()] = true
		}
	}
	c.eventually(func(t *assert.CollectT) {
		var safe []string
		for _, s := range c.snapshots(t) {
			if len(s.GetNodes()) > 2 {
				safe = append(safe, s.GetName())
			}
		}
		require.Subset(t, safe, slices.AppendSeq(slices.Collect(maps.Keys(c.named)), maps.Keys(c.scheduled)))
	})
}

func (c *chronicle) end() {
	c.audit()
	for name, want := range c.named {
		c.readsAs(name, want).device.Close()
	}
	c.must("desktop", "delete", c.name, "--keep", "0")
	c.waitsOn()
	require.Empty(c.t, c.having(c.name))
}

func TestRandomSnapshotsReadBackExactly(t *testing.T) {
	schedule := config.Snapshots{Every: config.Duration(2 * time.Second), Hourly: 200}
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, FailoverAfter: 2 * time.Second, Snapshots: schedule})
	draw, c := rand.New(rand.NewPCG(*historySeed, 0)), w.chronicle()
	for step := range *historySteps {
		for range draw.IntN(6) {
			c.writeSecret(draw.IntN(1 + draw.IntN(len(c.want)/page.Size)))
			c.note()
		}
		names := slices.Sorted(maps.Keys(c.named))
		switch n := draw.IntN(20); {
		case len(names) > 12 || n == 0:
			c.end()
			c = w.chronicle()
		case n < 6 || len(names) == 0:
			w.must("snapshot", "take", c.name, fmt.Sprint("s", step))
			c.named[fmt.Sprint("s", step)] = slices.Clone(c.want)
		case n < 10:
			to, was := names[draw.IntN(len(names))], c.want
			undo := c.rollBack(w.on(desk), to, c.named[to])
			delete(c.named, c.undo)
			c.undo, c.named[undo] = undo, was
		case n < 15:
			w.must("move", c.name, string([]cluster.Site{north, south, west}[draw.IntN(3)]))
		case n < 17:
			w.must("desktop", "stop", c.name)
			w.must("desktop", "set", c.name, "--disk", fmt.Sprint(len(c.want)/mib+1, "MiB"))
			w.must("desktop", "start", c.name)
			c.reopen(c.want)
		case n < 18:
			w.must("snapshot", "delete", c.name, names[0])
			delete(c.named, names[0])
		default:
			fault := []func(cluster.Node) (testbed.Undo, error){w.Kill, w.KillDaemon, w.Wipe}[draw.IntN(3)]
			w.hit(fault, cluster.Node(c.show().GetHost()))()
			w.whole()
		}
		c.note()
		c.audit()
	}
	c.end()
}
