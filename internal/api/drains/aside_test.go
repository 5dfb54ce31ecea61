package drains

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

func TestWhatLeavesNamesTheDisksThatItHasSetAside(t *testing.T) {
	state := ledger.NewState("a")
	ann, bob := ledger.Aside{Name: "ann", ID: "1"}, ledger.Aside{Name: "bob", ID: "2"}
	state.Asides = map[cluster.Node][]ledger.Aside{"a/1": {ann, bob}, "a/2": {ann}}
	require.Len(t, recovery.AsideOn(state, ledger.WholeSite), 2)
	require.Empty(t, recovery.AsideOn(state, "a/3"))
	only := recovery.AsideOn(state, "a/1")
	require.Len(t, only, 1)
	require.Regexp(t, "^a/1 has set aside .*: ann.* bob$", only[0])

	for _, health := range []ledger.Health{ledger.Up, ledger.Down, ledger.Gone} {
		state.Nodes["a/1"] = ledger.Node{Health: health}
		removal := &apiv1.Drain{Removing: true, Done: true}
		weighAside(state, "a/1", removal)
		require.False(t, removal.GetDone(), health)
	}
}
