//go:build external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestAPushedLayerEntersEachSiteOnce(t *testing.T) {
	const size = 12 * mib
	w := newWorld(t, shaped(100))
	layer := w.imports(north, "office", noise(size))
	before := map[cluster.Site]int64{south: w.received(south), west: w.received(west)}
	w.must("image", "push", "office")
	w.heldAt(layer, north, south, west)
	for site, before := range before {
		got := w.received(site) - before
		t.Logf("%s received %d bytes for a layer of %d", site, got, size)
		require.InEpsilon(t, size, got, 0.3)
	}
}

// received returns the bytes that have come into a site.
func (w *world) received(site cluster.Site) int64 {
	stats, err := w.links().Stats()
	require.NoError(w.t, err)
	return int64(stats.Traffic[site].Down)
}
