package local

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALedgerIsStuckOnlyIfItRecordsNothing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var applied uint64
	require.False(t, neverApplied(ctx, func() (uint64, uint64) { applied++; return applied, applied + 2 }), "a busy ledger")
	cancel()
	require.True(t, neverApplied(ctx, func() (uint64, uint64) { return 1, 2 }))
}
