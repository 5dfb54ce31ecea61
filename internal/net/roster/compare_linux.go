package roster

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// ErrUncompared means that the book may be one from a backup, which lacks revocations.
var ErrUncompared = errors.New("too few other sites have answered with most of their nodes since it started")

// comparedSites bounds the sites that one comparison asks.
const comparedSites = 6

// Compare returns nil once this node has had every entry of most nodes of half of the sites, at any time since it started.
// If its own site is known to have been restored, that takes more than half.
// Fewer may have been expelled since the backup, and never have heard of that or anything later.
func (k *Keeper) Compare(ctx context.Context, sites []cluster.Site, restored bool) error {
	sites = slices.DeleteFunc(slices.Clone(sites), func(site cluster.Site) bool { return len(k.View().Nodes(site)) == 0 })
	rand.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	sites = sites[:min(len(sites), comparedSites)]
	enough := func() bool {
		lead := -len(sites)
		for range k.compared.Range {
			lead += 2
		}
		return len(sites) == 0 || lead > 0 || lead == 0 && !restored
	}
	if enough() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asking sync.WaitGroup
	var pulled sync.Map
	unheard := func(n cluster.Node) bool {
		_, ok := pulled.Load(n)
		return !ok
	}
	for _, node := range k.View().nodes {
		if !slices.Contains(sites, node.Site()) {
			continue
		}
		asking.Go(func() {
			if k.Pull(ctx, node) != nil {
				return
			}
			pulled.Store(node, true)
			if all := k.View().Nodes(node.Site()); 2*len(slices.DeleteFunc(slices.Clone(all), unheard)) > len(all) {
				k.compared.Store(node.Site(), true)
			}
			if enough() {
				cancel()
			}
		})
	}
	asking.Wait()
	if !enough() {
		return ErrUncompared
	}
	return nil
}
