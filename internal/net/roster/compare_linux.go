package roster

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// ErrUncompared means that the book may be one from a backup, which lacks revocations.
var ErrUncompared = errors.New("no node of another site has answered since it started")

// Compare returns nil once this node has had every entry of some node of the given sites, at any time since it started.
func (k *Keeper) Compare(ctx context.Context, sites []cluster.Site) error {
	nodes := slices.DeleteFunc(slices.Clone(k.View().nodes), func(n cluster.Node) bool { return !slices.Contains(sites, n.Site()) })
	if len(nodes) == 0 || k.compared.Load() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asking sync.WaitGroup
	for _, node := range k.anyOf(nodes, 2*fanOut) {
		asking.Go(func() {
			if k.Pull(ctx, node) == nil {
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
