//go:build external

package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// The last node of south is never upgraded, and holds its site's ledger in version 5.
func TestARunningClusterIsNotUpgradedPastARelease(t *testing.T) {
	older, last, built := releaseBinary(t, "testdata/release/7abad894.tar.gz"), lastReleaseBinary(t), buildDriftdesk(t, repository)
	w, install := onBinary(t, older)
	bob, eve := w.idle("bob").open(baseImage(baseKey)), w.idle("eve")
	move(eve, south)
	bob.scribble()

	host := cluster.Node(bob.show().GetHost())
	install(built)
	_, err := w.ReloadDaemon(host)
	require.Error(t, err)
	require.Contains(t, w.log(host), "finish the upgrade to version 6 first")
	bob.scribble() // the old daemon goes on
	w.hit(w.StopDaemon, host)()
	w.eventually(func(c *assert.CollectT) {
		w.mu.Lock()
		defer w.mu.Unlock()
		require.ErrorContains(c, w.exits[host], "finish the upgrade to version 6 first")
		delete(w.exits, host)
	})

	install(last)
	w.hit(w.StopDaemon, host)()
	for _, node := range slices.Concat(w.Nodes(north), w.Nodes(west), w.Nodes(south)[:2]) {
		w.restart(node)
	}
	install(built)
	for _, node := range w.Nodes(north) {
		w.restart(node)
	}
	const cause = "the ledger of site south is older than protocol version 6"
	w.alarm(north, cause)
	shell := w.on(w.Nodes(west)[0]) // which can speak to every node
	for name, to := range map[string]string{"bob": "south", "eve": "north"} {
		o := shell.run("move", name, to)
		require.NotZero(t, o.code)
		require.Contains(t, o.stdout+o.stderr, cause)
	}

	install(last)
	w.restart(w.Nodes(south)[2])
	w.whole()
	move(eve, north)
	move(bob.desktop, south)
	bob.open(bob.want).compare()
}
