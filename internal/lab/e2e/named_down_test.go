//go:build long || external

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAMoveToANodeThatIsDownNamesIt(t *testing.T) {
	w := onLoopback(t)
	w.idle("ann")
	w.hit(w.KillDaemon, "south/2")
	w.on("north/1").must("move", "ann", "south/2", "--detach")
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.Contains(c, w.on("north/1").run("desktop", "show", "ann", "--json").stdout, "no answer from south/2")
	}, time.Minute, 100*time.Millisecond)
}
