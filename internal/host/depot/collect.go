package depot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// sweeps is how many times the ledger is looked at within CollectAfter.
const sweeps = 8

func (c *Maintainer) collect(ctx context.Context) {
	for unneeded := map[page.Hash]time.Time{}; clock.Sleep(ctx, c.CollectAfter/sweeps) == nil; {
		unneeded = c.sweep(ctx, unneeded, time.Now())
	}
}

// sweep removes each layer that for CollectAfter has been neither needed by the site nor held, unless another
// site needs it and has fewer than two copies, or does not say. It takes and returns since when each layer has been unneeded.
func (c *Maintainer) sweep(ctx context.Context, before map[page.Hash]time.Time, now time.Time) map[page.Hash]time.Time {
	own, err := c.depot.Own()
	if err != nil {
		c.Log.Error("cannot list the layers to collect", "error", err)
	}
	own, lost := c.unneeded(own)
	cutoff, after := now.Add(-c.CollectAfter), map[page.Hash]time.Time{}
	var ripe []page.Hash
	for _, layer := range own {
		since, known := before[layer]
		if !known {
			since = now
		}
		if after[layer] = since; !since.After(cutoff) {
			ripe = append(ripe, layer)
		}
	}
	for _, site := range c.otherSites(lost) {
		if lacked := c.depot.scarceAt(ctx, site, ripe); len(lacked) > 0 && ctx.Err() == nil {
			c.Log.Info("keeping unused layers for a site that lacks a second copy of them or does not answer", "site", site, "layers", len(lacked))
			ripe = slices.DeleteFunc(ripe, func(layer page.Hash) bool { return slices.Contains(lacked, layer) })
		} else if ctx.Err() != nil {
			return after
		}
	}
	ripe, _ = c.unneeded(ripe) // asking the sites took time
	for _, layer := range ripe {
		size := c.depot.Bytes(layer)
		if removed, err := c.depot.Remove(layer, cutoff); err != nil {
			c.Log.Error("cannot remove an unused layer", "layer", layer.String(), "error", err)
		} else if removed {
			c.Log.Info("removed an unused layer", "layer", layer.String(), "bytes", size)
		}
	}
	return after
}

// Erase removes a deleted desktop's private layer at once, unless the site needs the very same for something else.
// It fails while another site needs it and has fewer than two copies, as for an image that was imported from the same file.
// A silent site counts as such only if the layer has been an image's here, since no desktop goes to a site that lacks its layers.
func (c *Maintainer) Erase(ctx context.Context, layer page.Hash) error {
	since, needed, published := time.Now(), false, false
	var others []cluster.Site
	if !c.Read(func(state *ledger.State) {
		all, _ := c.needed(state)
		needed, published, others = all[layer], state.Published(layer), c.otherSites(state.LostSites)
	}) {
		return errors.New("the node is out of touch with its site")
	} else if needed {
		return nil
	}
	if c.depot.Has(layer) {
		var asking errgroup.Group
		for _, site := range others {
			asking.Go(func() error {
				if scarce, answered := c.depot.heldByFewer(ctx, site, []page.Hash{layer}, ledger.LayerCopies); len(scarce) > 0 && (answered || published) {
					return fmt.Errorf("site %s still needs a copy of its private layer, or does not answer", site)
				}
				return nil
			})
		}
		if err := asking.Wait(); err != nil {
			return err
		}
	}
	c.depot.mu.Lock()
	c.depot.erased[layer] = func() bool { return c.inUse(layer) }
	c.depot.mu.Unlock()
	return c.depot.Erase(layer, since)
}

// retryErasing is the wait for the site, or for other sites, before layers that have come back are tried again.
const retryErasing = time.Second

// eraseRestored erases the private layers that the node had as it started, and that the site has erased before.
// A layer that comes later is left alone, since the same disk may be in the middle of another import.
func (c *Maintainer) eraseRestored(ctx context.Context) {
	left, _ := c.depot.Own() // collection reports a failure
	for wait := retryErasing; len(left) > 0 && clock.Sleep(ctx, wait) == nil; {
		unknown := true
		c.Read(func(state *ledger.State) {
			if state.Version < ledger.Version6 { // its list may have a replaced image's layer, so collection decides
				left = nil
			}
			var needed map[page.Hash]bool
			needed, unknown = c.needed(state)
			left = slices.DeleteFunc(left, func(layer page.Hash) bool { return needed[layer] || !slices.Contains(state.ErasedLayers, layer) })
		})
		if unknown {
			continue
		}
		left = slices.DeleteFunc(left, func(layer page.Hash) bool { return c.Erase(ctx, layer) == nil })
		wait = min(2*wait, time.Minute)
	}
}

// inUse reports whether the site is known to need the layer.
func (c *Maintainer) inUse(layer page.Hash) (needed bool) {
	c.Read(func(state *ledger.State) { needed = state.Needed()[layer] })
	return needed
}

func (c *Maintainer) otherSites(lost map[cluster.Site]bool) []cluster.Site {
	return slices.DeleteFunc(slices.Clone(c.depot.roster.Sites()), func(site cluster.Site) bool { return site == c.depot.self.Site() || lost[site] })
}

// unneeded returns those of the layers that the site is known not to need, and the sites that were declared lost.
func (c *Maintainer) unneeded(layers []page.Hash) (unneeded []page.Hash, lost map[cluster.Site]bool) {
	c.Read(func(state *ledger.State) {
		needed, unknown := c.needed(state)
		unneeded, lost = slices.DeleteFunc(layers, func(layer page.Hash) bool { return unknown || needed[layer] }), maps.Clone(state.LostSites)
	})
	return unneeded, lost
}

// needed adds what the copies that are set aside need to what the site does. It is called inside Read.
func (c *Maintainer) needed(state *ledger.State) (needed map[page.Hash]bool, unknown bool) {
	if needed = state.Needed(); c.Aside == nil {
		return needed, false
	}
	layers, unknown := c.Aside()
	for _, layer := range layers {
		needed[layer] = true
	}
	return needed, unknown
}
