package depot

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

const (
	lookEvery = time.Second

	// retryAfter follows a failure, which may have meant asking every node in the cluster.
	retryAfter = 30 * time.Second
)

// rollOut keeps the node holding good copies of the layers of the site's pushed images.
// Only the porter asks other sites for them. The rest wait until a node on the LAN has them.
func (c *Maintainer) rollOut(ctx context.Context) {
	for wait := lookEvery; clock.Sleep(ctx, wait) == nil; {
		wait = lookEvery
		var layers []page.Hash
		var porter cluster.Node
		c.Read(func(state *ledger.State) { layers, porter = state.Rollout() })
		for _, layer := range layers {
			if c.depot.Verify(ctx, layer) == nil {
				continue
			}
			var err error
			switch {
			case porter == c.depot.self:
				err = c.carry(ctx, layer)
			case c.siteLacks(ctx, layer):
				continue
			default:
				err = c.depot.ensureIdly(ctx, layer, c.depot.nodesOf(c.depot.self.Site()))
			}
			switch {
			case err == nil:
				c.Log.Info("a pushed layer has arrived", "layer", layer.String())
			case errors.Is(err, errYielded) || ctx.Err() != nil:
			case porter != c.depot.self && errors.As(err, new(*image.MissingError)):
				wait = max(wait, restock) // a neighbour has not heard of the push, or is mending its copy
			default:
				c.Log.Warn("cannot get a pushed layer yet", "error", err)
				wait = retryAfter
			}
		}
	}
}

func (c *Maintainer) siteLacks(ctx context.Context, layer page.Hash) bool {
	return len(c.depot.lackedAt(ctx, c.depot.self.Site(), []page.Hash{layer})) > 0
}

// carry brings a layer into the site. It asks the other sites at random, so that those which have it by now share
// the sending. It yields once the site stops lacking the layer, as when a move has brought it or the image is removed.
func (c *Maintainer) carry(ctx context.Context, layer page.Hash) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watching.Go(func() {
		for clock.Sleep(ctx, lookEvery) == nil {
			if !c.siteLacks(ctx, layer) {
				cancel(errYielded)
			}
		}
	})
	sites := slices.Clone(c.depot.roster.Sites())
	rand.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	return c.depot.ensureIdly(ctx, layer, c.depot.sources(sites))
}
