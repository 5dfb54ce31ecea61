package field

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func FuzzParseTarget(f *testing.F) {
	roster, err := cluster.NewRoster([]cluster.Contact{{Node: "a/1"}, {Node: "a/2"}, {Node: "a/3"}})
	require.NoError(f, err)
	for _, seed := range []string{"a", "a/1", "a/", "a/4", "/1", "", "b", "a/1/1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, target string) {
		site, node, err := ParseTarget(roster, target)
		switch _, isNode := roster.Contact(cluster.Node(target)); {
		case isNode:
			require.Equal(t, []any{cluster.Site("a"), cluster.Node(target), nil}, []any{site, node, err})
		case target == "a":
			require.Equal(t, []any{cluster.Site("a"), cluster.Node(""), nil}, []any{site, node, err})
		default:
			require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
		}
	})
}
