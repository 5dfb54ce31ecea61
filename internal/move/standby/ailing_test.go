package standby

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestMemoryIsNotFetchedThroughABadPort(t *testing.T) {
	state, d := ledger.NewState("a"), &ledger.Desktop{Presence: ledger.Away, Host: cluster.Member{Node: "a/1"}}
	for node, cause := range map[cluster.Node]ledger.Cause{"a/1": "", "a/2": ledger.Lossy, "a/3": ledger.SlowDisk, "a/4": ledger.Starved} {
		state.Nodes[node] = ledger.Node{Health: ledger.Up, Ailment: ledger.Ailment{Cause: cause}}
		d.Replicas = append(d.Replicas, cluster.Member{Node: node})
	}
	require.ElementsMatch(t, []cluster.Node{"a/3", "a/4"}, planOf(state, d, "a/1").others)
}
