//go:build external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestALateSiteRecoverGivesUpNoOtherBlock(t *testing.T) {
	w := onLoopback(t)
	alice := w.idle("alice").open(baseImage(baseKey))
	api, late := w.Client(w.Nodes(north)[0]), &apiv1.RecoverSiteRequest{Confirm: true, AnyPlan: true}
	require.NoError(t, client.Bind(w.soon(), api, late))

	alice.rot(alice.mark(2), w.Nodes(north)...)
	require.Error(t, alice.device.ReadAt(w.soon(), make([]byte, page.Size), 2*page.Size))
	w.eventually(func(c *assert.CollectT) {
		_, err := api.RecoverSite(w.soon(), late)
		assert.True(c, client.Overtaken(err), err)
	})
	require.Contains(t, w.must("site", "recover", "north", "--yes", "--any-plan"), "block 2")
	w.whole()
}

// The node that showed the plan dies too, and the last one would lock out both.
func TestSiteRecoverIsHeldToThePlanThatAnotherNodeShowed(t *testing.T) {
	w := impatient(t, 3)
	nodes := w.Nodes(north)
	require.Contains(t, w.must("site", "recover", "north"), "none: ")
	w.hit(w.Kill, nodes[2])
	w.hit(w.Kill, nodes[:2]...)()
	w.eventually(func(c *assert.CollectT) { // and a plan that gave up nothing accepts no loss
		assert.Contains(c, w.on(nodes[0]).run("site", "recover", string(nodes[0]), "--retry-for", "0s", "--yes").stderr, "gives up more")
	})
	w.eventually(func(c *assert.CollectT) {
		assert.Contains(c, w.on(nodes[0]).run("site", "recover", string(nodes[0]), "--retry-for", "0s").stdout, string(nodes[2])+" may return later")
	})
	w.hit(w.Kill, nodes[0])
	require.Contains(t, w.on(nodes[1]).fails(refused, "site", "recover", "north", "--yes"), "gives up more")
}

// A site loses power, and one machine stays off. One of the others stands still just as the operator says yes.
func TestSiteRecoverLocksOutNoSurvivorThatIsSlow(t *testing.T) {
	w := impatient(t, 3)
	disk := w.idle("alice").open(baseImage(baseKey))
	disk.scribble()
	nodes := w.Nodes(north)
	w.hit(w.Kill, nodes[2])
	w.hit(w.Kill, nodes[:2]...)()
	recoverSite := []string{"site", "recover", string(nodes[0]), "--retry-for", "0s"}
	w.eventually(func(c *assert.CollectT) {
		assert.Contains(c, w.on(nodes[0]).run(recoverSite...).stdout, string(nodes[2])+" may return later")
	})

	wake := w.hit(w.Pause, nodes[1])
	require.Contains(t, w.on(nodes[0]).fails(unreachable, append(recoverSite, "--yes")...), "a node that is up is never locked out")
	wake()
	w.eventually(func(c *assert.CollectT) {
		assert.NotContains(c, w.on(nodes[0]).run(append(recoverSite, "--yes")...).stdout, "declared lost")
		assert.Contains(c, w.on(nodes[0]).run("desktop", "list", "--site", "north", "--retry-for", "0s").stdout, "running")
	})
	disk.open(disk.want).compare()
}
