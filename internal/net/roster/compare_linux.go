package roster

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// ErrUncompared means that the book may be one from a backup, which lacks revocations.
var ErrUncompared = errors.New("no other site has answered with most of its nodes since it started")

// Compare returns nil once this node has had every entry of most nodes of one of the sites, at any time since it started.
// One node is too few: it may have been expelled since the backup, and never have heard of that or anything later.
func (k *Keeper) Compare(ctx context.Context, sites []cluster.Site) error {
	nodes := slices.DeleteFunc(slices.Clone(k.View().nodes), func(n cluster.Node) bool { return !slices.Contains(sites, n.Site()) })
	if len(nodes) == 0 || k.compared.Load() {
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
	some := k.anyOf(nodes, 2*fanOut)
	for _, node := range nodes {
		if !slices.ContainsFunc(some, func(n cluster.Node) bool { return n.Site() == node.Site() }) {
			continue
		}
		asking.Go(func() {
			if k.Pull(ctx, node) != nil {
				return
			}
			pulled.Store(node, true)
			if all := k.View().Nodes(node.Site()); 2*len(slices.DeleteFunc(slices.Clone(all), unheard)) > len(all) {
				k.compared.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	if !k.compared.Load() {
		return ErrUncompared
	}
	return nil
}
