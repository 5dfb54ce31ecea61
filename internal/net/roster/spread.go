//go:build linux

package roster

import (
	"context"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// askEvery is how often Spread asks for digests. It waits before the first time too, which leaves most of the work to gossip.
const askEvery = 150 * time.Millisecond

// Spread returns once most nodes of each site have shown that they have all that the book has now.
// If ctx ends first, it returns the sites that have not. Lost nodes do not count.
func (k *Keeper) Spread(ctx context.Context, sites []cluster.Site, lost func(cluster.Node) bool) (unheard []cluster.Site) {
	v := k.View()
	heard := func(site cluster.Site) bool {
		nodes := slices.DeleteFunc(v.Nodes(site), lost)
		all := len(nodes)
		return len(v.Nodes(site)) == 0 || 2*len(slices.DeleteFunc(nodes, func(n cluster.Node) bool { return k.hasShown(n, v) })) < all
	}
	for unheard = slices.Clone(sites); ; {
		err := clock.Sleep(ctx, askEvery)
		if unheard = slices.DeleteFunc(unheard, heard); err != nil || len(unheard) == 0 {
			return unheard
		}
		for _, site := range unheard {
			for _, node := range v.Nodes(site) {
				if !k.hasShown(node, v) {
					k.askDigest(node)
				}
			}
		}
	}
}

// hasShown reports whether a node's digest has matched that view of this book, or a later one.
func (k *Keeper) hasShown(node cluster.Node, v *View) bool {
	matched, ok := k.matched.Load(node)
	return node == k.self || ok && matched.(digest).Count >= v.digest.Count
}
