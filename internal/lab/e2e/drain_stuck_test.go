//go:build long || external

package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The desktops whose moves cannot send are the first by name, and as many as a host has places.
func TestADrainsMovesToAPausedSiteHoldUpNoOther(t *testing.T) {
	w := onLoopback(t)
	w.must("node", "drain", "north/2")
	w.must("node", "drain", "north/3")
	for i, site := range []string{"south", "south", "south", "south", "west"} {
		w.must("desktop", "create", fmt.Sprint("d", i), "--image", "base", "--site", "north", "--memory", "1MiB", "--workload", "off")
		w.must("prepare", fmt.Sprint("d", i), site)
	}
	w.must("moves", "pause", "--site", "south")
	w.waitsFor("moves are paused at site south", "site", "drain", "north", "--to", "south,west")
	w.eventually(func(c *assert.CollectT) { assert.NotEmpty(c, w.hosted(west)) })
	first, last := w.desktop("d0").show().GetMoves()[0], w.desktop("d4").show().GetMoves()[0]
	if first.GetEnded() != nil { // by now it has given way to the next site
		assert.Less(t, last.GetRequested().AsTime(), first.GetEnded().AsTime())
	}
}
