package depot

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/image"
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
	far, _ := porter.toCarry(t.Context())
	require.Empty(t, far)
	run(t, func(ctx context.Context) error {
		porter.spread(ctx)
		return nil
	})
	require.Eventually(t, func() bool { return porter.Holds(layers) }, 30*time.Second, time.Millisecond)
}

func TestAPorterWithoutRoomKeepsNoPartAndPassesItsTurnOn(t *testing.T) {
	shelves, layers, _ := newSite(t)
	state := ledger.NewState("a")
	state.Images["office"] = ledger.Image{Layers: layers, Pushed: true}
	var porters []*Maintainer
	for _, shelf := range shelves[1:] { // the first, which has the layer, stands in for another site
		state.Nodes[shelf.self] = ledger.Node{Health: ledger.Up}
		porters = append(porters, NewMaintainer(shelf.Depot, Care{Log: quiet, Read: func(f func(*ledger.State)) bool {
			f(state)
			return true
		}}))
	}
	shelves[1].Limit(func(bytes int64) bool { return bytes < page.Size/2 })
	for _, porter := range porters {
		run(t, func(ctx context.Context) error {
			porter.rollOut(image.Unhurried(ctx))
			return nil
		})
	}
	require.Eventually(t, func() bool { return shelves[2].Has(layers[0]) }, 30*time.Second, time.Millisecond)
	files, err := os.ReadDir(shelves[1].dir)
	require.NoError(t, err)
	require.Empty(t, files)
	require.Empty(t, porters[0].Unobtainable())
}
