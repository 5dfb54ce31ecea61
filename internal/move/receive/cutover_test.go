package receive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestASenderOfTheLastReleaseDoesNotWaitForEverForAThirdReplica(t *testing.T) {
	final := func(third ledger.Health, version int) bool {
		state := &ledger.State{Nodes: map[cluster.Node]ledger.Node{"b/3": {Health: third}}}
		return shortRefusal(ledger.ErrShortfall, state, version).Final
	}
	require.True(t, final(ledger.Gone, ledger.GuardedSince-1))
	require.False(t, final(ledger.Down, ledger.GuardedSince-1))
	require.False(t, final(ledger.Gone, ledger.GuardedSince))
}
