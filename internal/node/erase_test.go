package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/inventory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestAnErasureHasARuleForEveryKindThatIsADesktops(t *testing.T) {
	erasers := new(node).erasers(t.Context(), ledger.Erasure{})
	for _, kind := range inventory.Kinds {
		require.Equal(t, kind.Personal, erasers[kind] != nil, kind.Name)
	}
}
