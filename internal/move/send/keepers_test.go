package send

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestADesktopRemembersTheLatestKeeperOfItsLatestSites(t *testing.T) {
	var k keepers
	k.note("a/1", "b/2", "a/3")
	require.EqualValues(t, "a/3", k.among([]cluster.Node{"a/1", "a/2", "a/3"}))
	require.Empty(t, k.among([]cluster.Node{"b/1", "b/3"}), "that node has left the roster")

	for i := range mostKeepers - 1 {
		k.note(cluster.Node(fmt.Sprintf("s%d/1", i)))
	}
	require.Len(t, k.all(), mostKeepers)
	require.Contains(t, k.all(), cluster.Node("a/3"))
	require.NotContains(t, k.all(), cluster.Node("b/2"))
}
