package roster

import (
	"context"
	"maps"
	"net/netip"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

// seek finds the other sites for a node that has started with a roster which lists none, and so may have been restored from before they formed.
// Their nodes still send it digests, so it pulls from where those come. Entries prove themselves.
//
// It goes on once it has found one, which may be a node that keeps quiet about its own expulsion.
func (k *Keeper) seek(ctx context.Context) {
	if slices.ContainsFunc(k.View().nodes, func(n cluster.Node) bool { return n.Site() != k.self.Site() }) {
		return
	}
	for {
		select {
		case at := <-k.cfg.Transport.Strangers():
			if err := k.pullFromStranger(ctx, at); err != nil {
				k.cfg.Log.Debug("the sender of a datagram has no roster for this node", "from", at, "error", err)
			}
			_ = clock.Sleep(ctx, gossipEvery) // since anyone can send one, from any address
		case <-ctx.Done():
			return
		}
	}
}

func (k *Keeper) pullFromStranger(ctx context.Context, at netip.AddrPort) error {
	answer, err := exchange(ctx, pull{slices.Collect(maps.Keys(k.View().entries))}, func(ctx context.Context) (*wan.Conn, error) {
		return k.cfg.Transport.DialStranger(ctx, at, service)
	})
	if m, ok := answer.(news); ok && err == nil {
		return k.add(m.Entries)
	}
	return err
}
