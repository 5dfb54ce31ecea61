package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestAPollForAUserMatchesOnlyWhereTheyAreKnown(t *testing.T) {
	state := &ledger.State{Desktops: map[string]*ledger.Desktop{"d": {Name: "d"}}}
	state.Desktops["d"].User = "ann"
	require.True(t, Poll{User: "ann"}.matches(state))
	require.False(t, Poll{User: "bob"}.matches(state))
}
