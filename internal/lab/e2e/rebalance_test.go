//go:build external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestASiteFillsADrainedNodeAgain(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, TimeScale: 100})
	for range 6 {
		w.idle(newName())
	}
	node := string(w.Nodes(north)[1])
	w.must("node", "drain", node)
	w.must("node", "undrain", node)
	require.Regexp(t, `(north/\d +2\n){3}`, w.must("site", "rebalance", "north"))

	w.must("node", "drain", node)
	w.must("node", "undrain", node)
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, `(?s)(`+node+`.*){2}`, w.on(desk).run("desktop", "list").stdout)
	})
	require.Contains(t, w.must("events"), "to rebalance the site")
}
