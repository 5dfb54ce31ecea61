package receive

import (
	"context"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// offerLayers tells the sender which published layers it may refer to, now and at each change until stop is called.
func (in *intake) offerLayers(ctx context.Context) (stop func()) {
	if in.offer = in.Catalog.Offer(in.hello.Spec.Layers); in.local || in.conn.Version() < ledger.Version6 {
		return func() {}
	}
	tell := func() {
		if layers, changed := in.offer.Renew(); changed {
			_ = in.write(protocol.Offer{Layers: layers}) // the session's own next use of the stream fails too
		}
	}
	in.Catalog.Refresh(ctx)
	tell()
	ctx, cancel := context.WithCancel(ctx)
	var telling sync.WaitGroup
	telling.Go(func() {
		for clock.Sleep(ctx, ordersEvery) == nil {
			tell()
		}
	})
	return func() {
		cancel()
		telling.Wait()
	}
}
