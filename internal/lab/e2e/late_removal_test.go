//go:build long || external

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestALateRemovalIsRefusedAfterADrain(t *testing.T) {
	sites := threeSites()
	sites[0].Nodes = 4
	w := newWorld(t, testbed.Options{Sites: sites, Loopback: true})
	node := string(w.Nodes(north)[3])
	w.whole()
	_, err := w.api.StartDrain(w.soon(), &apiv1.StartDrainRequest{Target: node, Removing: true})
	require.NoError(t, err)
	w.must("node", "drain", node)
	w.refusesAsLate(func() error {
		_, err := w.api.ExpelNode(w.soon(), &apiv1.ExpelNodeRequest{Node: node, OnlyIfEmptied: true})
		return err
	})
	w.retire(cluster.Node(node))
}

func TestANodeIsNotLockedOutAsEmptyWhileItsRemovalWaits(t *testing.T) {
	sites := threeSites()
	sites[0].Nodes = 4
	w := newWorld(t, testbed.Options{Sites: sites, Loopback: true})
	node := w.Nodes(north)[3]
	w.whole()
	wake := w.hit(w.KillDaemon, node)
	require.NoError(t, os.MkdirAll(filepath.Join(w.nodes[node].DataDir, "aside", "alice.0123456789abcdef"), 0o700))
	wake()
	w.eventually(func(c *assert.CollectT) { assert.Regexp(c, "(?s)joined the site.*joined the site", w.log(node)) })
	_, err := w.api.StartDrain(w.soon(), &apiv1.StartDrainRequest{Target: string(node), Removing: true})
	require.NoError(t, err)
	_, err = w.api.ExpelNode(w.soon(), &apiv1.ExpelNodeRequest{Node: string(node), OnlyIfEmptied: true})
	require.ErrorContains(t, err, "is not done")
}
