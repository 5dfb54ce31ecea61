package depot

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// Every node keeps the layers of its site's images, and of each disk that it has a replica of. It copies them from its neighbours.
// Only the porter asks other sites, and only for an image's layer that no neighbour has.

const (
	lookEvery = time.Second

	// retryAfter follows a failure, which may have meant asking every node in the cluster.
	retryAfter = 30 * time.Second
)

// Holds reports whether the node had good copies of all the layers when it last looked. It does not touch the disk.
func (c *Maintainer) Holds(layers []page.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(layers, func(layer page.Hash) bool { return !c.held[layer] })
}

// Unobtainable returns the layers of the site's images that it lacks, and that this node, as its porter, has failed to get.
func (c *Maintainer) Unobtainable() []page.Hash {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.unobtainable))
}

// takeStock notes which layers the node has.
func (c *Maintainer) takeStock() {
	layers, _ := c.depot.Sound() // a folder that cannot be read holds none
	held := map[page.Hash]bool{}
	for _, layer := range layers {
		held[layer] = true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = held
}

// spread copies to this node what it should hold and a neighbour has.
func (c *Maintainer) spread(ctx context.Context) {
	for wait := lookEvery; clock.Sleep(ctx, wait) == nil; {
		wait = lookEvery
		var wanted, pushed []page.Hash
		c.Read(func(state *ledger.State) {
			wanted, _ = state.Rollout()
			wanted = append(wanted, state.LayersUnder(c.depot.self)...)
			for _, listed := range state.Images {
				if listed.Pushed {
					pushed = append(pushed, listed.Layers...)
				}
			}
		})
		c.unsound(ctx, pushed) // a file that was here before the push may be bad, and the porter would take it for a copy
		c.takeStock()
		absent := slices.DeleteFunc(wanted, func(layer page.Hash) bool { return c.Holds([]page.Hash{layer}) })
		far := c.depot.lackedAt(ctx, c.depot.self.Site(), absent)
		for _, layer := range absent {
			if slices.Contains(far, layer) {
				continue
			}
			switch err := c.copyNear(ctx, layer); {
			case err == nil || errors.Is(err, errYielded) || ctx.Err() != nil:
			case errors.As(err, new(*image.MissingError)):
				wait = max(wait, restock) // a neighbour has not heard that it is needed, or is mending its copy
			default:
				c.Log.Warn("cannot copy a layer from this site's other nodes yet", "error", err)
				wait = max(wait, restock)
			}
		}
	}
}

// copyNear fetches nothing that the site has stopped needing, which could bring back a layer that has been erased.
func (c *Maintainer) copyNear(ctx context.Context, layer page.Hash) error {
	defer c.depot.Hold(layer)()
	needed := false
	if c.Read(func(state *ledger.State) { needed = state.Needed()[layer] }); !needed {
		return nil
	}
	defer c.takeStock()
	return c.depot.ensureIdly(ctx, layer, c.depot.nodesOf(c.depot.self.Site()))
}

func (c *Maintainer) unsound(ctx context.Context, layers []page.Hash) []page.Hash {
	return slices.DeleteFunc(layers, func(layer page.Hash) bool { return c.depot.Verify(ctx, layer) == nil })
}

// rollOut brings into the site the layers of its images that it lacks, while this node is the porter.
func (c *Maintainer) rollOut(ctx context.Context) {
	for clock.Sleep(ctx, lookEvery) == nil {
		for _, layer := range c.toCarry(ctx) {
			switch err := c.carry(ctx, layer); {
			case err == nil:
				c.Log.Info("a layer has arrived from another site", "layer", layer.String())
			case !errors.Is(err, errYielded) && ctx.Err() == nil:
				c.Log.Warn("cannot get an image's layer yet", "error", err)
				c.mu.Lock()
				c.unobtainable[layer] = time.Now()
				c.mu.Unlock()
			}
		}
	}
}

// toCarry returns the layers that are due to be asked of other sites, and forgets the failures of any that the site now has.
func (c *Maintainer) toCarry(ctx context.Context) []page.Hash {
	var layers []page.Hash
	c.Read(func(state *ledger.State) {
		if all, porter := state.Rollout(); porter == c.depot.self {
			layers = all
		}
	})
	layers = c.depot.lackedAt(ctx, c.depot.self.Site(), c.unsound(ctx, layers))
	c.mu.Lock()
	maps.DeleteFunc(c.unobtainable, func(layer page.Hash, _ time.Time) bool { return !slices.Contains(layers, layer) })
	layers = slices.DeleteFunc(layers, func(layer page.Hash) bool { return time.Since(c.unobtainable[layer]) < retryAfter })
	c.mu.Unlock()
	return layers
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
			if len(c.depot.lackedAt(ctx, c.depot.self.Site(), []page.Hash{layer})) == 0 {
				cancel(errYielded)
			}
		}
	})
	sites := slices.Clone(c.depot.roster.Sites())
	rand.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	return c.depot.ensureIdly(ctx, layer, c.depot.sources(sites))
}
