package images

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestASiteIsNeededUntilTwoOtherCopiesAreKnown(t *testing.T) {
	for name, c := range map[string]struct {
		desktops         uint32
		there, elsewhere int
		needed           bool
	}{
		"a desktop's only holder has died":    {1, 0, 0, true},
		"a desktop's site has one copy":       {1, 1, 4, true},
		"a desktop's site has two":            {1, 2, 2, false},
		"an image is still being rolled out":  {0, 0, 0, true},
		"a third site can supply the rollout": {0, 0, 2, false},
	} {
		stock := &apiv1.ListLayersResponse{Uses: []*apiv1.ListLayersResponse_Use{{Image: &apiv1.Image{Name: "own", Layers: []string{"top"}}, Desktops: c.desktops}}}
		for i := range 2 {
			stock.Holdings = append(stock.Holdings, &apiv1.ListLayersResponse_Holding{Layers: []string{"top"}[:min(max(c.there-i, 0), 1)]})
		}
		thin := thinlyHeld(stock, func(string) bool { return true }, map[string]int{"top": c.elsewhere})
		require.Equal(t, c.needed, len(thin) > 0, name)
	}
}

func TestADrainedSiteKeepsNoImageForAnother(t *testing.T) {
	for _, drained := range []bool{false, true} {
		lasting, layers := lastingImages{map[string]bool{}, map[string]int{}}, []string{"top"}
		lasting.add(&apiv1.ListLayersResponse{
			Drained: drained, Holdings: []*apiv1.ListLayersResponse_Holding{{Layers: layers}},
			Uses: []*apiv1.ListLayersResponse_Use{{Image: &apiv1.Image{Layers: layers}, Named: true}},
		})
		require.Equal(t, !drained, lasting.has(layers))
	}
}

func TestADrainAsksForNoPushOfAUsersDisk(t *testing.T) {
	var nothing lastingImages
	require.True(t, nothing.needs(ledger.Image{Layers: []page.Hash{{1}}}))
	require.False(t, nothing.needs(ledger.Image{Layers: []page.Hash{{1}}, Private: true}))
}
