package depot

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestALayerIsCollectedOnlyAfterAWholeSpellOfDisuse(t *testing.T) {
	shelves, layers, _ := newSite(t)
	state, current := ledger.NewState("a"), true
	c := NewMaintainer(shelves[0].Depot, Care{CollectAfter: time.Hour, Log: quiet, Read: func(f func(*ledger.State)) bool {
		if current {
			f(state)
		}
		return current
	}})
	var unneeded map[page.Hash]time.Time
	now := time.Now()
	survives := func(wait time.Duration) bool {
		now = now.Add(wait)
		unneeded = c.sweep(t.Context(), unneeded, now)
		return shelves[0].Has(layers[0])
	}
	require.True(t, survives(time.Hour), "it has only just been found unneeded")

	state.Images["office"] = ledger.Image{Layers: layers}
	require.True(t, survives(time.Hour), "it is named")
	clear(state.Images)
	require.True(t, survives(time.Hour), "being named restarted the wait")

	current = false
	require.True(t, survives(time.Hour), "the ledger may be out of date")
	current = true
	require.True(t, survives(time.Hour))
	require.True(t, survives(time.Hour-time.Second))

	release := shelves[0].Hold(layers...)
	require.True(t, survives(time.Second), "it is held")
	release()
	require.False(t, survives(0))
}

func TestALayerIsErasedAtOnceUnlessItIsNeededOrHeld(t *testing.T) {
	shelves, layers, content := newSite(t)
	erase := func(read func(func(*ledger.State)) bool) error {
		return (&Maintainer{Care: Care{Read: read}, depot: shelves[0].Depot}).Erase(t.Context(), layers[0])
	}
	open, err := shelves[0].Open(layers)
	require.NoError(t, err)
	require.NoError(t, erase(reading(layers)))
	require.Error(t, erase(func(func(*ledger.State)) bool { return false }))
	release := shelves[0].Hold(layers...)
	require.Error(t, erase(reading(nil)))
	release()
	require.NoError(t, open.Read(0, content))

	for range 2 {
		require.NoError(t, erase(reading(nil)))
	}
	files, err := os.ReadDir(shelves[0].dir)
	require.NoError(t, err)
	require.Empty(t, files)
	require.Error(t, open.Read(0, content), "an open file keeps the bytes")
}

func TestAReaderDoesNotBringBackAnErasedLayer(t *testing.T) {
	shelves, layers, _ := newSite(t)
	host, needed := shelves[1], reading(nil)
	_, err := host.Image(t.Context(), layers)
	require.NoError(t, err)
	c := NewMaintainer(host.Depot, Care{Read: func(f func(*ledger.State)) bool { return needed(f) }})
	require.NoError(t, c.Erase(t.Context(), layers[0]))
	_, err = host.Image(t.Context(), layers)
	require.Error(t, err)
	require.False(t, host.Has(layers[0]))

	needed = reading(layers)
	_, err = host.Image(t.Context(), layers)
	require.NoError(t, err, "the same disk has been imported again")
}

func TestALayerStaysWhileACopyThatIsSetAsideMayNeedIt(t *testing.T) {
	shelves, layers, _ := newSite(t)
	aside, unknown := layers, false
	c := &Maintainer{Care: Care{Log: quiet, Read: reading(nil), Aside: func() ([]page.Hash, bool) { return aside, unknown }}, depot: shelves[0].Depot}
	survives := func() bool {
		c.sweep(t.Context(), nil, time.Now().Add(time.Hour))
		return shelves[0].Has(layers[0])
	}
	require.NoError(t, c.Erase(t.Context(), layers[0]))
	require.True(t, survives())
	aside, unknown = nil, true
	require.True(t, survives(), "the copy has no label")
	unknown = false
	require.False(t, survives())
}

func TestARestoredLayerIsErasedOnlyOnceNoFolderMayNeedIt(t *testing.T) {
	shelves, layers, _ := newSite(t)
	state, looks := ledger.NewState("a"), 0
	state.Version, state.ErasedLayers = ledger.Version6, layers
	NewMaintainer(shelves[0].Depot, Care{
		Read: func(f func(*ledger.State)) bool {
			f(state)
			return true
		},
		Aside: func() ([]page.Hash, bool) {
			looks++
			require.True(t, shelves[0].Has(layers[0]))
			return nil, looks == 1
		},
	}).eraseRestored(t.Context())
	require.Greater(t, looks, 2)
	require.False(t, shelves[0].Has(layers[0]))
}

func TestAnUpgradeErasesNoLayer(t *testing.T) {
	shelves, layers, _ := newSite(t)
	NewMaintainer(shelves[0].Depot, Care{Read: func(f func(*ledger.State)) bool {
		f(&ledger.State{Version: ledger.Version5, ErasedLayers: layers})
		return true
	}}).eraseRestored(t.Context())
	require.True(t, shelves[0].Has(layers[0]))
}

func TestALayerThatNoImageHasUsedIsCollectedWhileASiteIsSilent(t *testing.T) {
	shelves, layers, _ := newSite(t)
	var err error
	shelves[0].roster, err = cluster.NewRoster(append(contactsOf("a"), contactsOf("b")...))
	require.NoError(t, err)
	NewMaintainer(shelves[0].Depot, Care{Log: quiet, Read: reading(nil)}).sweep(t.Context(), nil, time.Now().Add(time.Hour))
	openbug.Shows(t, "silent-site-blocks-orders", func(t openbug.T) { require.False(t, shelves[0].Has(layers[0])) })
}
