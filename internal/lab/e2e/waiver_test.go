//go:build long || external

package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// promised waits until the site has recorded that all the others would wait out its waiver. Only then does it show a plan for one.
func (w *world) promised(site cluster.Site) {
	w.t.Helper()
	w.eventually(func(c *assert.CollectT) {
		plan := w.on(w.Nodes(site)[0]).run("site", "recover", string(site), "--not-lost")
		assert.NotEmpty(c, plan.stdout, plan.stderr)
	})
}

func TestACutOffSiteKeepsItsLeaseThroughItsDaemonsRestartAndNotThroughAPowerCut(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true})
	alice, began := w.idle("alice"), time.Now()
	w.must("desktop", "assign", "alice", "--user", "ann")
	w.must("prepare", "alice", string(south))
	alice.checkpointed(south, began)
	user, _ := w.issue("ann", desk)
	user = user.through("north/1")
	w.whole()
	w.promised(north)
	nodes, here := w.Nodes(north), w.on("north/1")
	lists := func(state string) {
		t.Helper()
		w.eventually(func(c *assert.CollectT) {
			assert.Regexp(c, "alice +"+state, here.run("desktop", "list", "--site", "north", "--retry-for", "0s").stdout)
		})
	}
	letsIn := func() bool { return user.run("desktop", "show", "alice", "--retry-for", "0s").code == 0 }

	wake := w.hit(w.Pause, slices.Concat(w.Nodes(south), w.Nodes(west))...)
	w.hit(w.StopDaemon, nodes...)()
	lists("running")
	user.connect("alice", "--follow=false").dial()

	for range 2 { // the first waiver ends with the power too
		w.hit(w.Kill, nodes...)()
		w.alarm(north, "site recover north --not-restored")
		require.Regexp(t, "still do not run.*alice(?s:.*)add --not-lost", here.must("site", "recover", "north", "--not-restored", "--yes", "--any-plan"))
		require.NotContains(t, here.must("site", "recover", "north", "--yes", "--any-plan"), "these go on")
		require.False(t, letsIn())
		require.NotRegexp(t, "alice +running", here.must("desktop", "list", "--site", "north"))

		here.must("site", "recover", "north", "--not-lost", "--yes")
		lists("running")
		require.True(t, letsIn())
		w.alarm(north, "it works on for 6d23h")
	}
	wake()
}
