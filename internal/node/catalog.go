package node

import (
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/catalog"
)

func (n *node) newCatalog() *catalog.Catalog {
	return catalog.New(catalog.Config{
		Library: n.depot.Library, Dir: filepath.Join(n.cfg.DataDir, "sketches"), Shared: n.cfg.SharedLayers, Budget: catalog.DefaultBudget, Log: n.log,
		Public: func() (layers map[page.Hash]bool) {
			n.site.Read(func(state *ledger.State) { layers = state.PublicLayers(n.cfg.Name) })
			return layers
		},
	})
}
