package depot

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestASecondCopyIsProvedOrRefused(t *testing.T) {
	shelves, layers, _ := newSite(t)
	keeper, cramped := shelves[0], shelves[1]
	unblock := cramped.block(t, layers[0])
	require.ErrorIs(t, keeper.Second(t.Context(), layers, []cluster.Node{cramped.self}), ErrNoSecond)
	require.Equal(t, layers, cramped.Unstored())
	require.ErrorIs(t, keeper.Second(t.Context(), layers, []cluster.Node{cramped.self, "a/silent"}), ErrNoSecondYet)
	require.ErrorIs(t, keeper.Second(t.Context(), []page.Hash{{1}}, []cluster.Node{shelves[2].self}), ErrNoSecondYet)

	unblock()
	require.NoError(t, keeper.Second(t.Context(), layers, []cluster.Node{cramped.self, "a/silent"}))
	require.NoError(t, cramped.Verify(t.Context(), layers[0]))
	require.Empty(t, cramped.Unstored())
}

func TestALayerIsScarceUntilTwoNodesOfItsSiteSayThatTheyHaveIt(t *testing.T) {
	shelves, layers, _ := newSite(t)
	scarce := func() []page.Hash { return shelves[0].scarceAt(t.Context(), "a", layers) } // it stands in for another site
	NewMaintainer(shelves[1].Depot, Care{Read: reading(layers)})
	_, err := shelves[1].Image(t.Context(), layers)
	require.NoError(t, err)
	var answers atomic.Bool
	NewMaintainer(shelves[2].Depot, Care{Read: func(f func(*ledger.State)) bool { return answers.Load() && reading(layers)(f) }})
	require.Equal(t, layers, scarce(), "silence is no proof")
	answers.Store(true)
	require.Equal(t, layers, scarce())
	_, err = shelves[2].Image(t.Context(), layers)
	require.NoError(t, err)
	require.Empty(t, scarce())
}
