//go:build long || external

package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestADeletionThatWouldNotOutliveItsSiteIsRefusedOrSaysSo(t *testing.T) {
	w := onLoopback(t)
	alice := w.idle("alice").open(baseImage(baseKey))
	w.idle("bob")
	w.must("prepare", "alice", string(west))
	alice.checkpointed(west, time.Time{})
	revive := w.hit(w.KillDaemon, slices.Concat(w.Nodes(south), w.Nodes(west))...)
	here := w.on("north/1")
	here.must("desktop", "delete", "bob") // which has no standby
	require.Contains(t, here.fails(refused, "desktop", "delete", "alice", "--keep", "0"), "add --here-only")
	require.Contains(t, here.must("desktop", "list", "--site", "north"), "alice")
	for i, command := range []string{"delete", "delete", "erase"} {
		if i != 1 { // a repeat changes nothing
			require.Contains(t, here.fails(refused, "desktop", command, "alice"), "add --here-only")
		}
		require.Contains(t, here.fails(unreachable, "desktop", command, "alice", "--here-only"), "'desktop recover' can bring it back")
	}
	const alarm = "no other site has confirmed the deletion of these.*: alice\n"
	require.Regexp(t, alarm, here.run("status", "--site", "north").stdout)
	revive()
	w.eventually(func(c *assert.CollectT) { assert.NotRegexp(c, alarm, here.run("status", "--site", "north").stdout) })
}

func TestAChangeOfUserIsMadeOnlyIfItWouldOutliveItsSite(t *testing.T) {
	w := onLoopback(t)
	alice := w.idle("alice").open(baseImage(baseKey))
	w.idle("bob")
	w.must("desktop", "assign", "alice", "--user", "lee")
	w.must("prepare", "alice", string(west))
	alice.checkpointed(west, time.Time{})
	revive := w.hit(w.KillDaemon, slices.Concat(w.Nodes(south), w.Nodes(west))...)
	here, toMax := w.on("north/1"), []string{"desktop", "assign", "alice", "--user", "max", "--keep-memory"}
	here.must("desktop", "assign", "bob", "--user", "bob") // which has no standby
	require.Contains(t, here.fails(refused, toMax...), "keeps its user")
	require.Regexp(t, "alice", here.run("desktop", "list", "--site", "north", "--user", "lee").stdout)
	revive()
	w.eventually(func(c *assert.CollectT) { assert.Zero(c, here.run(toMax...).code) })
}
