package depot

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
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

// A failure is a porter's last try for a layer.
type failure struct {
	at      time.Time
	cramped bool // it lacked the room, so the next porter tries
	last    bool // there is no next
}

// Unobtainable returns the layers of the site's images that it lacks, and that this node has failed to get as their last porter.
func (c *Maintainer) Unobtainable() []page.Hash {
	return c.failed(func(f failure) bool { return !f.cramped || f.last })
}

func (c *Maintainer) failed(match func(failure) bool) (layers []page.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for layer, f := range c.failures {
		if match(f) {
			layers = append(layers, layer)
		}
	}
	return layers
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
	failed := map[page.Hash]time.Time{}
	for wait := lookEvery; clock.Sleep(ctx, wait) == nil; {
		wait = lookEvery
		maps.DeleteFunc(failed, func(_ page.Hash, at time.Time) bool { return time.Since(at) > retryAfter })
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
			if _, resting := failed[layer]; resting || slices.Contains(far, layer) {
				continue
			}
			switch err := c.copyNear(ctx, layer); {
			case err == nil || errors.Is(err, errYielded) || ctx.Err() != nil:
			case !errors.Is(err, syscall.ENOSPC): // a neighbour is down, has not heard that it is needed, or is mending its copy
				c.Log.Info("no neighbour has supplied a layer yet", "error", err)
				wait = restock
			default:
				c.Log.Warn("cannot copy a layer that this node should hold", "error", err)
				failed[layer] = time.Now()
			}
		}
	}
}

// copyNear fetches nothing that the site has stopped needing, which could bring back a layer that has been erased.
func (c *Maintainer) copyNear(ctx context.Context, layer page.Hash) error {
	defer c.depot.Hold(layer)()
	if !c.inUse(layer) {
		return nil
	}
	defer c.takeStock()
	return c.depot.ensureIdly(ctx, layer, c.depot.nodesOf(c.depot.self.Site()), false)
}

func (c *Maintainer) unsound(ctx context.Context, layers []page.Hash) []page.Hash {
	return slices.DeleteFunc(layers, func(layer page.Hash) bool { return c.depot.Verify(ctx, layer) == nil })
}

// rollOut brings into the site the layers of its images that it lacks, while this node is the porter.
func (c *Maintainer) rollOut(ctx context.Context) {
	for clock.Sleep(ctx, lookEvery) == nil {
		layers, last := c.toCarry(ctx)
		if first := c.repaying(layers); len(first) > 0 {
			layers = first
		}
		for _, layer := range layers {
			switch err := c.carry(ctx, layer); {
			case err == nil:
				c.Log.Info("a layer has arrived from another site", "layer", layer.String())
			case !errors.Is(err, errYielded) && ctx.Err() == nil:
				c.Log.Warn("cannot get an image's layer yet", "error", err)
				c.mu.Lock()
				c.failures[layer] = failure{time.Now(), errors.Is(err, syscall.ENOSPC), last}
				c.mu.Unlock()
			}
		}
	}
}

// toCarry returns the layers that this node is due to ask other sites for, and whether it is the last of the porters.
// It forgets its failures to get any that are no longer its to get.
func (c *Maintainer) toCarry(ctx context.Context) (layers []page.Hash, last bool) {
	var porters []cluster.Node
	c.Read(func(state *ledger.State) { layers, porters = state.Rollout() })
	turn := slices.Index(porters, c.depot.self)
	if turn == 0 {
		layers = c.unsound(ctx, layers)
	} else {
		layers = slices.DeleteFunc(layers, func(layer page.Hash) bool { return turn < 0 || c.Holds([]page.Hash{layer}) })
	}
	for i := 0; i < turn && len(layers) > 0; i++ {
		cramps, _ := c.depot.ask(ctx, porters[i], crampService) // one that is silent keeps its turn until it is marked down
		layers = slices.DeleteFunc(layers, func(layer page.Hash) bool { return !slices.Contains(cramps, layer) })
	}
	layers = c.depot.lackedAt(ctx, c.depot.self.Site(), layers)
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.failures, func(layer page.Hash, _ failure) bool { return !slices.Contains(layers, layer) })
	return slices.DeleteFunc(layers, func(layer page.Hash) bool { return time.Since(c.failures[layer].at) < retryAfter }), turn == len(porters)-1
}

// carry brings a layer into the site. It asks the other sites at random, so that those which have it by now share
// the sending. It yields once the site stops lacking the layer, as when a move has brought it or the image is removed.
// One that waits for idle time also yields once any layer should go before copies ahead, which may be this one.
func (c *Maintainer) carry(ctx context.Context, layer page.Hash) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	repays := len(c.repaying([]page.Hash{layer})) > 0
	watching.Go(func() {
		for clock.Sleep(ctx, lookEvery) == nil {
			if len(c.depot.lackedAt(ctx, c.depot.self.Site(), []page.Hash{layer})) == 0 || !repays && c.outranked(ctx) {
				cancel(errYielded)
			}
		}
	})
	sites := slices.Clone(c.depot.roster.Sites())
	rand.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	return c.depot.ensureIdly(ctx, layer, c.depot.sources(sites), repays)
}

// outranked passes over the layers that could not be got, or each new try would interrupt the others.
func (c *Maintainer) outranked(ctx context.Context) bool {
	layers, _ := c.toCarry(ctx)
	failed := c.failed(func(failure) bool { return true })
	return slices.ContainsFunc(c.repaying(layers), func(layer page.Hash) bool { return !slices.Contains(failed, layer) })
}

// repaying returns those of the layers that should save the site's link more than they cost it.
func (c *Maintainer) repaying(layers []page.Hash) []page.Hash {
	var travellers map[page.Hash]int
	if len(layers) > 0 {
		c.Read(func(state *ledger.State) { travellers = state.Travellers() })
	}
	return slices.DeleteFunc(slices.Clone(layers), func(layer page.Hash) bool { return !policy.RolloutRepays(travellers[layer]) })
}
