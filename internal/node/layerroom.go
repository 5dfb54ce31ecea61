package node

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// hasLayerRoom is an image.Room. Layers stop at the floor below which desktops' writes are rationed, and standbys give way to them.
func (n *node) hasLayerRoom(bytes int64) bool {
	var space ledger.Space
	space.Size, space.Free, _ = vfs.Space(n.cfg.LayersDir()) // a disk that fails is reported by those who write to it
	if space.Free -= bytes; bytes > 0 && space.Short() {
		_, standbys, _ := n.shelf.Usage()
		space.Free += standbys
	}
	return !space.Short()
}

// watchLayers keeps the ledger told which layers this node cannot store, so that it places their desktops elsewhere.
func (n *node) watchLayers(ctx context.Context) error {
	for clock.Sleep(ctx, measureSpaceEvery) == nil {
		_ = n.site.ReportUnstored(ctx, n.depot.Unstored()) // the next round tries again
	}
	return nil
}
