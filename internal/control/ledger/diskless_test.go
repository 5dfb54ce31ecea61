package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestADesktopIsDisownedOnlyWithNoReplicaLeftAndNoReview(t *testing.T) {
	f, name := newReviewFixture(t)
	disown := func() error { return Disown{name, f.Desktop(name).Epoch}.apply(&txn{State: f.State}) }
	for _, node := range f.Desktop(name).Copies() {
		require.ErrorIs(t, disown(), ErrStale)
		(&txn{State: f.State}).setHealth(node, Lost, f.Nodes[node].Heard)
	}
	f.Directory.Review.Round = 1
	require.ErrorIs(t, disown(), ErrStale)
	f.Directory.Review.Round = 0

	was := f.Desktop(name)
	require.NoError(t, disown())
	d := f.Desktop(name)
	require.Equal(t, Nowhere, d.Site)
	require.Greater(t, d.Epoch, was.Highest)
	require.Equal(t, []cluster.Site{"b", "c", "d"}, d.Tell)
	require.Empty(t, f.Erasures)
	require.GreaterOrEqual(t, d.Salvaged, was.Epoch, "a damaged copy stays aside")
}

func TestARecoveryThatLeavesNoReplicaSetsNoCheckpointAside(t *testing.T) {
	for _, lost := range []int{2, 3} {
		f, name := newReviewFixture(t)
		restart := Restart{Silent: f.Desktop(name).Copies()[:lost], LockOut: true}
		for _, node := range restart.Silent {
			(&txn{State: f.State}).setHealth(node, Lost, f.Nodes[node].Heard)
		}
		f.Rewind(restart, noon)
		require.Equal(t, lost == 2, f.Desktop(name).Rewound != 0)
	}
}
