//go:build external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// The uplink also carries the commands, and the senders' checks of their standbys.
func TestDrainingEveryNodeInTurnCostsTheUplinkUnderAHundredthOfItsStandbys(t *testing.T) {
	options := shaped(400)
	options.Sites[0].Nodes = 4
	w := newWorld(t, options)
	p := dense(48)
	p.OverlayMiB, p.OverlayMix, p.DiskWriteKiBS = 16, p.MemoryMix, 0
	var away, here []*desktop
	for range 4 {
		d := w.boot(newName(), p)
		d.leave()
		away = append(away, d)
	}
	for range 2 {
		d := w.boot(newName(), p)
		d.leave()
		move(d, north)
		here = append(here, d)
	}
	level := func(desktops []*desktop, site cluster.Site) {
		for _, d := range desktops {
			w.eventually(func(c *assert.CollectT) {
				s := d.standby(site)
				assert.True(c, s.GetCompared() != nil && s.GetBytesBehind() < little, "%s: %v", d.name, s)
			})
		}
	}
	level(away, north)
	level(here, south)

	before := w.carried(north)
	for _, node := range w.Nodes(north) {
		w.must("node", "drain", string(node))
		w.hit(w.Kill, node)()
		w.whole()
		w.must("node", "undrain", string(node))
	}
	level(away, north)
	level(here, south)
	held, cost := int64(len(away))*64*mib, w.carried(north)-before
	t.Logf("the uplink carried %d bytes, which is %.2f%% of the standbys", cost, 100*float64(cost)/float64(held))
	require.Less(t, cost, held/100)
}
