//go:build long || external

package e2e

import (
	"testing"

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
