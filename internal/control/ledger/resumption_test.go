package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

func TestNoNumberOfLaterResumptionsHidesALostWrite(t *testing.T) {
	reach := func(site cluster.Site, epoch cluster.Epoch, seq uint64) Reach {
		return Reach{site, store.Position{Term: store.Term{Epoch: epoch}, Seq: seq}}
	}
	rs := Resumptions{}.with(Resumption{reach("a", 1, 5), 2})
	require.False(t, rs.Lack(Checkpoint{Epoch: 1, Acknowledged: reach("a", 1, 5)}))
	require.False(t, rs.Lack(Checkpoint{Epoch: 1, Acknowledged: reach("b", 1, 6)}))
	for epoch := cluster.Epoch(3); epoch < 3*keptResumptions; epoch++ {
		rs = rs.with(Resumption{reach("b", epoch-1, 9), epoch})
		require.True(t, rs.Lack(Checkpoint{Epoch: 1, Acknowledged: reach("a", 1, 6)}))
		require.False(t, rs.Lack(Checkpoint{Epoch: epoch - 1, Acknowledged: reach("b", epoch-1, 9)}))
		require.False(t, rs.Lack(Checkpoint{Epoch: 1}), "one from the release before has no position")
	}
	require.Len(t, rs, keptResumptions)
}
