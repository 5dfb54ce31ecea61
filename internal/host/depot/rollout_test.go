package depot

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// The porter's own fetch gives way to a neighbour's copy each second, so it would never finish a large layer.
func TestThePorterCopiesALayerThatItsSiteHasLikeAnyOtherNode(t *testing.T) {
	shelves, layers, _ := newSite(t)
	state := ledger.NewState("a")
	state.Images["office"], state.Nodes[shelves[1].self] = ledger.Image{Layers: layers, Pushed: true}, ledger.Node{Health: ledger.Up}
	var all []*Maintainer
	for _, shelf := range shelves {
		all = append(all, NewMaintainer(shelf.Depot, Care{Log: quiet, Read: func(f func(*ledger.State)) bool {
			f(state)
			return true
		}}))
	}
	porter := all[1]
	require.Empty(t, porter.toCarry(t.Context()))
	run(t, func(ctx context.Context) error {
		porter.spread(ctx)
		return nil
	})
	require.Eventually(t, func() bool { return porter.Holds(layers) }, 30*time.Second, time.Millisecond)
}
