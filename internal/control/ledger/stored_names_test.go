package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
)

func TestRenamedFieldsAreStoredUnderTheirOldNames(t *testing.T) {
	for name, value := range map[string]any{
		"Wary":     Review{TwinsPossible: true},
		"Excused":  Review{OperatorSaidNotRestored: true},
		"Sequels":  State{MergedUsers: map[string]Merges{"ann": {2: 1}}},
		"Onces":    State{AppliedOrderIDs: []Once{{ID: "a"}}},
		"Outlived": State{LostBeforeLapse: map[string][]cluster.Site{"ann": {"b"}}},
	} {
		requireStores(t, value, name)
	}
	var d Desktop
	d.TwinInUseAt = "b"
	requireStores(t, d, "Outlived")
}

func requireStores(t *testing.T, value any, name string) {
	var stored map[string]any
	require.NoError(t, wire.Decode(wire.Append(nil, value), &stored))
	require.Contains(t, stored, name)
}
