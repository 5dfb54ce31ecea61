package receive

import (
	"fmt"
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
	refusal := shortRefusal(fmt.Errorf("%w at site b", ledger.ErrShortfall), new(ledger.State), ledger.GuardedSince-1)
	require.Equal(t, "a move from a host of the last release needs a third replica at site b", refusal.Reason)
	require.False(t, final(ledger.Down, ledger.GuardedSince-1))
	require.False(t, final(ledger.Gone, ledger.GuardedSince))
}
