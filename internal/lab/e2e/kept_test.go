//go:build long || external

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

func TestAPlainDeleteLeavesAKeptDesktopAsItIs(t *testing.T) {
	w := onLoopback(t)
	for _, node := range w.Nodes(north) {
		path := config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), node)
		require.NoError(t, os.WriteFile(path, slices.Concat([]byte("keep_deleted = '0s'\n"), w.read(path)), 0o600))
	}
	w.hit(w.Kill, w.Nodes(north)...)()
	w.whole()
	kept := w.must("desktop", "delete", w.idle("alice").name, "--keep", "30d")
	require.Equal(t, kept, w.must("desktop", "delete", "alice"))
	w.must("desktop", "restore", "alice")
	require.NotContains(t, w.must("desktop", "delete", "alice"), "can be restored")
}

func TestADeleteAtALoneNodeSaysThatNoOtherSiteHasHeard(t *testing.T) {
	w := onLoopback(t)
	move(w.idle("alice"), south)
	nodes := w.Nodes(south)
	w.hit(w.Kill, nodes[1:]...)
	w.eventually(func(c *assert.CollectT) {
		assert.Contains(c, w.on(nodes[0]).run("site", "recover", string(nodes[0]), "--yes", "--any-plan").stdout, string(nodes[1]))
	})
	require.Contains(t, w.on(nodes[0]).fails(refused, "desktop", "delete", "alice"), "add --here-only")
	require.Contains(t, w.on(nodes[0]).fails(unreachable, "desktop", "delete", "alice", "--here-only"), "the order stands")
}
